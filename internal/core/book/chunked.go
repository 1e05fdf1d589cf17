package book

import "reflect"

const (
	chunkSize = 1024

	// slabBytes is the most that is allocated at once. Clearing more could hold requests up.
	slabBytes = 256 << 10
)

// slab cuts pieces that are never freed out of large allocations, since a collection takes time for
// each allocation, whatever its size.
type slab[T any] struct {
	rest  []T
	given int // It counts the pieces so far.
}

func (s *slab[T]) take(size int) []T {
	if len(s.rest) < size {
		most := slabBytes / (size * int(reflect.TypeFor[T]().Size()))
		s.rest = make([]T, size*max(1, min(s.given/8, most)))
	}
	piece := s.rest[:size:size]
	s.rest = s.rest[size:]
	s.given++
	return piece
}

// chunked is an array that grows without moving its elements.
type chunked[T any] struct {
	chunks []*[chunkSize]T
	size   uint32
	slab   slab[T]
}

func (c *chunked[T]) at(i uint32) *T { return &c.chunks[i/chunkSize][i%chunkSize] }

// extend makes the array at least that long.
func (c *chunked[T]) extend(size uint32) {
	for uint32(len(c.chunks))*chunkSize < size {
		c.chunks = append(c.chunks, (*[chunkSize]T)(c.slab.take(chunkSize)))
	}
	c.size = max(c.size, size)
}
