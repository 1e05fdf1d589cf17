// Package chunk holds large tables in small pieces, so that growing one never copies or clears much.
package chunk

import "reflect"

const (
	// Size is how many elements of an Array lie side by side.
	Size = 1024

	// slabBytes is the most that is allocated at once. Clearing more could hold requests up.
	slabBytes = 256 << 10
)

// Slab cuts pieces that are never freed out of large allocations, since a collection takes time for
// each allocation, whatever its size.
type Slab[T any] struct {
	rest  []T
	given int // It counts the pieces so far.
}

// Take returns a new piece.
func (s *Slab[T]) Take(size int) []T {
	if len(s.rest) < size {
		most := slabBytes / (size * int(reflect.TypeFor[T]().Size()))
		s.rest = make([]T, size*max(1, min(s.given/8, most)))
	}
	piece := s.rest[:size:size]
	s.rest = s.rest[size:]
	s.given++
	return piece
}

// Array grows without moving its elements.
type Array[T any] struct {
	chunks []*[Size]T
	size   uint32
	slab   Slab[T]
}

// Len is the number of elements.
func (a *Array[T]) Len() uint32 { return a.size }

// At returns an element.
func (a *Array[T]) At(i uint32) *T { return &a.chunks[i/Size][i%Size] }

// Around returns the chunk that holds an element.
func (a *Array[T]) Around(i uint32) *[Size]T { return a.chunks[i/Size] }

// Extend makes the array at least that long.
func (a *Array[T]) Extend(size uint32) {
	for uint32(len(a.chunks))*Size < size {
		a.chunks = append(a.chunks, (*[Size]T)(a.slab.Take(Size)))
	}
	a.size = max(a.size, size)
}
