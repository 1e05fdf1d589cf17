package rig

import (
	"fmt"
	"math"
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

const fillTick = 50 * time.Millisecond

// FillEveryLink demands that within limit each link is reserved past 95%, with every other
// kilobit in its pool, so quota that is stranded anywhere fails it. Each edge reserves the slack
// that it has, and one asks for the rest: how readily a policy moves slack is not the point here.
//
// Some quota is on its way for as long as edges change their dealers, which takes the longer the fuller
// the link is. So the count of the last kilobits, and only that, waits for a move that gains ground in every second.
func (c *Cluster) FillEveryLink(limit time.Duration) {
	p := c.Plan()
	var open []unit.LinkID
	for id, l := range p.Links {
		if l.Capacity > 0 && len(l.Sharers) > 0 {
			open = append(open, unit.LinkID(id))
		}
	}
	pieces := 0
	reserve := func(edge unit.NodeID, link unit.LinkID, rate unit.Kbps) {
		pieces++
		r := call.Request{Op: call.Reserve, ID: fmt.Sprint("fill", pieces), Links: []string{p.Links[link].Name}, Rate: rate, TTL: p.MaxTTL}
		if len(p.Classes) > 0 {
			r.Class = p.Classes[0].Name
		}
		var keep func(*call.Answer)
		keep = func(a *call.Answer) {
			c.After(p.MaxTTL/2, func() {
				if a.Outcome == call.OK && slices.Contains(open, link) {
					c.Ask(edge, call.Request{Op: call.Extend, ID: r.ID, TTL: p.MaxTTL}, keep)
				}
			})
		}
		c.Ask(edge, r, keep)
	}
	fill := func() bool {
		open = slices.DeleteFunc(open, func(l unit.LinkID) bool {
			pool, capacity := c.Check.Pool(l), p.Links[l].Capacity
			return c.Check.Live(l)+pool == capacity && pool <= capacity/20
		})
		for _, l := range open {
			sharers, rest := p.Links[l].Sharers, p.Links[l].Capacity
			for _, edge := range sharers {
				share := c.Share(edge, l)
				if rest -= share.Quota; share.Quota > share.Used {
					reserve(edge, l, share.Quota-share.Used)
				}
			}
			// If only a return has yet to reach the pool, asking for it again would keep it on the move.
			if capacity := p.Links[l].Capacity; rest > capacity/20 || rest > 0 && c.Check.Live(l)+rest < capacity {
				reserve(sharers[0], l, rest)
			}
		}
		return len(open) == 0
	}
	c.Await(limit, fillTick, fill)
	short := func(l unit.LinkID) bool { return p.Links[l].Capacity-c.Check.Live(l) > p.Links[l].Capacity/20 }
	if i := slices.IndexFunc(open, short); i >= 0 {
		c.failLeaked(open[i])
		return
	}
	for before, left := unit.Kbps(math.MaxInt64), c.unmoved(open); 0 < left && left < before; before, left = left, c.unmoved(open) {
		c.Await(time.Second, fillTick, fill)
	}
	if len(open) > 0 {
		c.failLeaked(open[0])
	}
}

func (c *Cluster) failLeaked(id unit.LinkID) {
	l := c.Plan().Links[id]
	c.Check.Fail(check.Leaked, "only %d of the %d kbps of %s can be reserved; the ledger has %+v", c.Check.Live(id), l.Capacity, l.Name, c.Books(id))
}

// unmoved is the quota that edges hold of some links from other stewards than their planned dealers.
func (c *Cluster) unmoved(links []unit.LinkID) (quota unit.Kbps) {
	for _, id := range links {
		link := &c.Plan().Links[id]
		for _, edge := range link.Sharers {
			for _, a := range c.Check.View(c.Serving(edge)).Accounts {
				for _, s := range a.Links {
					if s.Link == id && a.Steward != link.Dealer(edge) {
						quota += s.Quota
					}
				}
			}
		}
	}
	return quota
}
