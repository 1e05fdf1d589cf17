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

// need is what a request would take of one link.
type need struct {
	share     *share
	more      unit.Kbps // it takes nothing unless this is positive
	spare     unit.Kbps // the slack that this request may use
	verdict   policy.Verdict
	contested bool      // as in policy.Request
	renewals  unit.Kbps // what restored reservations may yet ask for, which goes first
}

func (n *need) request(k book.Key) policy.Request {
	return policy.Request{ID: k[0], Rate: n.more, Contested: n.contested}
}

func (n *need) pastPromise() bool { return n.more > 0 && n.share.gauge.PastPromise(n.share.taken()) }

// decide says whether the link can take on the need.
func (n *need) decide(now unit.Mono, k book.Key) policy.Verdict {
	if n.more <= 0 {
		return policy.Fits
	}
	v := policy.NoRoom
	if !n.share.draining {
		v = n.share.gauge.Decide(now, n.request(k), n.spare)
	}
	switch {
	case n.behindRenewals(now):
		return max(v, policy.NoRoom)
	case n.more <= n.spare:
		return v
	case n.share.used+n.more > n.share.capacity:
		return max(v, policy.NoRoom) // The edge's own reservations leave no room, whatever the steward last said.
	}
	return max(v, policy.Short)
}

// weigh decides every need, and returns the worst verdict and the index of the need that has it.
func (e *Edge) weigh(k book.Key, needs []need) (worst policy.Verdict, blame int) {
	now, past := e.clock.Mono(), 0
	if e.activity.Request(now) {
		e.touchAll()
	}
	for i := range needs {
		if needs[i].pastPromise() {
			past++
		}
	}
	for i := range needs {
		n := &needs[i]
		n.contested = past > 1 || past == 1 && !n.pastPromise()
		if n.verdict = n.decide(now, k); n.verdict > worst {
			worst, blame = n.verdict, i
		}
	}
	return worst, blame
}

// refuse notes that a weighed request is rejected, and fetches quota for its retry. It returns what
// to tell the caller, and the index of the need whose link to name.
func (e *Edge) refuse(k book.Key, needs []need, worst policy.Verdict, blame int) (call.Reason, int, time.Duration) {
	now, reason, retry := e.clock.Mono(), call.QuotaOnItsWay, time.Duration(0)
	if worst.Full() {
		reason = call.LinkFull
	}
	for i, n := range needs {
		switch {
		case n.verdict == policy.Fits:
		case n.share.account.end.Silent(now):
			reason, blame, retry = call.CutOff, i, max(retry, retryLater)
		default:
			retry = max(retry, n.share.gauge.RetryAfter())
		}
	}
	for _, n := range needs {
		if n.more > 0 {
			n.share.gauge.Rejected(now, n.request(k), n.verdict, worst, retry)
			e.touch(n.share)
		}
	}
	return reason, blame, retry
}

// missed notes that a weighed option did not fit and that a worse one was admitted. No retry will
// come, but the next caller should find slack of this size if the links have room.
func (e *Edge) missed(k book.Key, needs []need, worst policy.Verdict) {
	for _, n := range needs {
		if n.verdict == policy.Short && !worst.Full() {
			n.share.gauge.Missed(e.clock.Mono(), n.request(k))
			e.touch(n.share)
		}
	}
}

// hopeless reports whether the link is known to have no room for the rate, whoever held its quota.
func (s *share) hopeless(now unit.Mono, rate unit.Kbps) bool {
	return s.draining || s.gauge.NoRoom(now, rate)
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
	e.log.NoteFreed()
	e.touch(s)
}

// reviewShare returns when the share wants its next review.
func (e *Edge) reviewShare(now unit.Mono, s *share) unit.Mono {
	move := policy.Move{Return: s.slack(), Next: unit.Never}
	if !s.leaving && !s.draining {
		move = s.gauge.Review(now, s.taken(), s.slack())
	} else if move.Return > 0 {
		move.Send = policy.Urgent // nobody is going to recall it if the message is lost
	}
	if back := min(move.Return, s.slack()); back > 0 {
		s.returned += back
		e.moved += back
		s.account.gate = max(s.account.gate, e.log.LastFree())
		move.Send = max(move.Send, policy.Quiet)
	}
	if move.Send != policy.Silent {
		s.mention(move.Send == policy.Urgent)
	}
	return move.Next
}

// mention puts the share in its account's next report.
func (s *share) mention(urgent bool) {
	a := s.account
	s.queueLine()
	s.urgent, a.urgent, a.news, a.wake = s.urgent || urgent, a.urgent || urgent, true, 0
}

func (s *share) queueLine() {
	if !s.pending {
		s.pending = true
		s.account.lines.Add(s)
	}
}

// line is the share's part of a report.
func (s *share) line(now unit.Mono) wire.ReportLine {
	l := wire.ReportLine{
		Link: s.link, Returned: s.returned, Used: s.taken(), Standby: s.standby, Leaving: s.leaving, Urgent: s.urgent,
		Signal: s.gauge.Signal(now, s.taken()),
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
