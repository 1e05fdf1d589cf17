package book

const chunkSize = 1024

// chunked is an array that grows without moving its elements.
type chunked[T any] struct {
	chunks []*[chunkSize]T
	size   uint32
}

func (c *chunked[T]) at(i uint32) *T { return &c.chunks[i/chunkSize][i%chunkSize] }

// extend makes the array at least that long.
func (c *chunked[T]) extend(size uint32) {
	for uint32(len(c.chunks))*chunkSize < size {
		c.chunks = append(c.chunks, new([chunkSize]T))
	}
	c.size = max(c.size, size)
}
