package policy

import (
	"slices"

	"headroom/internal/core/unit"
)

// More can come to be refused than is lacking: a larger session has to go for another link, an edge returns, or a caller hangs up.
// This file gives that surplus back to the refused. It is only room that nobody who stays needs, so no other is refused in their place.

// pardons returns each edge's Relief.Back. The claims of the stranded rise and fall as they move, so a link that they wait for has no surplus.
func (c *Crowding) pardons() [][]unit.Kbps {
	back := make([][]unit.Kbps, len(c.Edges))
	surplus := c.room(c.Classes) - c.total(ClassUse.staying, c.Classes)
	if surplus <= 0 || slices.ContainsFunc(c.Edges, func(e Holding) bool { return e.Census.Waits }) {
		return back
	}
	for _, offered := range []bool{true, false} { // An edge may have used its last offer already.
		for rank := range c.Classes {
			for i, e := range c.Edges {
				u := e.Census.class(rank)
				if e.Relief.offers(rank) != offered || u.Least <= 0 || u.Least > surplus {
					continue
				}
				if back[i] == nil {
					back[i] = make([]unit.Kbps, c.Classes)
				}
				part := min(surplus, u.Refused)
				back[i][rank], surplus = u.staying()+part, surplus-part
			}
		}
	}
	return back
}

func (r *Relief) offers(rank int) bool { return r != nil && rank < len(r.Back) && r.Back[rank] > 0 }

// Pardons reports whether a reservation that has been refused may renew after all, given what it takes and the use of its class.
func (r *Relief) Pardons(rank int, takes unit.Kbps, u func() ClassUse) bool {
	return r.offers(rank) && u().staying()+takes <= r.Back[rank]
}
