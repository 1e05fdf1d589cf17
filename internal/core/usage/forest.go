package usage

import (
	"math"

	"headroom/internal/core/chunk"
	"headroom/internal/core/unit"
)

// tree is a multiset of levels, as the number of its root plus one.
type tree uint32

const empty tree = 0

// forest keeps many treaps in one array. A sorted list would do for a channel with a few rates, but callers
// may give every member its own, and a library's trees would bring back a pointer for each group.
type forest struct {
	nodes  chunk.Array[node]
	vacant tree // Each vacant node has the next as its lower child.
	draws  uint64
}

const nodeMemory = 32

type node struct {
	level
	lower, higher tree
	members       int32
	priority      uint32
}

func (a level) below(b level) bool { return a.class < b.class || a.class == b.class && a.rate < b.rate }

func (f *forest) at(t tree) *node { return f.nodes.At(uint32(t) - 1) }

// add changes how many members have a level, and returns the new root.
func (f *forest) add(t tree, at level, members int32) tree {
	if t == empty {
		return f.plant(at, members)
	}
	n := f.at(t)
	switch {
	case at.below(n.level):
		lower := f.add(n.lower, at, members)
		n.lower = lower
		if lower != empty && f.at(lower).priority > n.priority {
			n.lower, f.at(lower).higher = f.at(lower).higher, t
			return lower
		}
	case n.below(at):
		higher := f.add(n.higher, at, members)
		n.higher = higher
		if higher != empty && f.at(higher).priority > n.priority {
			n.higher, f.at(higher).lower = f.at(higher).lower, t
			return higher
		}
	case n.members+members == 0:
		rest := f.join(n.lower, n.higher)
		n.lower, f.vacant = f.vacant, t
		return rest
	default:
		n.members += members
	}
	return t
}

func (f *forest) plant(at level, members int32) tree {
	t := f.vacant
	if t == empty {
		f.nodes.Extend(f.nodes.Len() + 1)
		t = tree(f.nodes.Len())
	} else {
		f.vacant = f.at(t).lower
	}
	f.draws = f.draws*6364136223846793005 + 1442695040888963407 // Knuth's generator: balance needs no better.
	*f.at(t) = node{level: at, members: members, priority: uint32(f.draws >> 32)}
	return t
}

// join makes one tree of two, of which the first lies wholly below the second.
func (f *forest) join(lower, higher tree) tree {
	switch {
	case lower == empty:
		return higher
	case higher == empty:
		return lower
	case f.at(lower).priority > f.at(higher).priority:
		f.at(lower).higher = f.join(f.at(lower).higher, higher)
		return lower
	}
	f.at(higher).lower = f.join(lower, f.at(higher).lower)
	return higher
}

// before returns the highest node below a level, or nil.
func (f *forest) before(t tree, bound level) (found *node) {
	for t != empty {
		if n := f.at(t); n.below(bound) {
			found, t = n, n.higher
		} else {
			t = n.lower
		}
	}
	return found
}

// top returns the highest rate of one class, or zero, as if one member at the absent level were not there.
func (f *forest) top(t tree, of class, absent level) unit.Kbps {
	n := f.before(t, level{class: of + 1})
	if n != nil && n.level == absent && n.members == 1 {
		n = f.before(t, absent)
	}
	if n == nil || n.class != of {
		return 0
	}
	return n.rate
}

// tops appends the highest rate of each class, as if one member at the absent level were not there.
func (f *forest) tops(list []level, t tree, absent level) []level {
	for n := f.before(t, level{class: math.MaxUint32}); n != nil; {
		if n.level == absent && n.members == 1 {
			n = f.before(t, absent)
		} else {
			list = append(list, n.level)
			n = f.before(t, level{class: n.class})
		}
	}
	return list
}
