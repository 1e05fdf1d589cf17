package policy

import (
	"slices"

	"headroom/internal/core/unit"
)

// This file shares a link among the edges that have broken. Their restored reservations need room beside the fences, but only
// as they ask to renew. Classes are named by rank, with the most important at 0. See journal/room-after-a-break.md.

// Restored is an edge's use of a link that a break has left without quota.
type Restored struct {
	Covered   unit.Kbps   `pb:"1" since:"8"` // The rest of its use is this much.
	Unrenewed []unit.Kbps `pb:"2" since:"8"` // By rank, that class and those before it have so much.
	Asked     []unit.Kbps `pb:"3" since:"8"` // By rank, so much has lately asked to renew.
	Least     unit.Kbps   `pb:"4" since:"8"` // Less would serve none of those.
	UpTo      []unit.Kbps `pb:"5" since:"8"` // The edge goes by this, as in Returner.
}

// Equal reports whether two say the same. Either may be nil.
func (r *Restored) Equal(o *Restored) bool {
	return r == o || r != nil && o != nil && r.Covered == o.Covered && r.Least == o.Least &&
		slices.Equal(r.Unrenewed, o.Unrenewed) && slices.Equal(r.Asked, o.Asked) && slices.Equal(r.UpTo, o.UpTo)
}

// InTurn is the unrenewed use that need not leave the room to more important classes. The receiver may be nil.
func (r *Restored) InTurn() (amount unit.Kbps) {
	if r == nil {
		return 0
	}
	for rank := range r.Unrenewed {
		amount += min(r.OfClass(rank), r.headroom(r.UpTo, rank))
	}
	return amount
}

// Want is the slack to fetch for the asks that it is the edge's turn to serve. The receiver may be nil.
func (r *Restored) Want() (amount unit.Kbps) {
	if r == nil {
		return 0
	}
	for rank, asked := range r.Asked {
		amount += min(asked, r.headroom(r.UpTo, rank))
	}
	if amount < r.Least {
		return 0
	}
	return amount
}

// level is the use that a class's turn bounds: all that is covered, and all that more important classes may yet cover.
func (r *Restored) level(rank int) unit.Kbps { return sane(r.Covered) + at(r.Unrenewed, rank-1, 0) }

// headroom is how much a class may cover by some turns.
func (r *Restored) headroom(turns []unit.Kbps, rank int) unit.Kbps {
	return max(at(turns, rank, most)-r.level(rank), 0)
}

// OfClass is how much one class has unrenewed.
func (r *Restored) OfClass(rank int) unit.Kbps {
	return max(at(r.Unrenewed, rank, 0)-at(r.Unrenewed, rank-1, 0), 0)
}

// at reads a list that has come in a message.
func at(byRank []unit.Kbps, rank int, otherwise unit.Kbps) unit.Kbps {
	if rank < 0 || rank >= len(byRank) {
		return otherwise
	}
	return sane(byRank[rank])
}

// Returner is what a steward knows of an edge that has restored use on a link.
type Returner struct {
	*Restored // It is nil for any other edge.

	// Turns says, by rank, how far that class may raise the edge's level. It is nil if no class need wait for another.
	Turns   []unit.Kbps
	Changed bool        // The last Deal has changed that, and the edge must be told.
	highest []unit.Kbps // The edge may still be going by this.
}

// Hear takes the edge's latest word, which may be nil.
func (r *Returner) Hear(is *Restored) {
	switch {
	case is == nil:
		*r = Returner{}
	case r.Restored == nil, slices.Equal(is.UpTo, r.Turns):
		r.Restored, r.Turns, r.highest = is, is.UpTo, is.UpTo
	default:
		r.Restored = is
	}
}

// Precedence is the edges of one link that have restored use, and those that may be about to.
type Precedence struct {
	Returners []*Returner
	unheard   []unit.Kbps // By rank, the latter may bring so much back of that class and those before it.
}

// NewPrecedence is for a plan with so many classes.
func NewPrecedence(classes int) *Precedence { return &Precedence{unheard: make([]unit.Kbps, classes)} }

// Unheard notes an edge that may have broken too. All that it holds may be in use by the first class, except what it
// last said that later ones use. That word is by rank, as in Restored.Unrenewed, and may be nil.
func (p *Precedence) Unheard(holds unit.Kbps, used []unit.Kbps) {
	for rank := range p.unheard {
		all := at(used, len(used)-1, 0)
		p.unheard[rank] += max(holds-max(all-at(used, rank, all), 0), 0)
	}
}

// before is the room that the classes before a rank may yet need.
func (p *Precedence) before(rank int) unit.Kbps {
	sum := at(p.unheard, rank-1, 0)
	for _, r := range p.Returners {
		sum += at(r.Unrenewed, rank-1, 0)
	}
	return sum
}

// Withheld is how much of the free capacity no new reservation is to have, so that the restored ones of all but the last class
// find some when they ask. It is never more than the part of a link that may lie idle in any case. What no unheard edge may need can be lent.
func (p *Precedence) Withheld(free, capacity unit.Kbps) (kept, lendable unit.Kbps) {
	last := len(p.unheard) - 1
	if fitsWhole(p.before(last+1), free, capacity) {
		return 0, 0
	}
	kept = min(p.before(last), free, kbps(promised*float64(capacity)))
	for _, r := range p.Returners {
		for rank := range last {
			if turn := min(at(r.Asked, rank, 0), r.headroom(r.Turns, rank)); r.Least <= free {
				kept -= turn
			}
		}
	}
	return max(kept, 0), max(kept-at(p.unheard, last-1, 0), 0)
}

// Deal sets the Turns, so that each class leaves the free capacity that more important ones may yet need.
// The edges' usual requests move the free capacity by up to the margin.
func (p *Precedence) Deal(free, margin unit.Kbps) {
	classes := len(p.unheard)
	next := make([]unit.Kbps, classes*len(p.Returners)) // By edge, and then by rank.
	for rank := range classes {
		ahead := p.before(rank)
		withOwn := p.before(rank+1) - p.unheard[rank] + at(p.unheard, rank-1, 0) // No class waits for its own on an edge that is unheard.
		if ahead > 0 && withOwn+margin > free {
			p.dealClass(rank, max(free-ahead, 0), margin, func(edge int, level unit.Kbps) { next[edge*classes+rank] = level })
			continue
		}
		for edge := range p.Returners {
			next[edge*classes+rank] = most
		}
	}
	for edge, r := range p.Returners {
		turns := next[edge*classes:][:classes:classes]
		if slices.Min(turns) == most {
			turns = nil
		}
		if r.Changed = !slices.Equal(turns, r.Turns); r.Changed {
			highest := make([]unit.Kbps, classes)
			for rank := range highest {
				highest[rank] = max(at(r.highest, rank, most), at(turns, rank, most))
			}
			r.Turns, r.highest = slices.Clone(turns), highest
		}
	}
}

// dealClass shares out a class's room: first to the asks, then to what else is unrenewed, and then half of the rest in equal parts.
// That rest has at least the margin unless all fits, so that a turn seldom has to change. What one edge is to give up goes to another only once the first has said that it has.
func (p *Precedence) dealClass(rank int, room, margin unit.Kbps, set func(edge int, level unit.Kbps)) {
	asked, left := make([]unit.Kbps, len(p.Returners)), room
	var unasked, claimed unit.Kbps
	for edge, r := range p.Returners {
		if amount := at(r.Asked, rank, 0); min(r.Least, amount) <= left {
			asked[edge] = min(amount, left)
		}
		left -= asked[edge]
		unasked += max(r.OfClass(rank)-asked[edge], 0)
		claimed += min(r.headroom(r.highest, rank), room)
	}
	ahead := unasked
	if unasked > left {
		ahead = max(left-2*margin, 0) // Half of the rest is dealt too.
	}
	for edge, r := range p.Returners {
		more := partOf(ahead, max(r.OfClass(rank)-asked[edge], 0), unasked)
		asked[edge], left = asked[edge]+more, left-more
	}
	part := left / unit.Kbps(len(p.Returners))
	for edge, r := range p.Returners {
		has, own, due := r.headroom(r.Turns, rank), min(r.headroom(r.highest, rank), room), asked[edge]+part/2
		unclaimed := max(room-(claimed-own), 0)
		switch {
		case has > asked[edge]+part && at(r.Turns, rank, most) == most:
			has = min(due, unclaimed)
		case has > asked[edge]+part:
			has = due
		case has < max(asked[edge], due/2) && unclaimed > has:
			has = min(due, unclaimed)
		default:
			set(edge, at(r.Turns, rank, most))
			continue
		}
		claimed += max(has-own, 0)
		set(edge, r.level(rank)+has)
	}
}

// loanable is the free capacity that edges may hold for restored reservations that have not asked, so that those renew at their
// first try. It is slack like any other, and is recalled as the link fills.
func (a *Allocator) loanable() unit.Kbps {
	return min(max(a.link.free-a.needs-a.Margin(), 0)+a.link.lendable, a.unrenewed)
}

// MayLend says how much of what the Books call fenced is only kept for the restored use of important classes, and so may be lent for it.
func (a *Allocator) MayLend(amount unit.Kbps) { a.link.lendable = amount }

// Margin is the free capacity that is never lent, since the link's edges need it as slack for their usual requests.
func (a *Allocator) Margin() unit.Kbps {
	if a.link.sharers == 1 {
		return 0
	}
	return min(kbps(fullEnds*float64(a.link.capacity)), leftToOthers*a.comfort)
}

// partOf divides an amount in proportion.
func partOf(amount, part, whole unit.Kbps) unit.Kbps {
	return kbps(float64(part) * (float64(amount) / float64(max(whole, 1))))
}

// fitsWhole reports whether restored use could all renew, and leave the edges as much slack as they have at the promised fill.
func fitsWhole(unrenewed, free, capacity unit.Kbps) bool {
	return unrenewed+kbps(fullEnds*float64(capacity)) <= free
}

// underratesRoom reports whether the edge would keep far more of its new reservations out than its restored ones call for.
func (s *edgeState) underratesRoom(now Advice) bool {
	return s.unrenewed > 0 && now.TooLarge-s.unrenewed > max(s.told.TooLarge-s.unrenewed, 0)*5/4+kbps(s.demand.mean)
}

// loanTo is an edge's part of that.
func (a *Allocator) loanTo(s *edgeState) unit.Kbps {
	if s.unrenewed == 0 {
		return 0
	}
	return partOf(a.loanable(), s.unrenewed, a.unrenewed)
}

// lend raises an edge's band by its loan.
func (a *Allocator) lend(s *edgeState, advice *Advice) {
	if loan := a.loanTo(s); loan > 0 {
		raised := min(advice.Keep+loan, max(a.link.free+a.link.lendable-s.need, advice.Keep))
		advice.Low, advice.High = min(advice.Low+loan, raised), advice.High+raised-advice.Keep
		advice.Keep = raised
	}
}

// Free is the capacity that is neither fenced nor in use, by the edges' last words.
func (a *Allocator) Free(b Books) unit.Kbps { return max(b.Capacity-b.Fenced-a.taken, 0) }
