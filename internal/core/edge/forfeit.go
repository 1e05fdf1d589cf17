package edge

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file ends the reservations whose quota an operator freed while the edge was dead. Each gets its event, and is
// ended by itself, so requests are decided in between, and a restart goes on from wherever the log ends.

// owesForfeit reports whether the standing that is to be answered tells of a forfeit which the log does not reflect.
// The word of an earlier generation may be from a replica that was behind, so it counts only if no later run has checked in.
func (q *quota) owesForfeit(a *account) bool {
	m, d := a.standing, q.state.With(a.Group.Steward)
	acted := d.Forfeit.Made && d.Forfeit.Generation == a.Group.Generation && d.Forfeit.Epoch >= m.Epoch
	bequeathed := m.ForfeitedUpTo != unit.Mark{} && m.ForfeitedUpTo.Compare(d.Cleared) >= 0
	return m.Forfeited && !acted || bequeathed
}

// forfeited logs that the edge has acted on a standing.
func (q *quota) forfeited(a *account, m *wire.Standing) {
	if m.Forfeited {
		q.state.With(a.Group.Steward).Forfeit = record.Forfeit{Made: true, Generation: m.Group.Generation, Epoch: m.Epoch}
	}
	past := slices.MaxFunc([]unit.Mark{q.head(), m.ForfeitedUpTo}, unit.Mark.Compare)
	past.Pos++
	q.clearForfeits(a, past)
	q.save()
	q.wakeAccounts()
}

func (q *quota) clearForfeits(a *account, before unit.Mark) {
	if d := q.state.With(a.Group.Steward); before.Compare(d.Cleared) > 0 {
		d.Cleared = before
		q.save()
	}
}

// beginForfeit starts to end the reservations that cross an account's links, and returns when the account should
// next be served. The end of any forfeit wakes it.
func (e *Edge) beginForfeit(now unit.Mono, a *account) unit.Mono {
	if e.forfeit != nil {
		return unit.Never
	}
	e.env.Note("an operator freed this edge's quota while it was dead, so its reservations on that steward's links end", "steward", e.plan.Stewards[a.Group.Steward].Name)
	standing, onAccount := a.standing, func(s *share) bool { return s.account == a }
	e.forfeit = work.InOrder(
		scanning(e.book.Scan, func(k book.Key, _ []byte, entry book.Entry) {
			if slices.ContainsFunc(e.routeOf(&entry).shares, onAccount) {
				e.end(k, entry, call.Dropped, e.deadUntil())
			}
		}),
		func() bool { e.quota.forfeited(a, standing); return true },
	)
	return now
}

// advance gives a job a turn, and forgets it once it is done. The log wakes the edge when it has caught up.
func (e *Edge) advance(job *work.Job) (done bool) {
	if *job == nil {
		return false
	}
	for turn := e.pacer.Turn(); !done && !e.records.backlogged() && turn.Lasts(); {
		e.pacer.Spend(work.Glance)
		done = (*job)()
	}
	if done {
		*job = nil
	}
	return done
}
