package clock

import "headroom/internal/core/unit"

// This file gives the time to a node whose wall clock no peer confirms. Such a node vouches for
// that time to nobody, so that errors do not add up from one node to the next.

// borrow takes a peer's time if two sure peers confirm it, one of which is sound, and none disputes it.
// A node whose own two clocks agree keeps to them, since the peers may be wrong together.
func (c *Clock) borrow(from sample) {
	if c.adopted && !c.borrowed && c.wall.Sub(c.origin).Abs() <= Tolerance || !c.heardOut() {
		return
	}
	sure := 0
	for _, s := range c.samples {
		switch {
		case !c.fresh(s):
		case s.confirms(c.wall), c.adopted && s.confirms(c.origin), s.disputes(from.origin):
			return
		case s.trusted && s.confirms(from.origin):
			sure++
		}
	}
	switch {
	case sure < enough:
		return
	case !c.adopted && c.plausible(c.wall): // Only the peers say that this wall clock is the wrong one.
		c.noteLeap(max(c.now, c.wall+unit.Time(c.mono)), from.origin)
	case from.leaptTo > c.now:
		c.noteLeap(c.now, from.origin)
	}
	c.origin, c.adopted, c.borrowed = from.origin, true, true
}
