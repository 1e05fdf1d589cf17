package wal

import (
	"errors"
	"slices"
	"syscall"
	"testing"
)

// threeSegments returns a log in three segments or more, killed when it was idle.
func threeSegments(t *testing.T) *rig {
	r := newRig(t, 1)
	for len(r.w.live) < 3 {
		r.give(9000, false, false)
		r.give(100, false, false)
		r.mustSave()
	}
	return r
}

func (r *rig) expectDamage() {
	r.given, r.saved, r.lost = nil, 0, true
	r.mustOpen()
}

func TestCorruptionIsNeverTheEnd(t *testing.T) {
	for i, s := range threeSegments(t).w.live {
		places := []int{s.end - 1}
		for at := 0; at < s.end; at += 1 + min(at/128, 1)*997 {
			places = append(places, at, min(blockSize+at, s.end-1))
		}
		for _, at := range places {
			r := threeSegments(t)
			r.fs.find(r.w.live[i].path).cache[at] ^= 4
			if at < blockSize {
				r.mustOpen() // Every frame is whole, and must be read.
			} else {
				r.expectDamage()
			}
		}
	}
}

func TestMissingOrShortSegmentIsDamage(t *testing.T) {
	harms := map[string]func(r *rig, path string){
		"deleted": func(r *rig, path string) { delete(r.fs.find(testLog).entries, path[len(testLog)+1:]) },
		"emptied": func(r *rig, path string) { r.fs.find(path).cache = nil },
		"cut":     func(r *rig, path string) { r.fs.find(path).cache = r.fs.find(path).cache[:4096] },
		"zeroed":  func(r *rig, path string) { clear(r.fs.find(path).cache[segmentOverhead:]) },
	}
	for name, harm := range harms {
		for i := range 3 {
			r := threeSegments(t)
			r.story = name + " " + r.w.live[i].path
			harm(r, r.w.live[i].path)
			r.expectDamage()
		}
	}
}

func TestALogThatFailsToReadIsKept(t *testing.T) {
	r := threeSegments(t)
	r.fs.fault = func(_ int, name string) error { return map[string]error{"read": syscall.EIO}[name] }
	if c, err := r.load(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Damaged = %v, %v", c.Damaged, err)
	}
	r.mustOpen()
}

func TestCorruptionInTrimmedFramesIsHarmless(t *testing.T) {
	r := threeSegments(t)
	old := slices.Clone(r.w.live)
	r.give(100, true, true)
	r.mustSave()
	for _, s := range old {
		r.fs.find(s.path).cache[blockSize+100] ^= 1
	}
	r.mustOpen()
}

func TestVerdictLastsUntilAFrameIsSaved(t *testing.T) {
	for life, done := 0, false; !done; life++ {
		r := threeSegments(t)
		f := r.fs.find(r.w.live[1].path)
		f.cache[blockSize+100] ^= 1
		f.disk[blockSize+100] ^= 1
		r.given, r.saved, r.lost = nil, 0, true
		r.fs.space = r.fs.root.bytes() - 1
		r.fs.fault = faultAt(r.fs.ops+1, 0, life)
		if r.open() == nil {
			r.give(100, false, false)
			done = r.settle()
		}
		r.restartEveryWay()
	}
}

func TestADamagedLogsFilesMakeRoomOnceAQuotaIsUsedUp(t *testing.T) {
	r := threeSegments(t)
	r.fs.find(r.w.live[1].path).cache[blockSize+100] ^= 1
	r.fs.quota = r.fs.root.bytes()
	r.expectDamage()
	r.give(100, false, false)
	r.mustSave()
}

func TestNewerFormatIsAnErrorAndIsLeftAlone(t *testing.T) {
	r := threeSegments(t)
	clear(r.fs.find(r.w.live[0].path).cache[:segmentOverhead])
	copy(r.fs.find(r.w.live[2].path).cache, segmentHeader(formatVersion+1, marker{}, 0))
	if _, err := r.load(); !errors.Is(err, ErrFormat) || r.fs.find(testLog+damagedSuffix) != nil {
		t.Fatalf("open: %v; the folders are %v", err, r.fs.find("logs").names())
	}
}

func TestReadBackFindsCorruption(t *testing.T) {
	r := threeSegments(t)
	r.fs.find(r.w.current().path).cache[r.w.current().end-1] ^= 1
	if c, err := r.w.read(0); !c.Damaged || len(c.Frames) > 0 || !errors.Is(err, errDamaged) {
		t.Fatalf("read gave %d frames, Damaged = %v, %v", len(c.Frames), c.Damaged, err)
	}
}

// FuzzOverwrite changes bytes of a real log. Only if it wipes out the seal may frames go unmissed.
func FuzzOverwrite(f *testing.F) {
	f.Add(uint16(blockSize+8), []byte("x"))
	f.Add(uint16(9), []byte{0, 0, 1})
	f.Add(uint16(blockSize+368), make([]byte, 900))
	f.Fuzz(func(t *testing.T, at uint16, patch []byte) {
		r := newRig(t, 1)
		for i := range 8 {
			r.give(10*i, i == 2, i == 3)
			r.mustSave()
		}
		s := r.w.current()
		copy(r.fs.find(s.path).cache[at:], patch)
		if c, err := r.load(); errors.Is(err, ErrFormat) || c.Damaged && len(c.Frames) == 0 {
			return
		}
		if int(at)+len(patch) > s.end && int(at) < s.end {
			r.saved = 0
		}
		r.restartEveryWay()
	})
}

// FuzzPieces gets past the checksums: it builds sound pieces that say anything at all.
func FuzzPieces(f *testing.F) {
	f.Add([]byte{1, 1, 0, 0, 0, 0, 1, 2, 1, 1, 1, 3, 2, 3, 1, 1, 2, 4})
	f.Fuzz(func(t *testing.T, spec []byte) {
		r := newRig(t, 1)
		r.give(1, false, false)
		r.mustSave()
		s := r.w.current()
		var pieces []byte
		for b := range slices.Chunk(spec[:min(len(spec), 600)/6*6], 6) {
			p := piece{
				name: pieceName{uint32(b[0] % 4), uint64(b[1] % 16)}, prevRun: uint32(b[2] % 4),
				synced: pieceName{uint32(b[3] % 4), uint64(b[4] % 16)}, flags: flags(b[5] % 8), attempt: uint32(b[5] / 64), data: b,
			}
			pieces = p.appendTo(pieces, s.marker)
		}
		copy(r.fs.find(s.path).cache[blockSize:], pieces)
		first, err := r.load()
		if err != nil {
			t.Fatal(err)
		}
		if second, err := r.load(); err != nil || second.Damaged != first.Damaged || !sameFrames(first.Frames, second.Frames) {
			t.Fatalf("opened as %v, then as %v, %v", first, second, err)
		}
	})
}
