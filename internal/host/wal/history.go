package wal

import (
	"cmp"
	"fmt"
	"slices"

	"headroom/internal/core/disk"
)

// found is where a piece lies, and what links it to the others. It holds no data: most of what a
// start reads is never needed, and memory that is touched for the first time is slow.
type found struct {
	segment *segment // Nil if there is no such piece.
	name    pieceName
	prevRun uint32
	attempt uint32
	offset  int32
	length  uint16
	flags   flags
}

// shelf holds consecutive pieces of one run.
type shelf [64]found

// history is every sound piece in a log's segments: those that count, and those left over from
// trimmed frames, torn ends and failed writes.
//
// Each piece names the one before it, and the last that its writer knew to be synced. The log is the
// longest chain that the newest run can show. It may break off after the last piece that anyone
// calls synced, which is a torn end. A gap at or before that piece is damage.
type history struct {
	shelves map[pieceName]*shelf // Each is under the name of its first piece.
	run     uint32               // This is the newest run.
	synced  pieceName            // That run called everything up to this piece synced.

	restored map[*segment][]span // These came from slots, and may be nowhere else on the disk.
}

func newHistory() *history {
	return &history{shelves: map[pieceName]*shelf{}, restored: map[*segment][]span{}}
}

// shelved returns which shelf a piece belongs on, and where.
func (n pieceName) shelved() (first pieceName, place uint64) {
	place = n.seq % uint64(len(shelf{}))
	return pieceName{n.run, n.seq - place}, place
}

func (h *history) add(s *segment, file []byte) {
	scanPieces(file, s.marker, func(p piece, offset int) {
		if p.name.run > h.run || p.name.run == h.run && p.synced.seq > h.synced.seq {
			h.run, h.synced = p.name.run, p.synced
		}
		if p.name.seq == 0 {
			return
		}
		first, place := p.name.shelved()
		on := h.shelves[first]
		if on == nil {
			on = new(shelf)
			h.shelves[first] = on
		}
		// A copy from an earlier attempt may exist in the page cache alone.
		if old := &on[place]; old.segment == nil || old.attempt < p.attempt {
			*old = found{s, p.name, p.prevRun, p.attempt, int32(offset), uint16(len(p.data)), p.flags}
		}
	})
}

// find returns nil if there is no such piece.
func (h *history) find(n pieceName) *found {
	first, place := n.shelved()
	if on := h.shelves[first]; on != nil && on[place].segment != nil {
		return &on[place]
	}
	return nil
}

// unproven reports whether a piece was written after the last known sync.
func (h *history) unproven(n pieceName) bool { return n.run == h.run && n.seq > h.synced.seq }

// mayBeUnsynced reports whether a piece may be in the page cache alone.
func (h *history) mayBeUnsynced(n pieceName, f flags) bool {
	return h.unproven(n) && f&flagJournaled == 0
}

// chain returns the pieces of the log's frames, oldest first.
func (h *history) chain() ([]*found, error) {
	if chain := h.latestChain(h.unproven); chain != nil {
		return chain, nil
	}
	return h.chainTo(h.synced)
}

// latestChain returns the latest chain with no gap that ends a frame in an eligible piece, or nil.
func (h *history) latestChain(eligible func(pieceName) bool) []*found {
	var ends []pieceName
	for _, on := range h.shelves {
		for i := range on {
			if p := &on[i]; p.segment != nil && eligible(p.name) && p.flags&flagMore == 0 {
				ends = append(ends, p.name)
			}
		}
	}
	slices.SortFunc(ends, func(a, b pieceName) int { return cmp.Or(cmp.Compare(b.run, a.run), cmp.Compare(b.seq, a.seq)) })
	var failed, gap pieceName
	for _, end := range ends {
		if end.run == failed.run && gap.seq != 0 && end.seq > gap.seq {
			continue
		}
		var chain []*found
		if chain, gap = h.walkBack(end); gap.seq == 0 {
			return chain
		}
		failed = end
	}
	return nil
}

// chainTo returns the chain that ends in a piece known to be synced.
func (h *history) chainTo(end pieceName) ([]*found, error) {
	chain, gap := h.walkBack(end)
	if gap.seq != 0 {
		return nil, fmt.Errorf("%w: piece %d is missing or corrupt, and %d were synced", errDamaged, gap.seq, end.seq)
	}
	return chain, nil
}

// walkBack goes from end to the last Base that a Trim completed, or else names the piece that it lacks.
func (h *history) walkBack(end pieceName) (chain []*found, gap pieceName) {
	trimmed := false
	for name := end; name.seq != 0; {
		p := h.find(name)
		if p == nil {
			return nil, name
		}
		chain = append(chain, p)
		trimmed = trimmed || p.flags&flagTrim != 0
		if trimmed && p.flags&flagBase != 0 {
			break
		}
		name = pieceName{p.prevRun, name.seq - 1}
	}
	slices.Reverse(chain)
	return chain, pieceName{}
}

// afterTrim drops the frames before the last Base that a Trim completed.
func afterTrim(frames []disk.Frame) []disk.Frame {
	start, base := 0, 0
	for i, f := range frames {
		if f.Base {
			base = i
		}
		if f.Trim {
			start = base
		}
	}
	return frames[start:]
}
