package quota

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file keeps each share's policy up to date, and acts for it. Safety rests on two lines of it: a return
// never exceeds slack, and it waits for the sync of the releases and expiries that made it slack.

// Weigh counts a request in the edge's activity, and decides it.
func (q *Accounts) Weigh(k book.Key, w *Weighing) {
	now := q.clock.Mono()
	if changed := q.activity.Request(now); changed {
		q.touchAll()
	}
	w.weigh(now, k)
}

// NoteOffPath notes demand for shares by a route that is not one of the plan's. It counts for as long as a reservation can last.
func (q *Accounts) NoteOffPath(shares []*Share) {
	now := q.clock.Mono()
	for _, s := range shares {
		if now >= s.offPathUntil {
			q.Touch(s)
		}
		s.offPathUntil = now.Add(q.plan.MaxTTL + q.plan.Lease)
	}
}

// Hopeless reports whether the link is known to have no room for the rate, whoever held its quota.
func (s *Share) Hopeless(now unit.Mono, rate unit.Kbps) bool {
	return s.draining || s.gauge.NoRoom(now, rate)
}

// HadRoomFor is as in policy.Estimator.
func (s *Share) HadRoomFor(rate unit.Kbps) bool { return s.gauge.HadRoomFor(rate) }

func (s *Share) Full() bool { return s.draining || s.gauge.Full() }

// Use changes what a reservation takes of a link.
func (q *Accounts) Use(s *Share, k book.Key, more unit.Kbps) {
	switch {
	case more > 0:
		s.used += more
		s.gauge.Admitted(q.clock.Mono(), policy.Request{ID: k[0], Rate: more})
		q.Touch(s)
	case more < 0:
		q.Vacate(s, -more)
	}
}

func (q *Accounts) Vacate(s *Share, less unit.Kbps) {
	s.used -= less
	s.gauge.Freed(q.clock.Mono(), less)
	q.log.NoteFreed()
	q.Touch(s)
}

// reviewShare returns when the share wants its next review.
func (q *Accounts) reviewShare(now unit.Mono, s *Share) unit.Mono {
	move := policy.Move{Return: s.Slack(), Next: unit.Never}
	if !s.Leaving && !s.owesSlack() {
		s.gauge.Timed(now, s.account.end.Trip())
		move = s.gauge.Review(now, s.taken(), s.Slack())
	} else if move.Return > 0 {
		move.Send = policy.Urgent // nobody is going to recall it if the message is lost
	}
	if back := min(move.Return, s.Slack()); back > 0 {
		q.handBack(s, back)
		move.Send = max(move.Send, policy.Quiet)
	}
	if move.Send != policy.Silent {
		s.mention(move.Send == policy.Urgent)
	}
	return min(move.Next, q.reviewRelief(now, s), q.reviewRenewals(now, s), q.reviewAllowance(now, s))
}

// handBack returns some of a share's slack. The next report says so, once the releases behind it are synced.
func (q *Accounts) handBack(s *Share, slack unit.Kbps) {
	s.returned += slack
	q.logFirst(s)
	q.moved += slack
	s.account.gate = max(s.account.gate, q.log.LastFree())
}

// declineCopy is for quota that comes although its link does not fit, as a new limit's may. It only covers what is in use.
// The line that brings it is the share's latest, even if its statement is not.
func (q *Accounts) declineCopy(s *Share) {
	s.draining = true
	if slack := s.Slack(); slack > 0 {
		q.handBack(s, slack)
		s.mention(true)
	}
}

// mention puts the share in its account's next report.
func (s *Share) mention(urgent bool) {
	a := s.account
	s.queueLine()
	s.urgent, a.urgent, a.news, a.wake = s.urgent || urgent, a.urgent || urgent, true, 0
}

func (s *Share) queueLine() {
	if !s.pending {
		s.pending = true
		s.account.lines.Add(s)
	}
}

// line is the share's part of a report.
func (q *Accounts) line(now unit.Mono, s *Share) wire.ReportLine {
	l := wire.ReportLine{
		Link: s.Link, Reuses: s.reuses, Returned: s.returned, Used: s.taken(), Standby: s.cushion, Leaving: s.Leaving, Urgent: s.urgent,
		Signal: s.gauge.Signal(now, s.taken()), Census: q.takeCensus(now, s), Restored: q.takeRestored(now, s), ByClass: q.useByClass(s), Long: s.long.wanted(),
	}
	if l.Census != nil && q.plan.Allows(plan.MendedFeatures) {
		l.Ranking = q.plan.Ranking()
	}
	s.pending, s.urgent, s.told = false, false, s.used
	return l
}

// advise takes the soft part of a statement's line. refill is the round trip, if this answers an urgent report.
func (q *Accounts) advise(now unit.Mono, s *Share, l *wire.StatementLine, refill time.Duration) {
	s.draining, s.overfull, s.removed = l.Draining, l.Overfull, l.Removed
	q.hearRelief(now, s, l.Relief, l.Basis)
	s.gauge.Advised(now, l.Advice, refill)
	if s.renewals != nil && l.Advice.TooLarge > 0 { // Otherwise the leader has yet to hear of the share.
		s.renewals.upTo = l.UpTo
	}
	if l.Urgent {
		s.mention(false)
	}
}

// MoveIn is use for a move, which the policy must not take for a surge of requests.
func (q *Accounts) MoveIn(s *Share, more unit.Kbps) {
	s.used += more
	if y := s.yielding; y != nil {
		now := q.clock.Mono()
		y.movedIn, y.movedAt = y.spentReach(now)+more, now
	}
	q.Touch(s)
}

// Recharge works out the shares' use from the sums of their links.
func (q *Accounts) Recharge(sums *usage.Table) {
	q.sums = sums
	for _, s := range q.shares {
		q.pacer.Spend(work.Lookup)
		s.used = sums.Use(sums.Link(s.Of.Link), s.Rank)
	}
}
