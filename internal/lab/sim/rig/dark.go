package rig

import (
	"fmt"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// darkGrace is how long after short_ttl and the lease the room of a dark edge must have been given to others.
const darkGrace = 5 * time.Second

// ExpectRoomOfDark has an edge ask for a link from the moment that another has gone dark, with long reservations
// of some rate there. It demands 95% of what those leave in time, and returns what it got. Nothing else may be asking for the link.
func (c *Cluster) ExpectRoomOfDark(edge unit.NodeID, link unit.LinkID, long unit.Kbps) (got unit.Kbps) {
	p := c.Plan()
	capacity := p.Links[link].Capacity
	r := call.Request{Op: call.Reserve, Links: []string{p.Links[link].Name}, Rate: capacity / 200, TTL: p.MaxTTL}
	if len(p.Classes) > 0 {
		r.Class, capacity = p.Classes[0].Name, p.ClassLimits(link)[0]
	}
	if len(p.Limits) > 0 { // The edges keep 2% ready for important classes, whether or not any is dark, or two calls of each band within 4%.
		whole, calls := p.Links[link].Capacity, unit.Kbps(128*len(p.Links[link].Sharers)*(len(p.Classes)-1))
		capacity -= min(max(whole/50, calls), whole/25)
	}
	served := c.Await(p.ShortTTL+p.Lease+darkGrace, fillTick, func() bool {
		for range 20 {
			r.ID, r.Made = fmt.Sprint("neighbour", c.Rand.Uint64()), c.Time()
			c.Ask(edge, r, func(a *call.Answer) {
				if a.Outcome == call.OK {
					got += r.Rate
				}
			})
		}
		return got*100 >= (capacity-long)*95
	})
	if !served {
		c.Check.Fail(check.Leaked, "n%d has got %d of the %d kbps of %s that a dark edge's long reservations leave; the ledger has %+v", edge, got, capacity-long, p.Links[link].Name, c.Books(link))
	}
	return got
}

// ExpectFenceToShrink is ExpectRoomOfDark for an edge that loses its disk. Its long reservations may count twice: in the fence, and again once they are restored.
func (c *Cluster) ExpectFenceToShrink(edge unit.NodeID, link unit.LinkID, long unit.Kbps) {
	p, began := c.Plan(), c.Now()
	c.ExpectRoomOfDark(edge, link, 2*long)
	c.RunUntil(began + p.ShortTTL + p.Lease + darkGrace)
	if books := c.Books(link); books.Fenced > long+(books.Capacity-long)/20 {
		c.Check.Fail(check.Leaked, "%d kbps of %s are still fenced, for long reservations of %d", books.Fenced, p.Links[link].Name, long)
	}
}

// Abandon stops renewing a session, and leaves it to expire.
func (c *Cluster) Abandon(s *Session) { s.closed = true }
