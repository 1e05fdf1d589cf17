package server

import (
	"sync"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// This file reuses the messages of gRPC batches. They would be most of a busy edge's garbage, and collecting
// that on its one core is what limits its rate: see journal/stream-garbage.md.
//
// Two rules make that safe. A request's messages are given back only after Submit, since a call.Request
// shares their lists. A batch is given back only after its response has been encoded.

var (
	requestLists = sync.Pool{New: func() any { return new([]call.Request) }}
	batches      = sync.Pool{New: func() any { return new(batch) }}
	shownPool    = sync.Pool{New: func() any { return new(shownBlock) }}
)

// mostResultsKept keeps a small batch that waits from holding the list of a large one.
const mostResultsKept = 64

// decodeBatch reads a batch into messages from the pools.
func decodeBatch(text []byte) (*v1.BatchRequest, error) {
	m := v1.BatchRequestFromVTPool()
	return m, decode(text, m)
}

// addOwned is add for a message that its caller will not use again.
func (g *batchGroup) addOwned(m *v1.BatchRequest, done func(*batch)) *batch {
	b := g.add(m, done)
	// A pool would keep the lists of a message that is past a limit, and those can be megabytes long.
	if !b.refusedAny {
		g.owned = append(g.owned, m)
	}
	return b
}

// recycleRequests follows Submit.
func (g *batchGroup) recycleRequests() {
	for _, m := range g.owned {
		m.ReturnToVTPool()
	}
	recycleList(g.requests)
	g.requests, g.owned = nil, nil
}

func recycleList(requests *[]call.Request) {
	clear(*requests)
	*requests = (*requests)[:0]
	requestLists.Put(requests)
}

// shownBlock saves most visits to the pool, and keeps a response together in memory.
type shownBlock struct {
	items [8]shown
	used  int
	next  *shownBlock
}

func (b *batch) takeShown() *shown {
	if b.shown == nil || b.shown.used == len(b.shown.items) {
		block := shownPool.Get().(*shownBlock)
		b.shown, block.next, block.used = block, b.shown, 0
	}
	b.shown.used++
	return &b.shown.items[b.shown.used-1]
}

// recycle ends the use of a batch and its response.
func (b *batch) recycle() {
	for b.shown != nil {
		s := b.shown
		b.shown, s.next = s.next, nil
		shownPool.Put(s)
	}
	if results := b.response.Results; cap(results) <= mostResultsKept {
		clear(results)
		*b = batch{response: v1.BatchResponse{Results: results[:0]}}
		batches.Put(b)
	}
}
