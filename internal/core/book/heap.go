package book

import (
	"headroom/internal/core/chunk"
	"headroom/internal/core/unit"
)

// fanOut halves the depth of a binary heap, and so its cache misses.
const fanOut = 4

type dueItem struct {
	when unit.Time
	item uint32
}

// dueHeap orders small numbers by a time. Unlike with container/heap, nothing is boxed.
type dueHeap struct {
	nodes chunk.Array[dueItem]
	place chunk.Array[uint32] // It says where each item is in nodes.
	size  uint32
}

func (h *dueHeap) first() dueItem { return *h.nodes.At(0) }

func (h *dueHeap) add(item uint32, when unit.Time) {
	h.size++
	h.nodes.Extend(h.size)
	h.place.Extend(item + 1)
	h.settle(h.size-1, dueItem{when, item})
}

func (h *dueHeap) move(item uint32, when unit.Time) {
	h.settle(*h.place.At(item), dueItem{when, item})
}

func (h *dueHeap) remove(item uint32) {
	h.size--
	if i := *h.place.At(item); i < h.size {
		h.settle(i, *h.nodes.At(h.size))
	}
}

// reset gives every item the same time.
func (h *dueHeap) reset(when unit.Time) {
	for i := range h.size {
		h.nodes.At(i).when = when
	}
}

// settle fills the hole at i, and puts d where it belongs.
func (h *dueHeap) settle(i uint32, d dueItem) {
	for i > 0 {
		parent := (i - 1) / fanOut
		above := *h.nodes.At(parent)
		if above.when <= d.when {
			break
		}
		h.put(i, above)
		i = parent
	}
	for {
		least, below := i, d
		for c := i*fanOut + 1; c <= i*fanOut+fanOut && c < h.size; c++ {
			if n := h.nodes.At(c); n.when < below.when {
				least, below = c, *n
			}
		}
		h.put(i, below)
		if least == i {
			return
		}
		i = least
	}
}

func (h *dueHeap) put(i uint32, d dueItem) {
	*h.nodes.At(i) = d
	*h.place.At(d.item) = i
}
