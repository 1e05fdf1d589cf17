package rig

import (
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// Caller repeats one Reserve until it is admitted, keeps that for a while, and releases it.
type Caller struct {
	Edge  unit.NodeID
	Links []unit.LinkID
	Rate  unit.Kbps
	Wait  time.Duration // of each try
	Keeps time.Duration
}

// contest is some callers that ask at once.
type contest struct {
	*Cluster
	pending []*Caller
	since   time.Duration // Some pending request has fitted, and none has been admitted, since then.
	over    bool
}

// DrawCallers makes some callers on the edges' paths, whose requests are so large that few fit together.
func (c *Cluster) DrawCallers(count int) (callers []Caller) {
	p := c.Plan()
	edges := slices.DeleteFunc(c.Active(), func(id unit.NodeID) bool { return len(p.Nodes[id].Paths) == 0 })
	for range min(count, count*len(edges)) {
		edge := edges[c.Rand.IntN(len(edges))]
		paths := p.Nodes[edge].Paths
		links, narrowest := paths[c.Rand.IntN(len(paths))].Links, call.MaxRate
		for _, l := range links {
			narrowest = min(narrowest, p.Links[l].Capacity)
		}
		callers = append(callers, Caller{
			Edge: edge, Links: links, Rate: narrowest * unit.Kbps(20+c.Rand.IntN(81)) / 100,
			Wait: time.Duration(c.Rand.IntN(2)) * time.Second, Keeps: world.Span{Max: 200 * time.Millisecond}.Draw(c.Rand),
		})
	}
	return callers
}

// ServeRetries demands that while some caller's request fits within the promised fill, one is admitted within limit.
// The cluster must be in order. It returns once no request is left that fits on empty links.
func (c *Cluster) ServeRetries(limit time.Duration, callers []Caller) {
	listed := c.listAll()
	if decided := func() bool { _, _, owed := c.Check.Unanswered(); return !owed }; !decided() {
		c.Await(call.MaxWait, time.Millisecond, decided) // A request that still waits for quota can be admitted after the listing.
		listed = c.listAll()
	}
	k := &contest{Cluster: c, since: c.Now()}
	for i := range callers {
		k.enter(&callers[i])
	}
	fitsEmpty := func(who *Caller) bool { return k.fits(who, func(unit.LinkID) unit.Kbps { return 0 }) }
	// The checker counts a reservation that may have moved on none of its links, so the listings can show more.
	used := func(l unit.LinkID) unit.Kbps { return max(c.Check.Live(l), c.stillOn(l, listed)) }
	fitsNow := func(who *Caller) bool { return k.fits(who, used) }
	stalled := func() bool { return c.Now()-k.since > limit }
	c.Await(time.Duration(len(callers))*(limit+c.Plan().MaxTTL), fillTick, func() bool {
		if !slices.ContainsFunc(k.pending, fitsNow) {
			k.since = c.Now()
		}
		return stalled() || !slices.ContainsFunc(k.pending, fitsEmpty)
	})
	k.over = true
	if i := slices.IndexFunc(k.pending, fitsNow); i >= 0 && stalled() {
		c.Check.Fail(check.Stuck, "none of %d callers has been admitted for %v, although there is room for %+v", len(k.pending), limit, *k.pending[i])
	}
}

// listAll has every edge show what it holds. Until then the checker does not count what came of a request whose answer was lost.
func (c *Cluster) listAll() map[unit.NodeID][]call.Reservation {
	owed, listed := 0, map[unit.NodeID][]call.Reservation{}
	var list func(m *world.Machine, cursor uint64)
	list = func(m *world.Machine, cursor uint64) {
		owed++
		c.AskOn(m, call.Request{Op: call.List, Limit: call.MaxPageSize, Cursor: cursor}, func(a *call.Answer) {
			if owed--; a.Outcome != call.OK {
				return
			}
			if listed[m.ID] = append(listed[m.ID], a.Page.Reservations...); a.Page.Next != 0 {
				list(m, a.Page.Next)
			}
		})
	}
	for _, m := range c.Machines {
		if m.Running() && !c.Plan().Nodes[m.ID].StewardMachine {
			list(m, 0)
		}
	}
	if !c.Await(time.Second, time.Millisecond, func() bool { return owed == 0 }) {
		c.Check.Fail(check.Stuck, "%d edges have not answered a List in a second", owed)
	}
	return listed
}

// stillOn is what the listed reservations that have yet to expire take of a link. A group counts once for each edge.
func (c *Cluster) stillOn(l unit.LinkID, listed map[unit.NodeID][]call.Reservation) (sum unit.Kbps) {
	for _, reservations := range listed {
		streams := map[string]unit.Kbps{}
		for _, r := range reservations {
			switch {
			case r.Expires <= c.Time() || !slices.Contains(r.Links, c.Plan().Links[l].Name):
			case r.Group == "":
				sum += r.Rate
			default:
				sum += max(0, r.Rate-streams[r.Group])
				streams[r.Group] = max(streams[r.Group], r.Rate)
			}
		}
	}
	return sum
}

func (k *contest) fits(who *Caller, used func(unit.LinkID) unit.Kbps) bool {
	return !slices.ContainsFunc(who.Links, func(l unit.LinkID) bool {
		return used(l)+who.Rate > k.Plan().Links[l].Capacity*95/100
	})
}

func (k *contest) enter(who *Caller) {
	p := k.Plan()
	r := call.Request{Op: call.Reserve, ID: fmt.Sprint("retry", k.Rand.Uint64()), Rate: who.Rate, TTL: p.MaxTTL, Wait: who.Wait}
	for _, l := range who.Links {
		r.Links = append(r.Links, p.Links[l].Name)
	}
	if len(p.Classes) > 0 {
		r.Class = p.Classes[0].Name
	}
	k.pending = append(k.pending, who)
	k.try(who, r)
}

func (k *contest) try(who *Caller, r call.Request) {
	if k.over {
		return
	}
	k.Ask(who.Edge, r, func(a *call.Answer) {
		if a.Outcome != call.OK {
			k.After(max(a.RetryAfter, 10*time.Millisecond), func() { k.try(who, r) })
			return
		}
		k.pending, k.since = slices.DeleteFunc(k.pending, func(other *Caller) bool { return other == who }), k.Now()
		k.After(who.Keeps, func() { k.Ask(who.Edge, call.Request{Op: call.Release, ID: r.ID}, nil) })
	})
}
