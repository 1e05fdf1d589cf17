package server

import (
	"math/bits"
	"sync"

	"headroom/api"
	"headroom/internal/core/call"
)

// A call makes no garbage, since collecting that on a busy edge's one core is what sets its p99: see journal/request-path.md.
// What is used again has these owners.
//
//   - A request's messages lie in a message.Arena, which is freed after Submit, since a call.Request shares their lists.
//   - Its id and owner move to the texts of its batch or single, since its answer shares those. That is recycled once
//     the response has been encoded and Submit has returned, in either order.
//   - A piece or a gathering is recycled at its last answer.
//   - The room for a page is the node's until it answers, and then the response's.

// pool holds values that are ready for use.
type pool[T any] struct{ idle sync.Pool }

func (p *pool[T]) get() *T {
	if v, ok := p.idle.Get().(*T); ok {
		return v
	}
	return new(T)
}

func (p *pool[T]) put(v *T) { p.idle.Put(v) }

var (
	// Batches are kept by the length in bits of their size, so that a small one that waits does not hold the memory of a large one.
	batches         [batchSizes]pool[batch]
	groups          pool[batchGroup]
	pieces          pool[piece]
	shownBlocks     pool[shownBlock]
	singles         pool[single]
	gatherings      pool[gathering]
	submissions     pool[submission]
	awaiteds        pool[awaited]
	rooms           pool[call.Room]
	pageMessageSets pool[pageMessages]
	replies         pool[reply]
)

const (
	batchSizes = 11

	_ uint = 1<<(batchSizes-1) - 1 - api.MaxBatch
)

func batchesOf(operations int) *pool[batch] { return &batches[bits.Len(uint(operations))] }

// emptied returns a list to be filled again, which keeps nothing alive.
func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}

func freeRoom(r *call.Room) {
	r.Clear()
	rooms.put(r)
}

// keepTexts has a request's id and owner last as long as the call.
func (p *pendingCall) keepTexts(r *call.Request) {
	r.ID, r.Owner = p.texts.Keep(r.ID), p.texts.Keep(r.Owner)
}

// letGo is called once by whoever submits a call, and once by whoever sends its response. It reports whether the call may be recycled.
func (p *pendingCall) letGo() (last bool) { return p.halfFree.Swap(true) }

// shownBlock saves most visits to the pool, and keeps a response together in memory.
type shownBlock struct {
	items [8]shown
	used  int
	next  *shownBlock
}

func (b *batch) takeShown() *shown {
	if b.shown == nil || b.shown.used == len(b.shown.items) {
		block := shownBlocks.get()
		b.shown, block.next, block.used = block, b.shown, 0
	}
	b.shown.used++
	return &b.shown.items[b.shown.used-1]
}

// release is letGo for a batch.
func (b *batch) release() {
	if last := b.letGo(); !last {
		return
	}
	for b.shown != nil {
		s := b.shown
		b.shown, s.next = s.next, nil
		shownBlocks.put(s)
	}
	b.texts.Clear()
	b.room.Clear()
	results, texts := b.response.Results, b.texts
	*b = batch{waiting: b.waiting, parts: emptied(b.parts), room: b.room}
	b.response.Results, b.texts = emptied(results), texts
	batchesOf(len(results)).put(b)
}

// release is letGo for a single.
func (s *single) release() {
	if last := s.letGo(); last {
		s.recycle()
	}
}

func (s *single) recycle() {
	s.texts.Clear()
	texts := s.texts
	*s = single{}
	s.texts = texts
	singles.put(s)
}
