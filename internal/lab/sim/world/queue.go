package world

import (
	"cmp"
	"slices"
	"time"
)

type eventKind uint8

const (
	callEvent eventKind = iota
	messageEvent
	wakeEvent
	syncEvent
)

// event is something due at a true time. The frequent kinds are not closures, so that
// they cost no allocation.
type event struct {
	kind    eventKind
	machine *Machine
	input
}

// queue orders events by time, and those of one time by when they were pushed. It is a
// four-way heap of small keys over a slab of events: container/heap would box every entry,
// and this loop is most of the engine's own cost.
type queue struct {
	heap   []key
	slab   []event
	free   []int32
	pushed uint64
}

type key struct {
	at   time.Duration
	seq  uint64
	slot int32
}

func (k key) before(o key) bool { return k.at < o.at || k.at == o.at && k.seq < o.seq }

func (q *queue) due(t time.Duration) bool { return len(q.heap) > 0 && q.heap[0].at <= t }

func (q *queue) push(at time.Duration, e event) {
	q.pushed++
	k := key{at: at, seq: q.pushed}
	if n := len(q.free); n > 0 {
		k.slot, q.free = q.free[n-1], q.free[:n-1]
		q.slab[k.slot] = e
	} else {
		k.slot = int32(len(q.slab))
		q.slab = append(q.slab, e)
	}
	i := len(q.heap)
	q.heap = append(q.heap, k)
	for i > 0 && k.before(q.heap[(i-1)/4]) {
		q.heap[i] = q.heap[(i-1)/4]
		i = (i - 1) / 4
	}
	q.heap[i] = k
}

func (q *queue) pop() (time.Duration, event) {
	top, n := q.heap[0], len(q.heap)-1
	last, h, i := q.heap[n], q.heap, 0
	for first := 1; first < n; first = 4*i + 1 {
		least := first
		for c := first + 1; c < min(first+4, n); c++ {
			if h[c].before(h[least]) {
				least = c
			}
		}
		if !h[least].before(last) {
			break
		}
		h[i], i = h[least], least
	}
	h[i] = last
	q.heap = h[:n]

	e := q.slab[top.slot]
	q.slab[top.slot] = event{}
	q.free = append(q.free, top.slot)
	return top.at, e
}

// hasten brings some events forward to a time, and keeps their order.
func (q *queue) hasten(to time.Duration, chosen func(*event) bool) {
	inOrder := func(a, b key) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.seq, b.seq)) }
	slices.SortFunc(q.heap, inOrder)
	for i := range q.heap {
		if k := &q.heap[i]; chosen(&q.slab[k.slot]) {
			q.pushed++
			k.at, k.seq = to, q.pushed
		}
	}
	slices.SortFunc(q.heap, inOrder) // A sorted list is a heap.
}
