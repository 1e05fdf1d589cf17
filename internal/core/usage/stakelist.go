package usage

import (
	"iter"

	"headroom/internal/core/chunk"
	"headroom/internal/core/unit"
)

// listed is a Stake without pointers.
type listed struct {
	group uint64
	rate  unit.Kbps
	span  uint32
}

func (s Stake) listed() listed {
	if s.Span == nil {
		return listed{}
	}
	return listed{s.Group[0], s.Rate, s.Span.Number}
}

// stakeList is some stakes, as the number of the first plus one. The members of a group are next to each other.
type stakeList uint32

const noStakes stakeList = 0

// stakeLists keeps many lists in one array.
type stakeLists struct {
	items  chunk.Array[stakeItem]
	vacant stakeList
}

const listedMemory = 32

type stakeItem struct {
	listed
	rest stakeList
}

func (p *stakeLists) at(l stakeList) *stakeItem { return p.items.At(uint32(l) - 1) }

func (p *stakeLists) all(l stakeList) iter.Seq[listed] {
	return func(yield func(listed) bool) {
		for at := l; at != noStakes && yield(p.at(at).listed); {
			at = p.at(at).rest
		}
	}
}

// insert returns the list with one more stake.
func (p *stakeLists) insert(l stakeList, s listed) stakeList {
	added := p.vacant
	if added == noStakes {
		p.items.Extend(p.items.Len() + 1)
		added = stakeList(p.items.Len())
	} else {
		p.vacant = p.at(added).rest
	}
	place := &l
	for *place != noStakes && p.at(*place).group != s.group {
		place = &p.at(*place).rest
	}
	*p.at(added), *place = stakeItem{s, *place}, added
	return l
}

// remove returns the list without one of its stakes.
func (p *stakeLists) remove(l stakeList, s listed) stakeList {
	place := &l
	for p.at(*place).listed != s {
		place = &p.at(*place).rest
	}
	gone := *place
	*place = p.at(gone).rest
	p.at(gone).rest, p.vacant = p.vacant, gone
	return l
}
