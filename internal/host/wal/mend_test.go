package wal

import (
	"maps"
	"slices"
	"testing"
)

// everyKindOfSegment has segments in use, spares that hold trimmed frames, and spares that never held any.
func everyKindOfSegment(t *testing.T) *rig {
	r := threeSegments(t)
	r.give(100, true, true)
	for range 10 {
		r.give(9000, false, false)
		r.mustSave()
	}
	return r
}

func TestADamagedHeaderByteLosesNothing(t *testing.T) {
	w := everyKindOfSegment(t).w
	for _, s := range slices.Concat(w.live, w.pool.spares) {
		for at := range segmentOverhead {
			r := everyKindOfSegment(t)
			f := r.fs.find(s.path)
			f.cache[at] ^= byte(1 + at*7)
			f.disk[at] = f.cache[at]
			r.mustOpen()
			r.useEverySpare()
			r.restartEveryWay()
		}
	}
}

// newestInItsOwnSegment returns a log whose last segment holds one short frame, unless that was never written.
// A power cut has taken the seal before it, so no other file knows of that frame.
func newestInItsOwnSegment(t *testing.T, written bool) (r *rig, last *inode) {
	r = newRig(t, 1)
	for len(r.w.live) == 0 || r.w.current().room() >= 100+pieceOverhead {
		r.give(100, false, false)
		r.mustSave()
	}
	full, last := r.fs.find(r.w.current().path), r.fs.find(r.w.pool.spares[0].path)
	if written {
		r.give(100, false, false)
		r.mustSave()
	}
	full.cache = slices.Clone(full.disk)
	return r, last
}

func TestTheNewestFramesAreReadBehindADamagedHeader(t *testing.T) {
	spans := [][2]int{{0, 16}, {0, 28}, {16, 24}}
	for at := range segmentOverhead {
		spans = append(spans, [2]int{at, at + 1})
	}
	for _, span := range spans {
		r, last := newestInItsOwnSegment(t, true)
		for at := span[0]; at < span[1]; at++ {
			last.cache[at] ^= 0x55
		}
		r.mustOpen()
	}
}

func garble(b []byte) {
	for i := range b {
		b[i] ^= 0x55
	}
}

func TestASegmentThatMayHaveLostTheNewestFramesIsDamage(t *testing.T) {
	harms := map[string]func(f *inode){
		"zeroed":                    func(f *inode) { clear(f.cache) },
		"zeroed from its marker":    func(f *inode) { clear(f.cache[16:]) },
		"zeroed from its size":      func(f *inode) { clear(f.cache[24:]) },
		"zeroed into its pieces":    func(f *inode) { clear(f.cache[:blockSize+sector]) },
		"garbled into its pieces":   func(f *inode) { garble(f.cache[:blockSize+sector]) },
		"garbled beyond its header": func(f *inode) { garble(f.cache[segmentOverhead-1 : blockSize+sector]) },
		"headless and cut":          func(f *inode) { clear(f.cache[:sector]); f.cache = f.cache[:2*blockSize] },
		"garbled and cut":           func(f *inode) { garble(f.cache[:1]); f.cache = f.cache[:segmentOverhead+8] },
		"cut within its header":     func(f *inode) { f.cache = f.cache[:20] },
	}
	for _, name := range slices.Sorted(maps.Keys(harms)) {
		r, last := newestInItsOwnSegment(t, true)
		r.story = name
		harms[name](last)
		r.expectDamage()
	}
}

func TestASegmentThatLosesItsFirstBlockLosesNothing(t *testing.T) {
	for _, harm := range []func([]byte){func(b []byte) { clear(b[:sector]) }, func(b []byte) { clear(b[:blockSize]) }, func(b []byte) { garble(b[:blockSize]) }} {
		for _, written := range []bool{false, true} {
			r, last := newestInItsOwnSegment(t, written)
			harm(last.cache)
			r.mustOpen()
		}
		w := everyKindOfSegment(t).w
		for _, s := range slices.Concat(w.live, w.pool.spares) {
			r := everyKindOfSegment(t)
			harm(r.fs.find(s.path).cache)
			harm(r.fs.find(s.path).disk)
			r.mustOpen()
			r.useEverySpare()
			r.restartEveryWay()
		}
	}
}
