package policy

import (
	"cmp"
	"slices"

	"headroom/internal/core/unit"
)

// This file decides how much of each class gives way on a crowded link.

// Holding is an edge that has given its Census.
type Holding struct {
	Census *Census
	Relief *Relief // Relieve goes on from this one, and replaces it.

	cut *Cut // This is for the next.
}

// Crowding is a link, or a class's limit on one, whose edges may have to give way.
type Crowding struct {
	Classes  int // There is at least one.
	Capacity unit.Kbps
	// Frozen is what fences and silent edges hold, and what is leaving. It ends by itself, so nobody gives way for its
	// sake on a lowered link. But it is no room for the stranded.
	Frozen unit.Kbps
	Edges  []Holding // They are in the order of their ids, so all stewards offer their room to the same ones first.

	sums    []ClassUse
	cushion unit.Kbps
	going   unit.Kbps // So much has yet to be refused of the classes that have been decided.
}

// Relieve gives each edge its next Relief, for some of one link's own capacity and its limits. Each class in turn, from the most
// important, keeps what fits beside those before it. A refusal counts toward them all, so only the one with least room chooses who goes.
func Relieve(nest []*Crowding) {
	for _, c := range nest {
		if c.sum(); FirstToGiveWay(c.Classes) > 0 && c.sums[0].staying() > c.Capacity {
			c.beginCuts(0) // None of its renewals is refused, but its streams take no new members.
		}
	}
	for rank := FirstToGiveWay(nest[0].Classes); rank < nest[0].Classes; rank++ {
		over := slices.DeleteFunc(slices.Clone(nest), func(c *Crowding) bool { return c.sums[rank].staying() <= c.roomFor(rank) })
		if len(over) == 0 {
			continue
		}
		tightest := slices.MinFunc(over, func(a, b *Crowding) int { return cmp.Compare(a.roomFor(rank), b.roomFor(rank)) })
		tightest.beginCuts(rank)
		goes := choose(tightest.Edges, rank, tightest.sums[rank].staying()-tightest.roomFor(rank))
		for _, c := range nest {
			c.going += min(goes, c.sums[rank].staying())
		}
	}
	for _, c := range nest {
		c.answer()
	}
}

// roomFor is how much of a class may stay, once those before it have been decided.
func (c *Crowding) roomFor(rank int) unit.Kbps {
	room := c.Capacity
	if c.total(stranded, rank) > 0 {
		room = c.room(rank)
	}
	return max(room-c.total(ClassUse.staying, rank)+c.going, 0)
}

// beginCuts has the edges give way from a class on, unless they do from an earlier one.
func (c *Crowding) beginCuts(rank int) {
	for i := range c.Edges {
		if c.Edges[i].cut == nil {
			c.Edges[i].cut = &Cut{Rank: rank, Keep: most}
		}
	}
}

func (c *Crowding) answer() {
	kept, reach := c.keptFrom(), c.reach()
	excess := kept > 0 || c.total(used, c.Classes)+c.Frozen > c.Capacity
	back := c.pardons()
	for i := range c.Edges {
		e := &c.Edges[i]
		e.Relief, e.cut = &Relief{Excess: excess, Cut: e.cut, Kept: kept, Back: back[i]}, nil
		if e.Census.Waits {
			e.Relief.Reach = slices.Clone(reach)
			for rank := range reach {
				reach[rank] = max(reach[rank]-e.Census.class(rank).Stranded, 0)
			}
		}
	}
}

func (c *Crowding) sum() {
	c.sums, c.cushion, c.going = make([]ClassUse, c.Classes), 0, 0
	for _, e := range c.Edges {
		c.cushion += sane(e.Census.Standby)
		for rank := range c.sums {
			u, sum := e.Census.class(rank), &c.sums[rank]
			sum.Used, sum.Refused, sum.Stranded = sum.Used+u.Used, sum.Refused+u.Used-u.staying(), sum.Stranded+u.Stranded
		}
	}
}

func used(u ClassUse) unit.Kbps     { return u.Used }
func stranded(u ClassUse) unit.Kbps { return u.Stranded }

// total sums a figure over the classes before a rank.
func (c *Crowding) total(of func(ClassUse) unit.Kbps, before int) (sum unit.Kbps) {
	for _, u := range c.sums[:before] {
		sum += of(u)
	}
	return sum
}

// room is what the link has for reservations, once the stranded of the classes before a rank are on it.
func (c *Crowding) room(before int) unit.Kbps {
	return c.Capacity - c.Frozen - c.cushion - c.total(stranded, before)
}

// keptFrom is the rank after the first class whose stranded do not fit, or zero.
func (c *Crowding) keptFrom() int {
	for rank := 1; rank < c.Classes; rank++ {
		if c.total(stranded, rank) > 0 && c.total(used, c.Classes) > c.room(rank) {
			return rank
		}
	}
	return 0
}

func (c *Crowding) reach() []unit.Kbps {
	reach := make([]unit.Kbps, c.Classes-1)
	for rank := range reach {
		reach[rank] = max(c.room(rank)-c.total(ClassUse.staying, rank+1), 0)
	}
	return reach
}
