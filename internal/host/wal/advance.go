package wal

import (
	"slices"

	"headroom/internal/core/disk"
)

// A copy frees nothing before a trim, so it can stop just short of one. If that trim is already among the frames that wait,
// the copy gets an advance from the room that is kept for quiet logs, and the trim gives it back.

// advance is what a copy needs to reach a trim, and what it must then give back.
type advance struct {
	toTrim int        // Segments of so many bytes hold the waiting frames up to a trim that frees as many. It is zero if there is none.
	before int        // The pool owned so many bytes before the advance. It is zero while it has none.
	repaid []*segment // These are to be deleted. They are no spares, or the frames behind the trim would take them.
}

// roomToTrim is the writer's figure for advance.toTrim.
func (w *writer) roomToTrim() int {
	waiting := w.unsaved[w.written:]
	waiting = waiting[:1+slices.IndexFunc(waiting, func(f disk.Frame) bool { return f.Trim })]
	bytes, base := 0, w.base
	for _, f := range waiting {
		if bytes += len(f.Data) + piecesFor(len(f.Data))*pieceOverhead; f.Base {
			base = w.tip.seq
		}
	}
	room, freed := bytes+bytes/8+minSegment, 0 // The ends of segments go unused.
	for _, s := range w.live {
		if s.last < base {
			freed += s.size
		}
	}
	if bytes == 0 || freed < room {
		return 0
	}
	return room
}

func (p *pool) expectTrim(room int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if room > 0 && p.advance.toTrim == 0 {
		p.wake.raise()
	}
	p.advance.toTrim = room
}

// takesAdvance reports whether so many free bytes take the copy to its trim. Less would be taken from the others for good.
func (p *pool) takesAdvance(free int) bool {
	a := &p.advance
	if a.toTrim == 0 || !p.waits() || free < max(a.toTrim-sizeOf(p.spares), minSegment) {
		return false
	}
	if a.before == 0 {
		a.before = p.owned()
	}
	return true
}

// repay sets aside the spares by which the pool has grown since an advance.
func (p *pool) repay() {
	a := &p.advance
	for a.before > 0 && p.owned() > a.before && len(p.spares) > 0 {
		last := len(p.spares) - 1
		a.repaid, p.spares = append(a.repaid, p.spares[last]), p.spares[:last]
	}
	a.before = 0
}
