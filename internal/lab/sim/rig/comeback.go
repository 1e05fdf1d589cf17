package rig

import (
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// This file judges who gets the room of one link after some of its edges have broken.

// ExpectPrecedence follows sessions that have all been restored, and that all cross one link and no other.
// None of the first class may lapse while it would have fitted in the room that lesser classes have renewed in.
func (c *Cluster) ExpectPrecedence(sessions []*Session) {
	var ttl time.Duration
	for _, s := range sessions {
		ttl = max(ttl, s.ttl)
	}
	c.Run(ttl + time.Second) // Whatever lives then has renewed since the break.
	isFirst := func(s *Session) bool {
		rank, _ := c.Plan().ClassNamed(s.Class)
		return rank == 0
	}
	lesser := c.Carried(sessions) - c.Carried(slices.DeleteFunc(slices.Clone(sessions), func(s *Session) bool { return !isFirst(s) }))
	for _, s := range sessions {
		if isFirst(s) && !s.closed && !c.Lives(s) && s.Rate <= lesser {
			c.Check.Fail(check.WrongWay, "%s on n%d has lapsed after a break, while lesser classes have renewed %d kbps", s.ID, s.Edge, lesser)
			return
		}
	}
}

// ExpectRoomBesideFences demands that an edge which has not broken gets all of a link that is not fenced or its own, but for a tenth.
// Nothing else may be asking for the link.
func (c *Cluster) ExpectRoomBesideFences(edge unit.NodeID, link unit.LinkID, limit time.Duration) {
	p := c.Plan()
	capacity := p.Links[link].Capacity
	r := call.Request{Op: call.Reserve, Links: []string{p.Links[link].Name}, Rate: capacity / 25, TTL: p.MaxTTL, Wait: time.Second}
	if len(p.Classes) > 0 {
		r.Class, capacity = p.Classes[0].Name, p.ClassLimits(link)[0]
	}
	left := func() unit.Kbps { return capacity - c.Books(link).Fenced - c.Share(edge, link).Used }
	asking := false
	served := c.Await(limit, fillTick, func() bool {
		if !asking {
			asking, r.ID, r.Made = true, fmt.Sprint("neighbour", c.Rand.Uint64()), c.Time()
			c.Ask(edge, r, func(*call.Answer) { asking = false })
		}
		return left() <= p.Links[link].Capacity/10+r.Rate
	})
	if !served {
		c.Check.Fail(check.Leaked, "n%d cannot get %d kbps of %s that nothing has asked to renew; the ledger has %+v", edge, left(), p.Links[link].Name, c.Books(link))
	}
}
