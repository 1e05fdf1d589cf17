package message

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// Arena is memory for the messages of requests, which is used again. A nil Arena takes it from the heap.
//
// All that was read into an arena is overwritten after Free: the messages, their lists, and each id and owner.
// Other strings are names, which recur. They never change, and may be kept.
type Arena struct {
	slabs
	batches slab[v1.BatchRequest]
	texts   Texts
	names   [256]string // Each is the last name that had this hash.
	items   int         // So many messages and items of lists have been taken.
}

// mostItemsKept is enough for a full batch of usual requests.
const mostItemsKept = 16 << 10

var arenas = sync.Pool{New: func() any { return new(Arena) }}

// NewArena returns an empty arena, for one goroutine.
func NewArena() *Arena { return arenas.Get().(*Arena) }

// Free ends the use of an arena, which may be nil.
func (a *Arena) Free() {
	if a == nil || a.items > mostItemsKept {
		return
	}
	a.clearSlabs()
	a.batches.clear()
	a.texts.Clear()
	a.items = 0
	arenas.Put(a)
}

// NewBatch returns an empty message to read into.
func (a *Arena) NewBatch() *v1.BatchRequest {
	a.items++
	return a.batches.take()
}

func (a *Arena) name(text []byte) string {
	if a == nil || len(text) > call.MaxNameBytes {
		return string(text)
	}
	known := &a.names[uint8(xxh3.Hash(text))]
	if *known != string(text) {
		*known = string(text)
	}
	return *known
}

func (a *Arena) passing(text []byte) string {
	if a == nil {
		return string(text)
	}
	return keep(&a.texts, text)
}

// Texts holds copies of ids and owners, until it is cleared.
type Texts struct{ bytes []byte }

// Keep returns a copy, which is valid until Clear.
func (t *Texts) Keep(text string) string { return keep(t, text) }

// keep leaves to the heap a text that is past its limit, and can be of any length.
func keep[T string | []byte](t *Texts, text T) string {
	if len(text) == 0 || len(text) > max(call.MaxIDBytes, call.MaxOwnerBytes) {
		return string(text)
	}
	t.bytes = append(t.bytes, text...)
	return unsafe.String(&t.bytes[len(t.bytes)-len(text)], len(text)) //nolint:gosec // Its bytes stay as they are until Clear.
}

// Clear overwrites the copies at once, so that one which was kept for too long fails a test and is not just rarely wrong.
func (t *Texts) Clear() {
	clear(t.bytes)
	t.bytes = t.bytes[:0]
}

// slab hands out zero values of one type. When it grows, those that are in use stay where they are.
type slab[T any] []T

func (s *slab[T]) take() *T {
	n := len(*s)
	if n == cap(*s) {
		*s = make([]T, n, 2*n+1)
	}
	*s = (*s)[:n+1]
	return &(*s)[n]
}

// extend is append. A list that has been interrupted by another goes on in the heap.
func (s *slab[T]) extend(list []T, item T) []T {
	if len(list) > 0 && &list[len(list)-1] != &(*s)[len(*s)-1] {
		return append(list, item)
	}
	*s = append(*s, item)
	return slices.Clip((*s)[len(*s)-len(list)-1:])
}

func (s *slab[T]) clear() {
	if len(*s) > 0 {
		clear(*s)
		*s = (*s)[:0]
	}
}
