package clock

// This file brings the time forward after every node has been frozen together. Their times then agree with each
// other, so a node whose wall clock is put right is talked out of it, and talks the next one out of it in turn.
// Only the wall clocks themselves can show that they all agree on a later time.

// followWalls adopts a wall clock that is far ahead once all of the peers' but one agree with it. That is stricter
// than a majority, since a region's time server may be wrong, and a leap ahead ends reservations.
func (c *Clock) followWalls() {
	if !c.adopted || c.wall.Sub(c.origin) <= maxSlip {
		return
	}
	agreeing := 0
	for _, s := range c.samples {
		if s.origin = s.wall; c.fresh(s) && s.confirms(c.wall) {
			agreeing++
		}
	}
	if agreeing >= max(len(c.samples)-1, 1) {
		c.origin, c.trusted = c.wall, false
		c.askAfresh()
	}
}
