package rig

import (
	"fmt"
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
	filled := c.Await(limit, fillTick, func() bool {
		open = slices.DeleteFunc(open, func(l unit.LinkID) bool {
			pool, capacity := c.Books(l).Pool, p.Links[l].Capacity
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
	})
	if !filled && len(open) > 0 {
		l := p.Links[open[0]]
		c.Check.Fail(check.Leaked, "only %d of the %d kbps of %s can be reserved; the ledger has %+v",
			c.Check.Live(open[0]), l.Capacity, l.Name, c.Books(open[0]))
	}
}
