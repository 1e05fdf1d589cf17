package policy

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// This file is what an edge and a steward tell each other about a link that is over its capacity, or that more important
// reservations are stranded for. Classes are named by rank, with the most important at 0. See journal/giving-way.md.

// Census is an edge's use of a link by class. The edge gives one while it has a Relief, or waits for the link.
type Census struct {
	Classes []ClassUse `pb:"1"`
	Standby unit.Kbps  `pb:"2"` // It is to keep this cushion for the important classes. The name is a released one.
	Waits   bool       `pb:"3"` // The link holds up reservations that lesser classes could make room for.
}

// ClassUse is one class's part of a Census. What has not been refused, and is in none of its lots, is loose.
type ClassUse struct {
	Used     unit.Kbps `pb:"1"`
	Refused  unit.Kbps `pb:"2"` // This part of Used has been refused a renewal, and so is going to end.
	Grain    unit.Kbps `pb:"3"` // This is the mean of what one loose reservation or stream takes.
	Stranded unit.Kbps `pb:"4"` // This much waits to move onto the link, and could get its other links.
	Renews   bool      `pb:"5"` // Something loose has been renewed, so more renewals are likely to come.
	Lots     []Lot     `pb:"6" since:"6"`
	Joined   bool      `pb:"7" since:"7"` // New members ask for a stream that is loose.
	Least    unit.Kbps `pb:"8" since:"9"` // Nothing that has been refused takes less.
}

// Lot is an edge's reservations and streams of one class whose ends would each free the same amount.
type Lot struct {
	Size   unit.Kbps     `pb:"1" since:"6"`
	Stays  unit.Kbps     `pb:"2" since:"6"` // Those that have not been refused take this much together.
	Renews bool          `pb:"3" since:"6"`
	TTL    time.Duration `pb:"4" since:"6"` // None has been given a shorter one.
	Chosen unit.Kbps     `pb:"5" since:"7"` // An earlier leader has chosen this part of Stays to give way.
	Joined bool          `pb:"6" since:"7"` // New members ask for its streams.
}

// MostLots is how many lots of a class each of a link's edges may list, so that the steward has about as much work however many they are.
func MostLots(sharers int) int { return max(4096/max(sharers, 1), 1) }

func (u ClassUse) staying() unit.Kbps { return max(u.Used-u.Refused, 0) }

func (u ClassUse) loose() unit.Kbps {
	loose := u.staying()
	for _, lot := range u.Lots {
		loose = max(loose-sane(lot.Stays), 0)
	}
	return loose
}

func (u ClassUse) equal(o ClassUse) bool {
	return u.Used == o.Used && u.Refused == o.Refused && u.Least == o.Least && u.Grain == o.Grain && u.Stranded == o.Stranded && u.Renews == o.Renews && u.Joined == o.Joined && slices.Equal(u.Lots, o.Lots)
}

// Equal reports whether two censuses say the same. Either may be nil.
func (c *Census) Equal(o *Census) bool {
	return c == o || c != nil && o != nil && c.Standby == o.Standby && c.Waits == o.Waits && slices.EqualFunc(c.Classes, o.Classes, ClassUse.equal)
}

// Claim is how much room the edge wants for its stranded reservations. The census may be nil.
func (c *Census) Claim() (sum unit.Kbps) {
	if c == nil {
		return 0
	}
	for rank := range c.Classes {
		sum += c.class(rank).Stranded
	}
	return sum
}

func (c *Census) class(rank int) ClassUse {
	if rank >= len(c.Classes) {
		return ClassUse{}
	}
	u := c.Classes[rank]
	u.Used, u.Refused, u.Stranded = sane(u.Used), sane(u.Refused), sane(u.Stranded)
	return u
}

// Relief is what a steward asks of an edge on such a link. The zero Relief asks only for its Census.
type Relief struct {
	Excess bool        `pb:"1"`           // The room is still lacking, so whatever has been refused stays so.
	Cut    *Cut        `pb:"2"`           // It is nil if no more need be refused.
	Kept   int         `pb:"3"`           // If it is not zero, the classes from this rank on take no more of the link.
	Reach  []unit.Kbps `pb:"4"`           // For an edge that Waits: each class could get this much there, if all lesser ones gave way.
	Back   []unit.Kbps `pb:"5" since:"9"` // By rank, the refused may renew until so much of their class stays.
}

// Cut says which renewals an edge is to refuse. It names what may stay and not what must go,
// so a release counts toward it at once, and a repeat asks for nothing more.
type Cut struct {
	Rank int       `pb:"1"`           // No class before this one gives way, and nothing loose of a later one stays.
	Keep unit.Kbps `pb:"2"`           // So much of what is loose in this class stays.
	Lots []LotCut  `pb:"3" since:"6"` // The other lots stay whole.
	// By rank, so much stays of each class in all. A reservation leaves its lot by changing its rate.
	Totals []unit.Kbps `pb:"4" since:"7"`
}

// LotCut says how much of a Lot stays.
type LotCut struct {
	Rank int       `pb:"1" since:"6"`
	Size unit.Kbps `pb:"2" since:"6"`
	Keep unit.Kbps `pb:"3" since:"6"`
}

// Equal reports whether two reliefs ask for the same. Either may be nil.
func (r *Relief) Equal(o *Relief) bool {
	return r == o || r != nil && o != nil && r.Cut.equal(o.Cut) && r.Excess == o.Excess && r.Kept == o.Kept && slices.Equal(r.Reach, o.Reach) && slices.Equal(r.Back, o.Back)
}

func (c *Cut) equal(o *Cut) bool {
	return c == o || c != nil && o != nil && c.Rank == o.Rank && c.Keep == o.Keep && slices.Equal(c.Lots, o.Lots) && slices.Equal(c.Totals, o.Totals)
}

// looseSize stands in for the size of a lot, to mean what is in none.
const looseSize unit.Kbps = 0

// keep is how much may stay of a class's lot of some size.
func (c *Cut) keep(rank int, size unit.Kbps) unit.Kbps {
	switch {
	case c == nil, rank < c.Rank:
		return most
	case size == looseSize && rank == c.Rank:
		return c.Keep
	case size == looseSize:
		return 0
	}
	if i := slices.IndexFunc(c.Lots, func(l LotCut) bool { return l.Rank == rank && l.Size == size }); i >= 0 {
		return c.Lots[i].Keep
	}
	return most
}

// Takes is how much of a class's lot has yet to be refused. The cut may be nil.
func (c *Cut) Takes(rank int, l Lot) unit.Kbps { return max(l.Stays-c.keep(rank, l.Size), 0) }

// Refuses reports whether a renewal must give way, given what its end would free and the use of its class.
// A loose one that is far larger than what is lacking is passed over, if there is a smaller one.
func (c *Cut) Refuses(rank int, frees unit.Kbps, u ClassUse) bool {
	switch {
	case c == nil, rank >= len(c.Totals):
	case u.staying() <= c.Totals[rank]: // Others may have slipped into a lot that was chosen.
		return false
	case c.catches(rank, frees, u):
		return true
	}
	if i := slices.IndexFunc(u.Lots, func(l Lot) bool { return l.Size == frees }); i >= 0 {
		return c.Takes(rank, u.Lots[i]) > 0
	}
	over := u.loose() - c.keep(rank, looseSize)
	return frees > 0 && over > 0 && (frees <= over+2*u.Grain || frees >= u.loose())
}

// catches reports whether too much of a class would stay although all that the cut names went, and a renewal may be one that has slipped from it.
func (c *Cut) catches(rank int, frees unit.Kbps, u ClassUse) bool {
	slipped, largest := min(u.loose(), c.keep(rank, looseSize))-c.Totals[rank], unit.Kbps(0)
	for _, l := range u.Lots {
		slipped += l.Stays - c.Takes(rank, l)
	}
	for _, l := range c.Lots {
		if l.Rank == rank {
			largest = max(largest, l.Size)
		}
	}
	return frees > 0 && slipped > 0 && frees <= max(slipped, largest)
}

// FirstToGiveWay is the rank of the most important class that may give way, among so many. The first of several never does.
func FirstToGiveWay(classes int) int { return min(max(classes-1, 0), 1) }
