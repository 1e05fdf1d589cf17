package edge

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file keeps each share's policy up to date, and acts for it. Safety rests on two lines of it: a return
// never exceeds slack, and it waits for the sync of the releases and expiries that made it slack.

// weigh counts a request in the edge's activity, and decides it.
func (q *quota) weigh(k book.Key, w *weighing) {
	now := q.clock.Mono()
	if changed := q.activity.Request(now); changed {
		q.touchAll()
	}
	w.weigh(now, k)
}

// hopeless reports whether the link is known to have no room for the rate, whoever held its quota.
func (s *share) hopeless(now unit.Mono, rate unit.Kbps) bool {
	return s.draining || s.gauge.NoRoom(now, rate)
}

func (s *share) full() bool { return s.draining || s.gauge.Full() }

// use changes what a reservation takes of a link.
func (q *quota) use(s *share, k book.Key, more unit.Kbps) {
	switch {
	case more > 0:
		s.used += more
		s.gauge.Admitted(q.clock.Mono(), policy.Request{ID: k[0], Rate: more})
		q.touch(s)
	case more < 0:
		q.vacate(s, -more)
	}
}

func (q *quota) vacate(s *share, less unit.Kbps) {
	s.used -= less
	s.gauge.Freed(q.clock.Mono(), less)
	q.log.NoteFreed()
	q.touch(s)
}

// reviewShare returns when the share wants its next review.
func (q *quota) reviewShare(now unit.Mono, s *share) unit.Mono {
	move := policy.Move{Return: s.slack(), Next: unit.Never}
	if !s.leaving && !s.draining {
		s.gauge.Timed(now, s.account.end.Trip())
		move = s.gauge.Review(now, s.taken(), s.slack())
	} else if move.Return > 0 {
		move.Send = policy.Urgent // nobody is going to recall it if the message is lost
	}
	if back := min(move.Return, s.slack()); back > 0 {
		s.returned += back
		q.moved += back
		s.account.gate = max(s.account.gate, q.log.LastFree())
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
		Link: s.link, Reuses: s.reuses, Returned: s.returned, Used: s.taken(), Standby: s.standby, Leaving: s.leaving, Urgent: s.urgent,
		Signal: s.gauge.Signal(now, s.taken()),
	}
	s.pending, s.urgent, s.told = false, false, s.used
	return l
}

// advise takes the soft part of a statement's line. refill is the round trip, if this answers an urgent report.
func (q *quota) advise(now unit.Mono, s *share, l *wire.StatementLine, refill time.Duration) {
	s.draining = l.Draining
	s.gauge.Advised(now, l.Advice, refill)
	if l.Urgent {
		s.mention(false)
	}
}

// moveIn is use for a move, which the policy must not take for a surge of requests.
func (q *quota) moveIn(s *share, more unit.Kbps) {
	s.used += more
	q.touch(s)
}

// recharge works out the shares' use from the sums of their links.
func (q *quota) recharge(sums *usage.Table) {
	for _, s := range q.shares {
		q.pacer.Spend(work.Lookup)
		s.used = sums.Use(sums.Link(s.of.link), s.rank)
	}
}
