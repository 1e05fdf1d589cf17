package edge

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file joins the edge to the policy. Safety rests on three lines of it: decide never
// allows more than slack, a return never exceeds slack, and a return waits for the sync of
// the releases and expiries that made it slack.

// decide says whether the share can take on this much more.
func (s *share) decide(now unit.Mono, k book.Key, more unit.Kbps) policy.Verdict {
	v := policy.Fits
	switch {
	case more <= 0:
	case s.draining:
		v = policy.NoRoom
	default:
		v = s.gauge.Decide(now, policy.Request{ID: k[0], Rate: more}, s.slack())
	}
	if more > s.slack() {
		return max(v, policy.Short)
	}
	return v
}

// fitQuota checks every link's slack, and tells the gauges of a rejection.
func (e *Edge) fitQuota(k book.Key, r *route, entry, old book.Entry) (refusal call.Answer, ok bool) {
	now := e.clock.Mono()
	var verdicts [call.MaxLinks]policy.Verdict
	blame := 0
	for i, s := range r.shares {
		if verdicts[i] = s.decide(now, k, entry.Rate-e.held(old, s)); verdicts[i] > verdicts[blame] {
			blame = i
		}
	}
	worst := verdicts[blame]
	if worst == policy.Fits {
		return refusal, true
	}
	refusal = rejection(call.QuotaOnItsWay, r.names[blame], 0)
	if worst.Full() {
		refusal.Reason = call.LinkFull
	}
	for i, s := range r.shares {
		switch {
		case verdicts[i] == policy.Fits:
		case s.account.end.Silent(now):
			refusal = rejection(call.CutOff, r.names[i], max(refusal.RetryAfter, retryLater))
		default:
			refusal.RetryAfter = max(refusal.RetryAfter, s.gauge.RetryAfter())
		}
	}
	for i, s := range r.shares {
		if more := entry.Rate - e.held(old, s); more > 0 {
			s.gauge.Rejected(now, policy.Request{ID: k[0], Rate: more}, verdicts[i], worst, refusal.RetryAfter)
			e.touch(s)
		}
	}
	return refusal, false
}

func (s *share) full() bool { return s.draining || s.gauge.Full() }

// use changes what a reservation takes of a link.
func (e *Edge) use(s *share, k book.Key, more unit.Kbps) {
	switch {
	case more > 0:
		s.used += more
		s.gauge.Admitted(e.clock.Mono(), policy.Request{ID: k[0], Rate: more})
		e.touch(s)
	case more < 0:
		e.vacate(s, -more)
	}
}

func (e *Edge) vacate(s *share, less unit.Kbps) {
	s.used -= less
	s.gauge.Freed(e.clock.Mono(), less)
	e.log.freed = true
	e.touch(s)
}

func (e *Edge) touch(s *share) {
	if !s.touched {
		s.touched, e.touched = true, append(e.touched, s)
	}
}

// review asks the gauges that have news, or whose time has come, what to do.
func (e *Edge) review(now unit.Mono) unit.Mono {
	if now >= e.reviewAt {
		e.reviewAt = unit.Never
		for _, a := range e.accounts {
			for _, s := range a.shares {
				if now >= s.reviewAt {
					e.touch(s)
				} else {
					e.reviewAt = min(e.reviewAt, s.reviewAt)
				}
			}
		}
	}
	for _, s := range e.touched {
		s.touched, s.reviewAt = false, unit.Never
		if s.checkedIn() {
			e.reviewShare(now, s)
		}
	}
	e.touched = e.touched[:0]
	return e.reviewAt
}

func (e *Edge) reviewShare(now unit.Mono, s *share) {
	move := policy.Move{Return: s.slack(), Next: unit.Never}
	if !s.leaving && !s.draining {
		move = s.gauge.Review(now, s.used, s.slack())
	} else if move.Return > 0 {
		move.Send = policy.Urgent // nobody is going to recall it if the message is lost
	}
	if back := min(move.Return, s.slack()); back > 0 {
		s.returned += back
		e.moved += back
		s.account.gate = max(s.account.gate, e.log.lastFree())
		move.Send = max(move.Send, policy.Quiet)
	}
	s.reviewAt, e.reviewAt = move.Next, min(e.reviewAt, move.Next)
	if move.Send != policy.Silent {
		s.mention(move.Send == policy.Urgent)
	}
}

// mention puts the share in its account's next report.
func (s *share) mention(urgent bool) {
	s.pending, s.urgent = true, s.urgent || urgent
	s.account.news, s.account.wake = true, 0
}

// line is the share's part of a report.
func (s *share) line(now unit.Mono) wire.ReportLine {
	l := wire.ReportLine{
		Link: s.link, Returned: s.returned, Used: s.used, Leaving: s.leaving, Urgent: s.urgent,
		Signal: s.gauge.Signal(now, s.used),
	}
	s.pending, s.urgent, s.told = false, false, s.used
	return l
}

// advise takes the soft part of a statement's line. refill is the round trip, if this answers an urgent report.
func (e *Edge) advise(now unit.Mono, s *share, l *wire.StatementLine, refill time.Duration) {
	s.draining = l.Draining
	s.gauge.Advised(now, l.Advice, refill)
	if l.Urgent {
		s.mention(false)
	}
}
