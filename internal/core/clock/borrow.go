package clock

// This file gives the time to a node whose wall clock no peer confirms. Such a node vouches for
// that time to nobody, so that errors do not add up from one node to the next.

// borrow takes the time that two sure peers have certainly reached, if both confirm it and none disputes it.
// A node whose own two clocks agree keeps to them, since the peers may be wrong together.
func (c *Clock) borrow() {
	if c.adopted && !c.borrowed && c.wall.Sub(c.origin).Abs() <= Tolerance || !c.heardOut() {
		return
	}
	reached, sure := c.reachedByTwo(), 0
	for _, s := range c.samples {
		switch {
		case !c.fresh(s):
		case s.confirms(c.wall), c.adopted && !c.borrowed && s.confirms(c.origin), s.disputes(reached):
			return
		case s.trusted && s.confirms(reached):
			sure++
		}
	}
	if sure >= enough && (!c.borrowed || reached.Sub(c.origin).Abs() > creep) {
		c.origin, c.adopted, c.borrowed = reached, true, true
	}
}

// reachedByTwo is the latest origin that two sure peers have shown theirs to be at or past. One of any two is sound, so it is
// not ahead of a sound clock. A reply was made at some unknown moment of its round trip, so each counts as made on arrival.
func (c *Clock) reachedByTwo() origin {
	var first, second origin
	for _, s := range c.samples {
		if c.fresh(s) && s.trusted {
			low := s.origin.Add(-s.margin)
			first, second = max(first, low), max(second, min(first, low))
		}
	}
	return second
}
