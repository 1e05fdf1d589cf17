package wal

import (
	"bytes"
	"cmp"
	"slices"
)

// If the last write of a log is lost, what is left looks like a torn end. So a frame that asks for it is also written
// to a slot at the end of its segment, under the same sync. A power cut may ruin every block that is being written.
// Hence a slot repeats all of the log's last block, two slots take turns, and the header has a block to itself.
//
// A slot is:
//
//	 0  checksum of the rest
//	 4  offset in the segment of the bytes that it repeats u32
//	 8  their length u32
//	12  those bytes, inverted, so that no search for the marker takes them for pieces
const (
	blockSize    = 4 << 10
	slotOverhead = 12

	// The smallest slot holds a block and a seal, and the largest a slice of a compaction with the requests beside it.
	minSlot = 2 * blockSize
	maxSlot = 64 << 10

	// A slot takes one part in slotShare of a segment, unless that is smaller than mirroredSegment.
	slotShare       = 16
	mirroredSegment = 4 * minSegment
)

func blockStart(offset int) int { return offset / blockSize * blockSize }

func (s *segment) slotSize() int { return min(max(blockStart(s.size/slotShare), minSlot), maxSlot) }

func (s *segment) slotOffset(turn int) int { return s.size - (2-turn)*s.slotSize() }

// limit is where the part of the segment that is for pieces ends. It begins with the second block.
func (s *segment) limit(mirrored bool) int {
	if mirrored {
		return s.slotOffset(0)
	}
	return s.size
}

// mirror is the state of a segment's slots.
type mirror struct {
	turn int    // This slot may be overwritten, since the other has what was last synced.
	tail []byte // These bytes lie just before the segment's end, and begin a block.
}

// extend adds bytes to the tail, and reports whether a slot of the given size still holds it all. If not, only the last block is kept.
func (m *mirror) extend(b []byte, slotSize int) (fits bool) {
	m.tail = append(m.tail, b...)
	if fits = slotOverhead+len(m.tail) <= slotSize; !fits {
		m.shorten()
	}
	return fits
}

// shorten keeps the last block of the tail. It changes no byte, so an earlier copy of the mirror stays valid.
func (m *mirror) shorten() { m.tail = m.tail[blockStart(len(m.tail)):] }

// moveTo shortens the tail, and puts it at the start of a buffer with room for as long a one again. That ends all earlier copies.
func (m *mirror) moveTo(buffer []byte) {
	buffer = slices.Grow(buffer[:0], len(m.tail))
	m.shorten()
	m.tail = append(buffer, m.tail...)
}

// slot returns the write that puts the tail, and then a seal if one is given, into the slot whose turn it is.
func (s *segment) slot(buf []byte, seal *piece) span {
	b := append(append(buf[:0], make([]byte, slotOverhead)...), s.tail...)
	if seal != nil {
		b = seal.appendTo(b, s.marker)
	}
	invert(b[slotOverhead:])
	le.PutUint32(b[4:], uint32(s.end-len(s.tail)))
	le.PutUint32(b[8:], uint32(len(b)-slotOverhead))
	le.PutUint32(b, checksum(b[4:]))
	return span{b, s.slotOffset(s.turn)}
}

func invert(b []byte) {
	for i := range b {
		b[i] = ^b[i]
	}
}

// readSlot returns the bytes that a slot repeats, or none if it is not sound.
func (s *segment) readSlot(content []byte, turn int) span {
	b := content[s.slotOffset(turn):][:s.slotSize()]
	offset, length := int(le.Uint32(b[4:])), int(le.Uint32(b[8:]))
	if length > len(b)-slotOverhead || offset+length > s.slotOffset(0) || le.Uint32(b) != checksum(b[4:slotOverhead+length]) {
		return span{}
	}
	repeated := span{bytes.Clone(b[slotOverhead:][:length]), offset}
	invert(repeated.data)
	return repeated
}

// placed is a piece and the bytes that it takes.
type placed struct {
	piece
	from, to int
}

// compare orders the pieces of a log by when they were written.
func (p placed) compare(q placed) int {
	return cmp.Or(cmp.Compare(p.name.run, q.name.run), cmp.Compare(p.attempt, q.attempt), cmp.Compare(p.synced.seq, q.synced.seq), cmp.Compare(p.name.seq, q.name.seq))
}

// piecesUnder returns the sound pieces that would have a byte in a span, if that were written over a segment's content.
func piecesUnder(over span, content []byte, m marker) (pieces []placed) {
	from := max(over.offset-maxPiece, 0)
	near := bytes.Clone(content[from:min(over.end()+maxPiece, len(content))])
	copy(near[over.offset-from:], over.data)
	scanPieces(near, m, func(p piece, offset int) {
		if found := (placed{p, from + offset, from + offset + pieceOverhead + len(p.data)}); found.from < over.end() && found.to > over.offset {
			pieces = append(pieces, found)
		}
	})
	return pieces
}

// endOfFrames leaves out a last seal, since the next frame takes its place.
func endOfFrames(pieces []placed) (end int) {
	for _, p := range pieces {
		if p.name.seq != 0 {
			end = p.to
		}
	}
	return end
}

// restore puts the slots' pieces into a segment's content. It returns what must be written back, which leaves out a sound
// block that its slot has only a part of, and which slot is the older. A slot may be left from before the segment was
// used again, or from a write that failed, so a piece never replaces a later one.
func (s *segment) restore(content []byte) (restored []span, turn int) {
	var newest placed
	for _, slot := range s.newerSlotFirst(content) {
		repeated := s.readSlot(content, slot)
		present := piecesUnder(span{content[repeated.offset:repeated.end()], repeated.offset}, content, s.marker)
		pieces := piecesUnder(repeated, content, s.marker)
		whole := blockStart(endOfFrames(pieces))
		for _, p := range pieces {
			if slices.ContainsFunc(present, func(q placed) bool { return q.from < p.to && p.from < q.to && q.compare(p) > 0 }) {
				continue
			}
			part := repeated.cut(p.from, p.to)
			differs := !bytes.Equal(part.data, content[part.offset:part.end()])
			copy(content[part.offset:], part.data)
			switch {
			case p.name.seq == 0: // A seal is as good in its slot.
			case differs:
				restored = append(restored, part)
			case part.offset < whole: // An earlier start may have restored it to the page cache alone.
				restored = append(restored, part.cut(0, whole))
			}
			if p.compare(newest) > 0 {
				newest, turn = p, 1-slot
			}
		}
	}
	for _, part := range restored { // The second slot may have replaced a piece of the first.
		copy(part.data, content[part.offset:])
	}
	return restored, turn
}

// newerSlotFirst orders the slots. A piece whose last block is ruined is sound again only once the newer has been put back, and
// until then nothing would keep the older's seal from replacing its head.
func (s *segment) newerSlotFirst(content []byte) [2]int {
	var newest [2]placed
	for slot := range newest {
		for _, p := range piecesUnder(s.readSlot(content, slot), content, s.marker) {
			if p.compare(newest[slot]) > 0 {
				newest[slot] = p
			}
		}
	}
	if newest[1].compare(newest[0]) > 0 {
		return [2]int{1, 0}
	}
	return [2]int{0, 1}
}

// setMirrored makes the next frames be written twice, or once. All before them must be synced.
func (w *writer) setMirrored(mirrored bool) error {
	if len(w.live) > 0 {
		s := w.current()
		if !mirrored || s.end+pieceOverhead > s.limit(true) {
			s.mirrored = false
		} else if err := w.beginMirror(s); err != nil {
			s.mirrored = false
			return err
		}
	}
	w.mirrored = mirrored
	w.pool.setMirrored(mirrored)
	w.commit()
	return nil
}

// beginMirror gives a slot the last block of a segment that is in use. That block is synced first, so that
// no power cut can ruin both.
func (w *writer) beginMirror(s *segment) error {
	content, err := (&reader{fs: w.pool.fs}).segment(s)
	if err != nil {
		return err
	}
	if err := s.sync(); err != nil {
		return err
	}
	s.mirrored, s.tail = true, bytes.Clone(content[blockStart(s.end):s.end])
	if err := w.saveSeal(s); err != nil {
		return err
	}
	return s.file.Put(span{s.tail, blockStart(s.end)}) // It too may have been restored to the page cache alone.
}

// saveSeal syncs a slot that has the segment's last block, and says how far the log is synced.
func (w *writer) saveSeal(s *segment) error {
	if err := s.file.Save(w.sealOf(s), span{}); err != nil {
		return err
	}
	s.turn = 1 - s.turn
	return nil
}
