package book

import (
	"encoding/binary"

	"headroom/internal/core/call"
)

const (
	idStep      = 8 // ids are padded to a multiple of this
	idsPerChunk = 512
)

// idRef is an id's number among those of its padded length.
type idRef uint32

// idStore keeps the text of live ids. Cells of one length are reused for that length, so it never
// needs compacting.
type idStore [call.MaxIDBytes/idStep + 1]idShelf

type idShelf struct {
	chunks [][]byte
	slab   slab[byte]
	size   idRef
	vacant idRef // the first vacant cell's number plus one; each holds the next one's
}

// shelf returns where ids of that length go, and the width of a cell there.
func (s *idStore) shelf(length int) (*idShelf, int) {
	steps := max(1, (length+idStep-1)/idStep)
	return &s[steps], steps * idStep
}

func (h *idShelf) cell(r idRef, width int) []byte {
	return h.chunks[r/idsPerChunk][int(r%idsPerChunk)*width:]
}

func (s *idStore) add(length int) idRef {
	h, width := s.shelf(length)
	r := h.size
	if h.vacant == 0 {
		if r%idsPerChunk == 0 {
			h.chunks = append(h.chunks, h.slab.take(idsPerChunk*width))
		}
		h.size++
	} else {
		r = h.vacant - 1
		h.vacant = idRef(binary.LittleEndian.Uint32(h.cell(r, width)))
	}
	return r
}

func (s *idStore) get(r idRef, length uint8) []byte {
	h, width := s.shelf(int(length))
	return h.cell(r, width)[:length]
}

func (s *idStore) remove(r idRef, length uint8) {
	h, width := s.shelf(int(length))
	binary.LittleEndian.PutUint32(h.cell(r, width), uint32(h.vacant))
	h.vacant = r + 1
}
