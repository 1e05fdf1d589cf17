package quota

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file tells the stewards how much of the edge's traffic crosses their links and is still booked on others.
// They keep that much from new requests. Until they have this count they go by the plan's detours.

// displacedGap is the least time between two reports that only say that some of it has moved or ended.
const displacedGap = 20 * time.Millisecond

// displaced is the edge's count.
type displaced struct {
	counted bool // It is whole, under the present plan and the links' states.
	behind  bool // Some reservations lie on routes that their paths have left.
	known   map[*Share]*arrivals

	fenced       map[unit.LinkID]unit.Kbps
	fencedBehind bool // A fence lies on a route that its path has left.
	fencesStale  bool
}

// arrivals is what has yet to move onto one share.
type arrivals struct {
	byRank      [plan.MaxClasses]usage.Load
	mostStreams unit.Kbps // As in claims.
}

// accountDisplaced is what an account's steward has been told of the count.
type accountDisplaced struct {
	told   wire.Displaced
	toldAt unit.Mono
	owed   bool
	dueAt  unit.Mono // If it is owed, it is told by then.
}

// Displace replaces a move's part of what has yet to come onto a share.
func (q *Accounts) Displace(s *Share, rank int, was, is usage.Load, notFlowing unit.Kbps) {
	on := q.displaced.known[s]
	if on == nil {
		on = &arrivals{}
	}
	before := *on
	on.byRank[rank], on.mostStreams = on.byRank[rank].Minus(was).Plus(is), notFlowing
	if q.displaced.known[s] = on; on.byRank == [plan.MaxClasses]usage.Load{} {
		delete(q.displaced.known, s)
	}
	if a := s.account; a != nil && (was != is || is.Streams > 0 && before.mostStreams != notFlowing) {
		a.oweDisplaced(on.upTo(rank) > before.upTo(rank))
	}
}

func (on *arrivals) upTo(rank int) unit.Kbps {
	var sum usage.Load
	for _, load := range on.byRank[:rank+1] {
		sum = sum.Plus(load)
	}
	return sum.Plain + min(sum.Streams, on.mostStreams)
}

func (a *account) oweDisplaced(promptly bool) {
	d := &a.displaced
	if !d.owed {
		d.owed, d.dueAt = true, d.toldAt.Add(displacedGap)
	}
	if promptly {
		d.dueAt = 0
	}
	a.wake = min(a.wake, d.dueAt)
}

// BeginCount withholds the count, since the routes are changing.
func (q *Accounts) BeginCount() { q.displaced.counted, q.displaced.fencesStale = false, true }

// Counted says that every move has been through Displace since BeginCount, and whether any reservation lies on a route that its path has left.
func (q *Accounts) Counted(behind bool) {
	d := &q.displaced
	if d.counted && d.behind == behind && !d.fencesStale || !q.plan.Allows(plan.MendedFeatures) {
		return
	}
	before := d.fenced
	if d.fencesStale {
		d.fenced, d.fencedBehind = q.fencedBehind()
	}
	d.counted, d.behind, d.fencesStale = true, behind, false
	for _, a := range q.accounts {
		told := &a.displaced.told
		awaited := q.plan.ReroutesAfter(q.self, told.Plan)
		if awaited || a.displaced.owed || told.Behind != (d.behind || d.fencedBehind) || !maps.Equal(before, d.fenced) {
			a.oweDisplaced(true)
		}
	}
}

// fencedBehind returns what the fences on the paths' former routes may send over their present ones, and whether there is any such fence.
func (q *Accounts) fencedBehind() (map[unit.LinkID]unit.Kbps, bool) {
	if !slices.ContainsFunc(q.accounts, q.mayBeFenced) {
		return nil, false
	}
	down := func(l unit.LinkID) bool { return q.Share(l).Down }
	routes := q.plan.FormerRoutes(q.self, down, q.latelyDeclared())
	q.pacer.Spend(work.Cost(len(routes))*8*work.Lookup + work.Cost(len(q.plan.Nodes[q.self].Paths))*work.Glance)
	var fenced []plan.FormerPath
	for _, was := range routes {
		if was = was.Rebound(q.fenceOn); was.Kbps > 0 {
			fenced = append(fenced, was)
		}
	}
	plan.ShareBounds(fenced, q.fenceOn)
	return q.plan.Spill(q.self, fenced, down), len(fenced) > 0
}

// latelyDeclared tells the links whose states may have moved something that is still fenced. An incarnation that was in touch
// for a while after a declaration has moved its reservations, or else the plan has a detour for them.
func (q *Accounts) latelyDeclared() func(unit.LinkID) bool {
	const settling = 2 * time.Second
	lately := map[unit.LinkID]bool{}
	for _, a := range q.accounts {
		for _, state := range q.edge.LinkStates(a.Group.Steward) {
			missed := func(f wire.Fence) bool { return f.Renewed < state.At.Add(settling) }
			recent := state.Down || q.clock.Now().Sub(state.At) < max(q.plan.Reach, q.plan.MaxTTL+q.plan.Lease)
			lately[state.Link] = recent && (len(a.fences.list) == 0 || slices.ContainsFunc(a.fences.list, missed))
		}
	}
	return func(l unit.LinkID) bool { return lately[l] }
}

func (q *Accounts) mayBeFenced(a *account) bool {
	return q.fencedForABreak(a) || !a.fences.heard && !q.settled(a)
}

// fenceOn is what is held of a link for whatever the edge may have forgotten.
func (q *Accounts) fenceOn(link unit.LinkID) (_ unit.Kbps, known bool) {
	s := q.shares[link]
	if s == nil || s.account == nil || !q.mayBeFenced(s.account) {
		return 0, true
	}
	return s.fenced(), s.account.fences.heard && !s.account.fences.has(wire.BeforeRefounding)
}

// reviewDisplaced has a report sent if the steward's count is outdated, and returns when to look again.
func (q *Accounts) reviewDisplaced(now unit.Mono, a *account) unit.Mono {
	switch d := &a.displaced; {
	case !d.owed || !q.displaced.counted:
	case now < d.dueAt:
		return d.dueAt
	default:
		a.urgent, a.news = true, true
	}
	return unit.Never
}

// takeDisplaced is for a report that is about to be sent. A change goes with the lines that show its other side, the use of the links.
func (q *Accounts) takeDisplaced(now unit.Mono, a *account, full bool) *wire.Displaced {
	d := &q.displaced
	if !d.counted || !full && !a.displaced.owed {
		return nil
	}
	told := wire.Displaced{Plan: q.plan.Rank(), Behind: d.behind || d.fencedBehind}
	q.pacer.Spend(work.Cost(len(d.known)+len(d.fenced)) * work.Lookup)
	for s, on := range d.known {
		if s.account == a {
			sums := make(wire.ClassSums, max(len(q.plan.Classes), 1))
			for rank := range sums {
				sums[rank] = on.upTo(rank)
			}
			told.Known = append(told.Known, wire.Arrival{Link: s.Link, UpTo: sums})
		}
	}
	slices.SortFunc(told.Known, func(a, b wire.Arrival) int { return cmp.Compare(a.Link, b.Link) })
	for _, link := range slices.Sorted(maps.Keys(d.fenced)) {
		if q.plan.Links[link].Steward == a.Group.Steward {
			told.Fenced = append(told.Fenced, wire.Amount{Link: link, Kbps: d.fenced[link]})
		}
	}
	a.displaced = accountDisplaced{told: told, toldAt: now}
	return &told
}
