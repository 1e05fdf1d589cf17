package wal

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"headroom/internal/core/disk"
)

// found is a piece and where it lies.
type found struct {
	piece
	segment *segment
	offset  int
}

// history is every sound piece in a log's segments: those that count, and those left over from
// trimmed frames, torn ends and failed writes.
//
// Each piece names the one before it, and the last that its writer knew to be synced. The log is the
// longest chain that the newest run can show. It may break off after the last piece that anyone
// calls synced, which is a torn end. A gap at or before that piece is damage.
type history struct {
	pieces map[pieceName]*found
	run    uint32    // the newest
	synced pieceName // the furthest claim made in that run
}

func newHistory() *history { return &history{pieces: map[pieceName]*found{}} }

func (h *history) add(s *segment, file []byte) {
	scanPieces(file, s.marker, func(p piece, offset int) {
		if p.name.run > h.run || p.name.run == h.run && p.synced.seq > h.synced.seq {
			h.run, h.synced = p.name.run, p.synced
		}
		// A copy from an earlier attempt may exist in the page cache alone.
		if old := h.pieces[p.name]; p.name.seq != 0 && (old == nil || old.attempt < p.attempt) {
			h.pieces[p.name] = &found{p, s, offset}
		}
	})
}

// unproven reports whether a piece was written after the last known sync.
func (h *history) unproven(n pieceName) bool { return n.run == h.run && n.seq > h.synced.seq }

// chain returns the pieces of the log's frames, oldest first.
func (h *history) chain() ([]*found, error) {
	var ends []pieceName
	for name, p := range h.pieces {
		if h.unproven(name) && p.flags&flagMore == 0 {
			ends = append(ends, name)
		}
	}
	slices.SortFunc(ends, func(a, b pieceName) int { return cmp.Compare(b.seq, a.seq) })
	var gap pieceName
	for _, end := range ends {
		if gap.seq != 0 && end.seq > gap.seq {
			continue
		}
		var chain []*found
		if chain, gap = h.walkBack(end); gap.seq == 0 {
			return chain, nil
		}
	}
	return h.chainTo(h.synced)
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
		p := h.pieces[name]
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

func framesOf(chain []*found) []disk.Frame {
	var frames []disk.Frame
	var parts [][]byte
	for i, p := range chain {
		parts = append(parts, p.data)
		if p.flags&flagMore == 0 {
			first := chain[i+1-len(parts)]
			frames = append(frames, disk.Frame{
				Base: first.flags&flagBase != 0,
				Trim: p.flags&flagTrim != 0,
				Data: bytes.Join(parts, nil), // a copy, so that no frame pins a whole segment
			})
			parts = parts[:0]
		}
	}
	return frames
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
