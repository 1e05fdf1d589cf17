package policy

import (
	"cmp"
	"slices"

	"headroom/internal/core/unit"
)

// This file decides whose renewals give way on a link that is over its capacity, or that more important
// reservations are stranded for. Classes are named by rank, with the most important at 0. See journal/giving-way.md.

// Census is an edge's use of a link by class. The edge gives one while it has a Relief, or waits for the link.
type Census struct {
	Classes []ClassUse `pb:"1"`
	Standby unit.Kbps  `pb:"2"` // It is to keep this much ready for the important classes.
	Waits   bool       `pb:"3"` // The link holds up reservations that lesser classes could make room for.
}

// ClassUse is one class's part of a Census.
type ClassUse struct {
	Used     unit.Kbps `pb:"1"`
	Refused  unit.Kbps `pb:"2"` // This part of Used has been refused a renewal, and so is going to end.
	Grain    unit.Kbps `pb:"3"` // This is the mean of what one reservation or stream takes.
	Stranded unit.Kbps `pb:"4"` // This much waits to move onto the link, and could get its other links.
	Renews   bool      `pb:"5"` // Some of Used has been renewed, so more renewals are likely to come.
}

func (u ClassUse) staying() unit.Kbps { return max(u.Used-u.Refused, 0) }

// Equal reports whether two censuses say the same. Either may be nil.
func (c *Census) Equal(o *Census) bool {
	return c == o || c != nil && o != nil && c.Standby == o.Standby && c.Waits == o.Waits && slices.Equal(c.Classes, o.Classes)
}

func (c *Census) class(rank int) ClassUse {
	if rank >= len(c.Classes) {
		return ClassUse{}
	}
	u := c.Classes[rank]
	return ClassUse{sane(u.Used), sane(u.Refused), max(sane(u.Grain), 1), sane(u.Stranded), u.Renews}
}

// Relief is what a steward asks of an edge on such a link. The zero Relief asks only for its Census.
type Relief struct {
	Excess bool        `pb:"1"` // The room is still lacking, so whatever has been refused stays so.
	Cut    *Cut        `pb:"2"` // It is nil if no more need be refused.
	Kept   int         `pb:"3"` // If it is not zero, the classes from this rank on take no more of the link.
	Reach  []unit.Kbps `pb:"4"` // For an edge that Waits: each class could get this much there, if all lesser ones gave way.
}

// Cut has an edge renew no class after one, and only so much of that one. It names what may stay and not what must go,
// so a release counts toward it at once, and a repeat asks for nothing more.
type Cut struct {
	Rank int       `pb:"1"`
	Keep unit.Kbps `pb:"2"`
}

// Equal reports whether two reliefs ask for the same. Either may be nil.
func (r *Relief) Equal(o *Relief) bool {
	if r == nil || o == nil {
		return r == o
	}
	sameCut := r.Cut == o.Cut || r.Cut != nil && o.Cut != nil && *r.Cut == *o.Cut
	return sameCut && r.Excess == o.Excess && r.Kept == o.Kept && slices.Equal(r.Reach, o.Reach)
}

// Refuses reports whether a renewal must give way, given what its end would free and the use of its class.
// One that is far larger than what is lacking is passed over, since a smaller one will do.
func (c *Cut) Refuses(rank int, frees unit.Kbps, u ClassUse) bool {
	switch {
	case c == nil, frees <= 0, rank < c.Rank:
		return false
	case rank > c.Rank:
		return true
	}
	over := u.staying() - c.Keep
	return over > 0 && frees <= over+2*u.Grain
}

// FirstToGiveWay is the rank of the most important class that may give way, among so many. The first of several never does.
func FirstToGiveWay(classes int) int { return min(max(classes-1, 0), 1) }

// Holding is an edge that has given its Census.
type Holding struct {
	Census *Census
	Relief *Relief // Relieve goes on from this one, and replaces it.

	use  ClassUse  // This is of the class that gives way in part.
	goes unit.Kbps // So much of that has yet to be refused.
}

// Crowding is a link whose edges may have to give way.
type Crowding struct {
	Classes  int // There is at least one.
	Capacity unit.Kbps
	// Frozen is what fences and silent edges hold, and what is leaving. It ends by itself, so nobody gives way for its
	// sake on a lowered link. But it is no room for the stranded.
	Frozen unit.Kbps
	Edges  []Holding // They are in the order of their ids, so all stewards offer their room to the same ones first.

	sums    []ClassUse
	standby unit.Kbps
}

// Relieve gives each edge its next Relief.
func (c *Crowding) Relieve() {
	c.sum()
	common := Relief{Kept: c.keptFrom()}
	common.Excess = common.Kept > 0 || c.total(used, c.Classes) > c.Capacity
	rank, amount := c.margin()
	c.shareOut(rank, amount)
	reach := c.reach()
	for i := range c.Edges {
		e, r := &c.Edges[i], common
		if amount > 0 {
			r.Cut = &Cut{Rank: rank, Keep: most}
		}
		if e.goes > 0 {
			r.Cut.Keep = e.use.staying() - e.goes
		}
		if e.Census.Waits {
			r.Reach = slices.Clone(reach)
			for rank := range reach {
				reach[rank] = max(reach[rank]-e.Census.class(rank).Stranded, 0)
			}
		}
		e.Relief = &r
	}
}

func (c *Crowding) sum() {
	c.sums, c.standby = make([]ClassUse, c.Classes), 0
	for _, e := range c.Edges {
		c.standby += sane(e.Census.Standby)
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
	return c.Capacity - c.Frozen - c.standby - c.total(stranded, before)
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

// margin finds the class of which some amount has yet to be refused, beside all of the later ones.
func (c *Crowding) margin() (rank int, amount unit.Kbps) {
	for r := c.Classes - 1; r >= FirstToGiveWay(c.Classes); r-- {
		room := c.Capacity
		if c.total(stranded, r) > 0 {
			room = c.room(r)
		}
		if over := min(c.total(ClassUse.staying, r+1)-room, c.sums[r].staying()); over > 0 {
			rank, amount = r, over
		}
	}
	return rank, amount
}

func (c *Crowding) reach() []unit.Kbps {
	reach := make([]unit.Kbps, c.Classes-1)
	for rank := range reach {
		reach[rank] = max(c.room(rank)-c.total(ClassUse.staying, rank+1), 0)
	}
	return reach
}

// shareOut says how much of a class each edge has yet to refuse. It changes the last shares as little as it can:
// an edge meets each reservation only once in a while, so a share that moved about could miss them all.
func (c *Crowding) shareOut(rank int, amount unit.Kbps) {
	var renewing, others []*Holding
	for i := range c.Edges {
		e := &c.Edges[i]
		e.use, e.goes = e.Census.class(rank), 0
		if e.Relief != nil && e.Relief.Cut != nil && e.Relief.Cut.Rank == rank {
			e.goes = max(e.use.staying()-e.Relief.Cut.Keep, 0)
		}
		if e.use.Renews {
			renewing = append(renewing, e)
		} else {
			others = append(others, e)
		}
	}
	adjust(others, adjust(renewing, amount))
}

// adjust brings some edges' shares to an amount, and returns how much of that they cannot give. It deals in whole
// reservations, or each edge would round its own share up to one.
func adjust(edges []*Holding, amount unit.Kbps) (rest unit.Kbps) {
	var goes, stays unit.Kbps
	for _, e := range edges {
		goes, stays = goes+e.goes, stays+e.use.staying()-e.goes
	}
	if amount >= goes {
		raise(edges, min(amount-goes, stays), stays)
	} else {
		lower(edges, goes-amount)
	}
	return max(amount-goes-stays, 0)
}

// raise adds an amount to the shares, in proportion to what would stay of each edge's use. That is so much in all.
// It rounds down for as long as edges with smaller reservations can give the rest.
func raise(edges []*Holding, more, all unit.Kbps) {
	slices.SortStableFunc(edges, func(a, b *Holding) int { return cmp.Compare(b.use.Grain, a.use.Grain) })
	for _, e := range edges {
		stays := e.use.staying() - e.goes
		if more > 0 && stays > 0 {
			share := unit.Kbps(float64(more)*(float64(stays)/float64(all))/float64(e.use.Grain)) * e.use.Grain
			if more-share > all-stays {
				share += e.use.Grain
			}
			share = min(share, stays, more)
			e.goes, more = e.goes+share, more-share
		}
		all -= stays
	}
}

// lower takes an amount from the shares.
func lower(edges []*Holding, less unit.Kbps) {
	for _, e := range edges {
		share := min(e.goes, less)
		e.goes, less = e.goes-share, less-share
	}
}
