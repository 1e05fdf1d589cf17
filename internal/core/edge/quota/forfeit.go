package quota

import (
	"cmp"
	"slices"

	"headroom/internal/core/edge/record"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file keeps a run from checking in with reservations whose quota an operator freed while the edge was dead.

// owedForfeit reports whether a standing tells of a forfeit which the log does not reflect, and the time of the first such, if known.
// The word of an earlier generation may be old, so it counts only if the edge has not checked in since.
func (q *Accounts) owedForfeit(m *wire.Standing) (at unit.Time, owed bool) {
	d := q.state.With(m.Group.Steward)
	owe := func(since unit.Time) {
		if !owed || since < at {
			at, owed = since, true
		}
	}
	if acted := d.Forfeit.Made && d.Forfeit.Generation == m.Group.Generation && d.Forfeit.Epoch >= m.Epoch; m.Forfeited && !acted {
		owe(m.ForfeitedAt)
	}
	bequests := m.Bequests
	if len(bequests) == 0 {
		bequests = []lineage.LastRun{{Mark: m.ForfeitedUpTo}}
	}
	for _, b := range bequests {
		if b.Mark != (unit.Mark{}) && b.Mark.Compare(d.Cleared) >= 0 || d.Unmet != 0 && d.Unmet <= min(b.Unmet, m.Group.Generation) {
			owe(b.At)
		}
	}
	return at, owed
}

// owesForfeit is owedForfeit for the standing that is to be answered.
func (q *Accounts) owesForfeit(a *account) bool {
	_, owed := q.owedForfeit(a.standing)
	return owed
}

// meet notes that the log reflects all that a generation of a steward, or an earlier one, has ordered.
func (q *Accounts) meet(g wire.Group) {
	if d, unmet := q.state.With(g.Steward), g.Generation+1; d.Unmet != unmet {
		d.Unmet = unmet
		q.save()
	}
}

// forfeited logs that the edge has acted on a standing.
func (q *Accounts) forfeited(a *account, m *wire.Standing, at unit.Time) {
	if m.Forfeited {
		q.state.With(a.Group.Steward).Forfeit = record.Forfeit{Made: true, Generation: m.Group.Generation, Epoch: m.Epoch}
	}
	past := slices.MaxFunc([]unit.Mark{q.head(), m.ForfeitedUpTo}, unit.Mark.Compare).Plus(1)
	q.hadForfeit = true
	if a == q.home {
		for _, other := range q.accounts {
			if d := q.state.With(other.Group.Steward); !other.checkedIn {
				d.EndedAt = cmp.Or(d.EndedAt, at)
			}
		}
	}
	q.clearForfeits(a, past)
	q.meet(m.Group)
	q.save()
	q.Wake()
}

func (q *Accounts) clearForfeits(a *account, before unit.Mark) {
	if d := q.state.With(a.Group.Steward); before.Compare(d.Cleared) > 0 {
		d.Cleared = before
		q.save()
	}
}

// beginForfeit returns when the account should next be served. The end of any forfeit wakes it.
func (q *Accounts) beginForfeit(now unit.Mono, a *account) unit.Mono {
	if q.state.Plan.After(q.plan.Rank()) { // The log may have reservations on links of which this plan names no steward.
		return now.Add(expiryPoll)
	}
	standing := a.standing
	at, _ := q.owedForfeit(standing)
	if begun := q.edge.Forfeit(a.Group.Steward, at, func() { q.forfeited(a, standing, at) }); begun {
		return now
	}
	return unit.Never
}

// MayBeForfeit reports whether the share's steward has yet to say if the reservations on it have been ended.
func (s *Share) MayBeForfeit() bool { return s.account != nil && !s.account.spendable() }

// EndedBefore reports whether home has told of a forfeit before a reservation's expiry, which its own stewards have yet to confirm.
// The operator vouched that all of the edge's traffic had stopped, so it has not run until then.
func (q *Accounts) EndedBefore(shares []*Share, expires unit.Time) bool {
	before := func(at unit.Time) bool { return at != 0 && at < expires }
	if h := q.home; h != nil && h.standing != nil {
		if at, _ := q.owedForfeit(h.standing); before(at) {
			return true
		}
	}
	return slices.ContainsFunc(shares, func(s *Share) bool {
		return s.MayBeForfeit() && before(q.state.With(s.account.Group.Steward).EndedAt)
	})
}

// forgetEnd takes the news that a steward has spoken for itself.
func (q *Accounts) forgetEnd(a *account) {
	if d := q.state.With(a.Group.Steward); d.EndedAt != 0 {
		d.EndedAt = 0
		q.save()
	}
}

// ExpectsForfeit reports whether home has yet to say if there was one, or a steward has told of one that another may share.
func (q *Accounts) ExpectsForfeit() bool {
	owed := func(a *account) bool { return a.standing != nil && q.owesForfeit(a) }
	open := func(a *account) bool { return !a.checkedIn && a.heard == nil }
	return q.home != nil && (open(q.home) || slices.ContainsFunc(q.accounts, owed) || q.hadForfeit && slices.ContainsFunc(q.accounts, open))
}
