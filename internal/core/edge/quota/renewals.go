package quota

import (
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
)

// This file fetches quota for the restored reservations that ask to renew, and decides whose turn it is. Safety rests on none of it.
// See journal/room-after-a-break.md.

const (
	// An ask that is not repeated stands for once to twice this time, so that a slow caller still finds its quota.
	askLife = 5 * time.Second
	// A share remembers so many asks of each class in that time. The others get their turn as those are served.
	mostAsks = 1024
	// News of the restored use is sent this far apart. While it lacks room, the steward is asked this often how much is free.
	restoredGap, roomGap = 100 * time.Millisecond, time.Second
)

// renewals is a share's part in renewing what a break has restored.
type renewals struct {
	latest, earlier asks
	agedAt          unit.Mono

	upTo   []unit.Kbps // The steward has said this, as in wire.StatementLine.
	told   *policy.Restored
	toldAt unit.Mono
	barred bool // A new reservation has been turned away since, by what may be old news.
}

// asks are the renewals that have been refused for want of quota.
type asks struct {
	by     map[Giver]unit.Kbps
	sums   [plan.MaxClasses]unit.Kbps
	counts [plan.MaxClasses]int
	least  unit.Kbps
}

func (a *asks) add(g Giver, amount unit.Kbps) {
	if a.counts[g.rank] == mostAsks {
		return
	}
	if len(a.by) == 0 {
		a.by, a.least = map[Giver]unit.Kbps{}, amount
	}
	a.by[g], a.least = amount, min(a.least, amount)
	a.sums[g.rank] += amount
	a.counts[g.rank]++
}

func (a *asks) drop(g Giver) {
	if amount, asked := a.by[g]; asked {
		delete(a.by, g)
		a.sums[g.rank] -= amount
		a.counts[g.rank]--
	}
}

func (r *renewals) forget(g Giver) {
	r.latest.drop(g)
	r.earlier.drop(g)
}

func (r *renewals) anyAsks() bool { return r != nil && len(r.latest.by)+len(r.earlier.by) > 0 }

// least is no more than any ask, of which there must be one.
func (r *renewals) least() unit.Kbps {
	least := NoRate
	for _, a := range []*asks{&r.latest, &r.earlier} {
		if len(a.by) > 0 {
			least = min(least, a.least)
		}
	}
	return least
}

// wereOutOfTurn reports whether the asks that the steward last heard of had to leave the room to more important classes.
func (r *renewals) wereOutOfTurn() bool {
	return r.told != nil && slices.Max(r.told.Asked) > 0 && r.told.Want() == 0
}

// allows reports whether the steward lets a class raise the share to some level, as in policy.Returner.
func (r *renewals) allows(rank int, level unit.Kbps) bool {
	return r == nil || rank >= len(r.upTo) || level <= r.upTo[rank]
}

func (s *Share) beginRenewals() *renewals {
	if s.renewals == nil {
		s.renewals = &renewals{}
	}
	return s.renewals
}

// Lack is how much of a share's slack a renewal needs.
type Lack struct {
	Share  *Share
	Amount unit.Kbps
}

// Ask fetches quota for a renewal that has been refused. If some links have no room for it, quota of the others would only lie idle.
func (q *Accounts) Ask(g Giver, lacks []Lack) {
	now := q.clock.Mono()
	hopeless := func(l Lack) bool {
		s := l.Share
		declined := l.Amount > s.Slack() && (l.Amount > s.unfenced() || s.Hopeless(now, l.Amount) || s.wanting && s.gauge.Declined())
		return declined || q.OutOfTurn(s, l.Amount, g.rank)
	}
	if slices.ContainsFunc(lacks, hopeless) {
		lacks = slices.DeleteFunc(lacks, func(l Lack) bool { return !hopeless(l) })
	}
	for _, l := range lacks {
		r := l.Share.beginRenewals()
		if !r.anyAsks() {
			r.agedAt = now
		}
		r.forget(g)
		r.latest.add(g, l.Amount)
		q.Touch(l.Share)
	}
}

// OutOfTurn reports whether a class would add to the covered use from room that more important ones have yet to take.
// Until finish-upgrade no steward follows the classes, and an edge can only keep its quota for its own.
func (q *Accounts) OutOfTurn(s *Share, more unit.Kbps, rank int) bool {
	if more <= 0 {
		return false
	}
	if q.plan.Allows(plan.GrowthFeatures) {
		return !s.renewals.allows(rank, q.Covered(s)+min(q.uncovered(s, rank), s.excused)+more)
	}
	return q.TakesFromOwn(s, more, rank)
}

// TakesFromOwn reports whether a class would add to the covered use from quota that the edge's own more important ones have yet to take.
func (q *Accounts) TakesFromOwn(s *Share, more unit.Kbps, rank int) bool {
	ahead := min(q.uncovered(s, rank), s.excused)
	return more > 0 && ahead > 0 && !q.CoversPart(s, ahead+more)
}

// Displaces reports whether new use would take room that the edge's restored reservations need, of its own class or a more important one.
// A request that the link could not hold in any case displaces nothing, and is told that the link is full.
func (q *Accounts) Displaces(s *Share, more unit.Kbps, rank int) bool {
	ahead, room := min(q.uncovered(s, rank+1), s.excused), s.room()
	displaces := ahead > room || ahead+more > room && more <= room
	if displaces {
		s.beginRenewals().barred = true
		q.Touch(s)
	}
	return displaces
}

// room is how much more the edge could use of the share, as far as it knows.
func (s *Share) room() unit.Kbps {
	if s.account == nil {
		return 0
	}
	return max(s.Slack(), min(s.gauge.Room(s.taken()), s.unfenced()-s.cushion))
}

// unfenced is what the edge's own use and fences leave of a share that has an account.
func (s *Share) unfenced() unit.Kbps { return s.Capacity - s.fenced() - s.charged() }

// Lacking reports whether the share's restored reservations could not all renew.
func (s *Share) Lacking() bool { return s.short() || s.Overdrawn() && s.excused > s.room() }

// Scarce reports whether some of the share's use has no quota of its own. A restored reservation is then confirmed only if it asks,
// since that takes its room a second time. What is only lent may be another edge's next request.
func (s *Share) Scarce() bool { return s.Overdrawn() || s.Excuses() }

// awaited is the least quota that restored reservations wait for, or zero.
func (s *Share) awaited() unit.Kbps {
	switch {
	case s.short():
		return s.charged() - s.quota()
	case s.renewals.anyAsks() && !s.renewals.wereOutOfTurn() && s.renewals.least() <= s.room():
		return s.renewals.least()
	case s.Excuses() && !s.gauge.Advises(): // The steward has yet to say how much is free.
		return 1
	}
	return 0
}

// restored describes the use that has no quota of its own, or is nil if there is none.
func (q *Accounts) restored(s *Share) *policy.Restored {
	covered := min(s.charged(), s.quota())
	if !s.Excuses() && !s.short() || !s.CheckedIn() {
		return nil
	}
	r, classes := s.beginRenewals(), max(len(q.plan.Classes), 1)
	is := &policy.Restored{Covered: covered, Unrenewed: make([]unit.Kbps, classes), Asked: make([]unit.Kbps, classes), UpTo: r.upTo}
	for rank := range classes {
		is.Unrenewed[rank] = min(q.uncovered(s, rank+1), s.used-covered)
		is.Asked[rank] = r.latest.sums[rank] + r.earlier.sums[rank]
	}
	if is.Least = s.used - covered; q.apart && r.anyAsks() { // Otherwise less than all would confirm nothing.
		is.Least = r.least()
	}
	for rank := range classes {
		if is.Asked[rank] > 0 && !q.OutOfTurn(s, is.Least, rank) { // It renews only from what the classes before it leave of the quota.
			for before := range rank {
				is.Asked[before] = is.OfClass(before)
			}
		}
	}
	// With no fence, nothing takes its room twice. Until finish-upgrade, no steward would lend quota ahead of the asks.
	if s.account.unfenced() || !q.plan.Allows(plan.GrowthFeatures) || s.short() && r.anyAsks() {
		for rank := range classes {
			is.Asked[rank] = is.OfClass(rank)
		}
	}
	return is
}

// takeRestored is restored for a line that is about to be sent.
func (q *Accounts) takeRestored(now unit.Mono, s *Share) *policy.Restored {
	is := q.restored(s)
	if r := s.renewals; r != nil {
		r.told, r.toldAt, r.barred = is, now, false
	}
	if !q.plan.Allows(plan.GrowthFeatures) {
		return nil
	}
	return is
}

// useByClass tells a steward what the edge would have to renew if it broke now. It is nil if the classes need no order.
func (q *Accounts) useByClass(s *Share) (sums []unit.Kbps) {
	if classes := len(q.plan.Classes); classes > 1 && s.sharers > 1 && s.used > 0 && q.plan.Allows(plan.GrowthFeatures) {
		sums = make([]unit.Kbps, classes)
		for rank := range sums {
			sums[rank] = q.useBefore(q.sums, s, rank+1)
		}
	}
	return sums
}

// reviewRenewals lets old asks lapse and keeps the steward up to date. It returns when to look again.
func (q *Accounts) reviewRenewals(now unit.Mono, s *Share) unit.Mono {
	r, next := s.renewals, unit.Never
	if r == nil {
		return next
	}
	if r.anyAsks() && now >= r.agedAt.Add(askLife) {
		r.latest, r.earlier, r.agedAt = asks{}, r.latest, now
		return now // The want is out of date.
	} else if r.anyAsks() {
		next = r.agedAt.Add(askLife)
	}
	is, gap := q.restored(s), restoredGap
	switch {
	case is == nil && r.told == nil:
		s.renewals = nil
		return unit.Never
	case r.barred || !is.Equal(r.told):
	case s.Lacking() && s.excused <= s.unfenced(): // It is other edges that have the room.
		gap = roomGap
	default:
		return next
	}
	if due := r.toldAt.Add(gap); now < due {
		return min(next, due)
	}
	if !s.account.end.Silent(now) { // Otherwise the report that ends the silence restates every line.
		s.mention(true)
	}
	return min(next, now.Add(gap))
}
