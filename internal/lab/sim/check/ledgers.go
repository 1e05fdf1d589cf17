package check

import (
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
)

// driftShare is the part of the time that a monotonic clock may gain, with room for rounding.
const driftShare = 5000

// position is a point in a steward's committed history.
type position struct {
	generation unit.Generation
	index      uint64
}

func (p position) after(q position) bool {
	return p.generation > q.generation || p.generation == q.generation && p.index > q.index
}

// steward is the record of one steward.
type steward struct {
	showing                 // the latest
	lone     *world.Machine // It was the last of this generation to show the latest with one voter.
	branches map[*world.Machine]*branch
	digests  map[position]uint64
	opened   map[unit.NodeID]unit.Time // when this generation first checked each edge in

	dealing dealing

	lead         time.Duration // Its members' times have been seen so far ahead, since many wall clocks went wrong.
	foundedAfter call.Ticket   // The edges had taken so many requests when it was last refounded.
}

// readLedger compares a replica's ledger with the others', if it has moved.
func (c *Checker) readLedger(p *process, n Node, id unit.StewardID) {
	var at position
	at.generation, at.index = n.Applied(id)
	if at.index == 0 || p.applied[id] == at && !c.stewards[id].hasRival(p.machine) {
		return
	}
	p.applied[id] = at
	v, _ := n.Steward(id, true)
	// A reclaim waits for the wall clock too, so a fast stopwatch does no harm that the other rules could see.
	if now := c.world.Now(); v.Stopwatch > now+now/driftShare {
		c.Fail(FastStopwatch, "the stopwatch of s%d reads %v", id, v.Stopwatch)
	}
	s, sum := c.stewards[id], digest(&v)
	s.lead = max(s.lead, min(c.fast.lead, p.view.Clock.Now.Sub(c.world.Time())))
	if !c.followBranch(p.machine, s, showing{at, v}, sum) {
		return
	}
	c.agree(p.machine, s.digests, showing{at, v}, sum)
	if at.after(s.at) {
		if at.generation == s.at.generation {
			c.compare(&s.view, &v)
		} else {
			clear(s.opened)
			s.lone, s.foundedAfter, c.refoundedAt = nil, call.Ticket(len(c.ops)), c.world.Time()
		}
		for _, e := range v.Edges {
			if _, known := s.opened[e.Node]; !known && e.Heard != (unit.Mark{}) {
				s.opened[e.Node] = c.world.Time()
			}
			if home, has := c.plan.Home(e.Node); has && home == id {
				c.noteCheckIn(c.edge(e.Node), e.Heard)
			}
		}
		if s.at, s.view = at, v; len(v.Voters) == 1 {
			s.lone = p.machine
		}
		if c.plan.HasInventory() {
			s.followDealing(p.machine, &v)
		}
		c.book(&v)
		c.narrow(&v)
	}
}

// agree adds a ledger to a history, which must have no other in that place.
func (c *Checker) agree(m *world.Machine, digests map[position]uint64, now showing, sum uint64) {
	if known, ok := digests[now.at]; ok && known != sum {
		c.Fail(LedgersDiffer, "%v has another ledger of s%d at index %d than was shown before: %+v", m, now.view.Steward, now.at.index, now.view)
	}
	digests[now.at] = sum
}

// digest sums up the committed part of a ledger.
func digest(v *view.Steward) uint64 {
	sum := uint64(v.Plan)
	mix := func(values ...int64) {
		for _, x := range values {
			sum = (sum ^ uint64(x) ^ sum>>31) * 0x9e3779b97f4a7c15
		}
	}
	for _, l := range slices.Concat(v.Links, v.Limits) {
		mix(int64(l.Link), int64(l.Capacity), int64(l.Quota), int64(l.Fenced), int64(l.Pool))
		for _, h := range l.Holders {
			if h.Quota != 0 {
				mix(int64(h.Node), int64(h.Quota), int64(h.Horizon), int64(h.Brief), int64(h.Soon))
			}
		}
	}
	for _, s := range v.Edges {
		mix(int64(s.Node), int64(s.Epoch), int64(s.Horizon), int64(s.Quota))
	}
	return sum
}

// compare checks a ledger against its own earlier state.
func (c *Checker) compare(old, v *view.Steward) {
	c.checkGains(old, v, old.Links, v.Links)
	c.checkGains(old, v, old.Limits, v.Limits)
	for _, now := range v.Links {
		i := slices.IndexFunc(old.Links, func(l view.Link) bool { return l.Link == now.Link })
		if i < 0 {
			continue
		}
		if now.Quota != old.Links[i].Quota {
			c.Counts.Transfers++
		}
	}
	for _, now := range v.Edges {
		i := slices.IndexFunc(old.Edges, func(s view.Standing) bool { return s.Node == now.Node })
		if i < 0 {
			continue
		}
		was := old.Edges[i]
		if closed := c.edge(now.Node).closed[was.Heard.Run]; closed != nil {
			stewarded := func(l unit.LinkID) bool { return c.plan.Links[l].Steward == v.Steward }
			was.Horizon = min(was.Horizon, closed.until, closed.in.lastExpiry(stewarded))
		}
		switch {
		case now.Epoch == was.Epoch && now.Horizon < was.Horizon:
			c.Fail(EarlyReclaim, "s%d lowered the horizon of n%d to %v before it may", v.Steward, now.Node, was.Horizon.Sub(now.Horizon))
		case now.Epoch == was.Epoch && now.Soon != 0 && now.Soon < was.Soon:
			c.Fail(EarlyReclaim, "s%d brought the short horizon of n%d forward by %v", v.Steward, now.Node, was.Soon.Sub(now.Soon))
		case now.Epoch == was.Epoch || was.Quota == 0:
		case was.Soon != 0 && c.hasPassed(v.Steward, was.Soon, c.plan.ShortTTL) && now.Heard.Incarnation == was.Heard.Incarnation: // The edge's cover shows whether too much has gone.
			c.Counts.Shrinks++
		case now.Fenced:
			c.Counts.Fences++
			c.checkFence(v.Steward, c.edge(now.Node))
		case c.hasPassed(v.Steward, was.Horizon, c.plan.MaxTTL):
			c.Counts.Reclaims++
		case now.Heard == was.Heard && !c.edge(now.Node).forfeited:
			c.Fail(EarlyReclaim, "s%d took the quota of the silent n%d %v before its horizon", v.Steward, now.Node, was.Horizon.Sub(c.world.Time()))
		}
	}
}

// fastClocks says that many wall clocks have been ahead since a time, by no more than a lead.
type fastClocks struct {
	since unit.Time
	lead  time.Duration
}

// ClocksRunAhead notes that from now on stewards may state their deadlines by such clocks.
func (c *Checker) ClocksRunAhead(lead time.Duration) { c.fast = fastClocks{c.world.Time(), lead} }

// hasPassed reports whether a deadline's term, which is a ttl and the lease, has run in true time.
// Only one that lies over a term past the clocks' going wrong was stated by them, and so is later than it means.
func (c *Checker) hasPassed(id unit.StewardID, stated unit.Time, ttl time.Duration) bool {
	return c.world.Time() >= max(stated.Add(-c.stewards[id].lead), min(stated, c.fast.since.Add(ttl+c.plan.Lease)))
}

// checkGains fails if an edge's charges on a resource have risen, unless all the charges then fit. A
// charge of unknown amount counts as more than any capacity, and so covers whatever replaces it.
func (c *Checker) checkGains(old, v *view.Steward, before, after []view.Link) {
	for i := range after {
		now := &after[i]
		at := slices.IndexFunc(before, func(l view.Link) bool { return l.Link == now.Link })
		if at < 0 || v.Plan > old.Plan+1 {
			continue // A new limit starts as a copy of its link's charges, and a plan between the two may have had more room.
		}
		was, is := booksOf(&before[at]), booksOf(now)
		var total unit.Kbps
		for j := range is.charges {
			total += amountOf(&is.charges[j])
		}
		// Several entries may be applied in a step, so a grant may have come just before a lower capacity.
		if total <= max(now.Capacity, before[at].Capacity) {
			continue
		}
		for _, h := range is.charges {
			if had, has := was.held(h.Node, 0), is.held(h.Node, 0); has > had && had < unknown {
				c.Fail(Unbalanced, "s%d has raised the charges of n%d on resource %d from %d to %d kbps, although not all of them fit: %+v", v.Steward, h.Node, now.Link, had, has, *now)
			}
		}
	}
}

// closing is a clean stop.
type closing struct {
	in    *incarnation
	until unit.Time // All that was live at the time has expired by then.
}

// lastExpiry is how long an incarnation needs its quota on some links if it admits nothing more.
func (in *incarnation) lastExpiry(on func(unit.LinkID) bool) (last unit.Time) {
	for _, r := range in.order {
		if k := r.claim; k != nil && slices.ContainsFunc(k.counted.route, on) {
			last = max(last, k.expires)
		}
	}
	return last
}
