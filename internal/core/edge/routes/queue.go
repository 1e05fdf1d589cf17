package routes

import (
	"math/bits"

	"headroom/internal/core/book"
	"headroom/internal/core/chunk"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// Every move takes its reservations in one order, the oldest first. Those that were admitted together, as the two directions
// of a call are, belong to different moves, and so have the same turn in each.

// keyQueue is a move's reservations in that order. It is in short pieces, so that a million keys need no large allocation.
type keyQueue struct {
	behind, ahead [][]book.Key // The present pass has put the first back, and has yet to look at the second.
	found         *oldestFirst // No pass has looked at these, which come last.
	len           int
	taken         [settlePiece]book.Key
}

// add takes a reservation that a scan has found.
func (q *keyQueue) add(k book.Key, began unit.Time) {
	if q.found == nil {
		q.found = &oldestFirst{}
	}
	q.found.push(senior{began, k})
	q.len++
}

// push puts a key back for the next pass.
func (q *keyQueue) push(k book.Key) {
	const longest = 1024
	if n := len(q.behind); n == 0 || len(q.behind[n-1]) >= longest {
		q.behind = append(q.behind, make([]book.Key, 0, min(q.len+1, longest)))
	}
	last := &q.behind[len(q.behind)-1]
	*last = append(*last, k)
	q.len++
}

// rewind goes back to the oldest.
func (q *keyQueue) rewind() { q.behind, q.ahead = nil, append(q.behind, q.ahead...) }

// pop takes at least one key, if the pass has any left. The keys are valid until the next call.
func (q *keyQueue) pop(pacer *work.Pacer, most int) (keys []book.Key) {
	if len(q.ahead) == 0 {
		for keys = q.taken[:0]; len(keys) < most && q.found.len > 0; {
			pacer.Spend(work.Cost(bits.Len32(q.found.len)/4) * work.Glance)
			keys = append(keys, q.found.pop())
		}
		if q.found.len == 0 {
			q.found = nil
		}
	} else {
		keys = q.ahead[0][:min(most, len(q.ahead[0]))]
		if q.ahead[0] = q.ahead[0][len(keys):]; len(q.ahead[0]) == 0 {
			q.ahead[0], q.ahead = nil, q.ahead[1:]
		}
	}
	q.len -= len(keys)
	return keys
}

type senior struct {
	began unit.Time
	key   book.Key
}

// oldestFirst is a binary heap. A sort could not be done in slices, and container/heap would allocate for each key.
type oldestFirst struct {
	first []senior // A move of a few reservations takes no whole chunk.
	rest  chunk.Array[senior]
	len   uint32
}

func (h *oldestFirst) at(i uint32) *senior {
	if i < chunk.Size {
		return &h.first[i]
	}
	return h.rest.At(i - chunk.Size)
}

func (h *oldestFirst) push(s senior) {
	i := h.len
	if h.len++; i < chunk.Size {
		h.first = append(h.first[:i], s)
	} else {
		h.rest.Extend(h.len - chunk.Size)
	}
	for ; i > 0 && s.began < h.at((i-1)/2).began; i = (i - 1) / 2 {
		*h.at(i) = *h.at((i - 1) / 2)
	}
	*h.at(i) = s
}

func (h *oldestFirst) pop() book.Key {
	h.len--
	oldest, last, i := h.at(0).key, *h.at(h.len), uint32(0)
	for child := uint32(1); child < h.len; i, child = child, 2*child+1 {
		if child+1 < h.len && h.at(child+1).began < h.at(child).began {
			child++
		}
		if h.at(child).began >= last.began {
			break
		}
		*h.at(i) = *h.at(child)
	}
	*h.at(i) = last
	return oldest
}
