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

// ExpectPrecedence follows sessions that have all been restored after a break at some time, and that all cross one link and no other.
// None of the first class may lapse while it would have fitted in the room that lesser classes have renewed in.
// Room that the fences give up only after its expiry, as they do under short_ttl, was never its to have.
func (c *Cluster) ExpectPrecedence(sessions []*Session, link unit.LinkID, broke unit.Time) {
	const step = 10 * time.Millisecond
	var ttl time.Duration
	for _, s := range sessions {
		ttl = max(ttl, s.ttl)
	}
	first := slices.DeleteFunc(slices.Clone(sessions), func(s *Session) bool {
		rank, _ := c.Plan().ClassNamed(s.Class)
		return rank != 0
	})
	roomAtExpiry := map[*Session]unit.Kbps{} // So much was then neither fenced nor renewed in by the first class.
	for range (ttl + time.Second) / step {   // Whatever lives after that has renewed since the break.
		c.Run(step)
		for _, s := range first {
			if _, noted := roomAtExpiry[s]; s.closed || c.Lives(s) {
				delete(roomAtExpiry, s)
			} else if !noted {
				renewed := slices.DeleteFunc(slices.Clone(first), func(o *Session) bool { return o.Expires <= broke.Add(o.ttl) })
				roomAtExpiry[s] = c.Plan().Links[link].Capacity - c.Books(link).Fenced - c.Carried(renewed)
			}
		}
	}
	lesser := c.Carried(sessions) - c.Carried(first)
	for _, s := range first {
		if room, lapsed := roomAtExpiry[s]; lapsed && s.Rate <= min(lesser, room) {
			c.Check.Fail(check.WrongWay, "%s on n%d has lapsed after a break in a room of %d kbps, while lesser classes have renewed %d kbps", s.ID, s.Edge, room, lesser)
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
