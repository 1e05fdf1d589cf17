package quota

import (
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// Under short_ttl a steward frees all of a silent edge's quota at the short horizon, but for the long allowance of each share. So whatever
// outlasts that horizon must fit the allowance. The edge alone sets that: a raise counts once the steward has stated it, and a lowering at once.
// Safety rests on two things here. An allowance is lowered no further than the long use, and only behind the sync of all changes so far.
// margin.go only chooses how far above the long use it lies. See journal/a-short-horizon.md.

// allowance is a share's. A share has none, and so a whole one, until its account has a short horizon.
type allowance struct {
	totals wire.Allowance // The steward has stated the raises, and the edge has made the lowerings.
	asked  unit.Kbps      // The edge wants totals.Raised to reach this.
	sent   unit.Kbps      // This much of totals.Lowered has left in reports, or is known to the steward.
	margin margin
}

// wanted is what a report says.
func (l *allowance) wanted() wire.Allowance {
	if l == nil {
		return wire.Allowance{}
	}
	return l.totals.OrLater(wire.Allowance{Raised: l.asked})
}

// saved is what the next process may go on from.
func (l *allowance) saved() wire.Allowance {
	if l == nil {
		return wire.Allowance{}
	}
	return wire.Allowance{Raised: l.totals.Raised, Lowered: l.sent}
}

// unsettled reports whether the steward has yet to hear or to answer something.
func (l *allowance) unsettled() bool { return l.wanted() != l.saved() }

// takeAllowance takes totals that a steward has stated, or that an earlier process has saved.
func (s *Share) takeAllowance(known wire.Allowance) {
	if s.account.soon.at == 0 {
		return
	}
	if s.long == nil {
		s.long = new(allowance)
	}
	s.long.totals, s.long.sent = s.long.totals.OrLater(known), max(s.long.sent, known.Lowered)
}

// noteLowering is for a line that is about to leave, and reports whether that is the first to have some lowering.
func (s *Share) noteLowering(l *wire.ReportLine) (first bool) {
	if first = s.long != nil && l.Long.Lowered > s.long.sent; first {
		s.long.sent = l.Long.Lowered
	}
	return first
}

// Outlasts reports whether something that keeps its room until some time is long. It is then taken to be so on all of its shares.
// A link that the plan lacks may have any steward.
func Outlasts(shares []*Share, until unit.Time) bool {
	return slices.ContainsFunc(shares, func(s *Share) bool {
		return s.account == nil || s.account.soon.at != 0 && until > s.account.soon.at
	})
}

// LongUse is no less than what outlasts the short horizon. Until the reservations have been sorted by that horizon, it is all use.
func (q *Accounts) LongUse(s *Share) unit.Kbps {
	sums := q.sums
	if s.account.soon.sorted {
		sums = sums.Long
	}
	q.pacer.Spend(work.Lookup)
	return sums.Use(sums.Link(s.Of.Link), s.Rank)
}

// Allows is the fit test for long use that would rise by so much. A limit's allowance is not known while its link's quota stands in for its own.
func (q *Accounts) Allows(s *Share, more unit.Kbps) bool {
	switch {
	case s.inherits && s.account.soon.at != 0:
		return more <= 0
	case s.long == nil:
		return true
	}
	return q.LongUse(s)+more <= s.long.totals.Kbps()
}

// Sorted reports whether the books know which of a share's reservations are long.
func (s *Share) Sorted() bool { return s.account != nil && s.account.soon.sorted }

// AskAllowance fetches allowance for something that a share does not allow, and returns its rejection.
func (q *Accounts) AskAllowance(s *Share, more unit.Kbps) *call.Answer {
	now := q.clock.Mono()
	switch {
	case !s.Sorted():
		return s.Rejection(call.CatchingUp, RetrySoon)
	case s.long != nil:
		s.long.margin.refuse(now, more)
		q.Touch(s)
	}
	if s.account.end.Silent(now) {
		return s.Rejection(call.CutOff, RetryLater)
	}
	return s.Rejection(call.QuotaOnItsWay, s.RefillTime())
}

// AwaitAllowance notes that a request which has all of its quota is rejected for an allowance, so that the quota is held for its retry.
func (q *Accounts) AwaitAllowance(w *Weighing, k book.Key, refusal *call.Answer) {
	if refusal.Reason != call.QuotaOnItsWay {
		return
	}
	for _, n := range w.Needs {
		if n.More > 0 {
			n.Share.gauge.Rejected(q.clock.Mono(), n.request(k), policy.Fits, policy.Short, refusal.RetryAfter)
			q.Touch(n.Share)
		}
	}
}

// NoteAdmit takes the news that a reservation has some rate on a share, and has raised the long use by so much.
func (q *Accounts) NoteAdmit(s *Share, rate, moreLong unit.Kbps) {
	if s.long != nil {
		s.long.margin.note(q.clock.Mono(), rate, moreLong, s.widestFilm())
		q.Touch(s)
	}
}

// BeginSorting reports whether an account has had a short horizon since the last call, by which the reservations have yet to be sorted.
func (q *Accounts) BeginSorting() (due bool) {
	due, q.unsorted = q.unsorted, false
	return due
}

// EndSorting is called once every reservation has been sorted since BeginSorting last said so.
func (q *Accounts) EndSorting() {
	for _, a := range q.accounts {
		a.soon.sorted = a.soon.at != 0
	}
	q.touchAll()
}

// reviewAllowance keeps a share's allowance near its long use, and returns when to look again.
func (q *Accounts) reviewAllowance(now unit.Mono, s *Share) unit.Mono {
	a := s.account
	if !a.soon.sorted || !s.stated {
		return unit.Never
	}
	s.takeAllowance(wire.Allowance{}) // Its last line may be from before the short horizon.
	l := s.long
	use, has := q.LongUse(s), l.wanted().Kbps()
	band, next := l.margin.band(now, s.Capacity-use, s.Capacity, s.widestFilm(), s.gauge.Ordinary(now), s.Of.sharers)
	held := s.gauge.Held() // A retry may be long, and would then need its allowance just as the last of its quota comes.
	idle, pause := min(has, s.quota())-use-held, q.plan.Renewal()
	if idle > band.most {
		pause = min(pause, trimPause)
	}
	switch {
	case has < use+band.least:
		l.asked = l.wanted().Raised + use + band.high - has
		s.mention(l.margin.refused.this > 0 || has < use+band.next) // The steward lets the raise wait a little, unless a caller may need it.
		a.urgent = true
	case idle <= band.loose, l.asked > l.totals.Raised, a.soon.at >= a.horizon:
	case now < l.margin.trimmedAt.Add(pause):
		next = min(next, l.margin.trimmedAt.Add(pause))
	case a.end.Silent(now): // The steward would go on holding what the edge gave up.
		next = min(next, now.Add(trimPause))
	case idle > band.most && now > a.soon.heardAt.Add(trimPause): // So it would if a cut has just begun.
		if now > a.soon.calledAt.Add(trimPause) {
			s.mention(false)
			a.urgent, a.soon.calledAt = true, now
		}
		next = min(next, now.Add(RetrySoon))
	default:
		l.totals.Lowered += has - use - held - band.low
		q.logFirst(s)
		l.margin.trimmedAt = now
		a.gate = max(a.gate, q.log.Latest())
		if idle > band.most { // Otherwise it waits for the next renewal, unless a line leaves anyway.
			s.mention(false)
		}
	}
	return next
}

// shortHorizon is an account's. It is kept as the other horizon is, and never falls within an epoch.
type shortHorizon struct {
	at      unit.Time // It is zero if there is none.
	until   unit.Time
	lastsTo unit.Mono
	sorted  bool // Whatever outlasts it is counted as long.

	heardAt  unit.Mono // The last statement came then.
	calledAt unit.Mono // The edge last asked for one then, in order to lower an allowance.
}

func (h *shortHorizon) hear(until unit.Time, asked unit.Mono, left time.Duration) {
	if until != 0 {
		h.until, h.lastsTo = max(h.until, until), max(h.lastsTo, asked.Add(left))
	}
}

// moveSoon puts an account's short horizon off.
func (q *Accounts) moveSoon(a *account, to unit.Time) {
	if a.soon.at == 0 && to != 0 {
		q.unsorted = true
		q.sums.BeginLong()
	}
	a.soon.at = max(a.soon.at, to)
}

// keepsAllowance reports whether a standing shows only that short deadlines have ended the account's epoch. The steward then still holds
// all that the edge could spend had it not heard, so the edge need not stop until a check-in is answered. The account is open if it has taken one.
func (q *Accounts) keepsAllowance(a *account, m *wire.Standing) bool {
	due := a.rejoins || a.checkedIn && a.soon.at != 0 && q.clock.Trusted() && q.clock.Earliest() > a.soon.at
	return due && m.Epoch > a.epoch && (m.Open || m.Horizon < a.horizon) && m.Mark.Run == q.head().Run && !m.Forfeited
}

// keptUntil is the time before which the steward has freed none of the account's quota.
func (a *account) keptUntil() unit.Time {
	if a.soon.at == 0 {
		return a.horizon
	}
	return min(a.horizon, a.soon.at)
}

// longSlack is how much more could come to outlast the short horizon.
func (q *Accounts) longSlack(s *Share) unit.Kbps {
	if s.account.soon.at == 0 || s.inherits {
		return 0
	}
	most := s.quota()
	if s.long != nil {
		most = min(most, s.long.totals.Kbps())
	}
	return max(most-q.LongUse(s), 0)
}
