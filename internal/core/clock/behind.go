package clock

import "slices"

// This file brings the time forward after several nodes have been frozen together. No stopwatch has then run
// through the freeze, so it looks just like wall clocks that were set ahead together.

// followWalls adopts a wall clock that is far ahead once all of the peers' but one agree with it. The times of nodes that
// were all frozen agree, so each whose wall clock is put right is talked out of it, and only the wall clocks show the truth.
// It is stricter than a majority, since a region's time server may be wrong.
func (c *Clock) followWalls() {
	if !c.adopted || c.wall.Sub(c.origin) <= maxSlip {
		return
	}
	agreeing, staying := 0, 0
	for _, s := range c.samples {
		switch s.origin = s.wall; {
		case !c.fresh(s):
		case s.confirms(c.wall):
			agreeing++
		case !s.disputes(c.origin):
			staying++
		}
	}
	if agreeing >= max(c.peers-1, 1) && (agreeing > 1 || staying == 0 && c.heardOut()) {
		c.adoptWall()
		c.trusted = false
		c.askAfresh()
	}
}

// leapInDoubt reports whether only unsure peers support a wall clock that is far ahead,
// while another bears out the stopwatch, or may be about to.
func (c *Clock) leapInDoubt() bool {
	if w, a := c.votes(c.wall); !c.adopted || c.wall.Sub(c.origin) <= maxSlip || w == 0 || w < a {
		return false
	}
	denied := slices.ContainsFunc(c.samples, func(s sample) bool { return c.fresh(s) && !s.disputes(c.origin) })
	vouched := slices.ContainsFunc(c.samples, func(s sample) bool { return c.fresh(s) && s.trusted && s.confirms(c.wall) })
	return !vouched && (denied || !c.heardOut())
}
