package wal

import (
	"bytes"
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

func TestASegmentThatMayHaveLostTheNewestFramesIsDamage(t *testing.T) {
	garble := func(b []byte) {
		for i := range b {
			b[i] ^= 0x55
		}
	}
	harms := map[string]func(f *inode){
		"zeroed":                    func(f *inode) { clear(f.cache) },
		"zeroed from its marker":    func(f *inode) { clear(f.cache[16:]) },
		"zeroed from its size":      func(f *inode) { clear(f.cache[24:]) },
		"first sector zeroed":       func(f *inode) { clear(f.cache[:sector]) },
		"first sector garbled":      func(f *inode) { garble(f.cache[:sector]) },
		"garbled beyond its header": func(f *inode) { garble(f.cache[segmentOverhead-1 : sector]) },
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

// See journal/bugs/a-damaged-spare-condemns-its-log.md.
func TestKnownIssueASpareThatLosesItsFirstSectorSetsItsWholeLogAside(t *testing.T) {
	r, spare := newestInItsOwnSegment(t, false)
	_, inUse := newestInItsOwnSegment(t, true)
	clear(spare.cache[:sector])
	if clear(inUse.cache[:sector]); !bytes.Equal(spare.cache, inUse.cache) {
		t.Fatal("the spare can be told from a segment that has lost a saved frame")
	}
	if c, err := r.load(); err != nil || !c.Damaged {
		t.Fatalf("it opens with %d frames and %v, so this is no longer a known issue", len(c.Frames), err)
	}
	t.Log("expected to fail: every saved frame is whole, and none is read")
}
