package wal

import (
	"bytes"
	"testing"

	"headroom/internal/core/backup"
	"headroom/internal/core/disk"
)

func TestALongLogIsLeftOnTheDiskButForItsEnd(t *testing.T) {
	const size = 70_000
	r := newRig(t, 1)
	r.twice = func() bool { return r.serial%2 == 0 }
	for i := range 2 * backup.TailBytes / size {
		r.give(size, i == 0 || i == 9, i == 3)
		r.mustSave()
	}
	w, c, err := openLog(r.fs, testLog, lastBytes, quiet)
	if held := len(c.Frames) * size; err != nil || held < backup.TailBytes-size || held > backup.TailBytes+2*size {
		t.Fatalf("%d bytes are in memory, %v", held, err)
	}
	for range 2 {
		var all []disk.Frame
		err := c.Each(func(f disk.Frame) error {
			f.Data = bytes.Clone(f.Data)
			all = append(all, f)
			return nil
		})
		if err != nil || !sameFrames(all, r.given) {
			t.Fatalf("read %d of %d frames, %v", len(all), len(r.given), err)
		}
	}
	r.fs.find(w.live[0].path).cache[blockSize+100] ^= 1
	if c.Each(func(disk.Frame) error { return nil }) == nil {
		t.Error("a frame that went bad after the check was read all the same")
	}
}

func TestSkimReturnsTheLastFrameAndChecksTheRest(t *testing.T) {
	r := threeSegments(t)
	r.give(3*maxPieceData, false, false)
	r.mustSave()
	w, c, err := openLog(r.fs, testLog, lastFrame, quiet)
	if err != nil || !sameFrames(c.Frames, r.given[len(r.given)-1:]) {
		t.Fatalf("skimmed %d frames, %v; want the last", len(c.Frames), err)
	}
	if c, err = w.read(0); err != nil || !sameFrames(c.Frames, r.given) {
		t.Fatalf("then read %d of %d frames, %v", len(c.Frames), len(r.given), err)
	}
	r.fs.find(w.live[0].path).cache[blockSize+100] ^= 1
	if _, c, err = openLog(r.fs, testLog, lastFrame, quiet); err != nil || !c.Damaged {
		t.Fatalf("with its first frame corrupt, Damaged = %v, %v", c.Damaged, err)
	}
}

func TestOpenSyncsOnlyTheEnd(t *testing.T) {
	r, syncs := threeSegments(t), 0
	r.fs.fault = func(_ int, name string) error {
		if name == "sync" {
			syncs++
		}
		return nil
	}
	if err := r.open(); err != nil || syncs != 1 {
		t.Fatalf("%d syncs, %v; want one", syncs, err)
	}
}

func TestFramesThatWereReadDoNotOverlap(t *testing.T) {
	r := threeSegments(t)
	c, err := r.load()
	for _, f := range c.Frames {
		_ = append(f.Data, "past its end"...)
	}
	if err != nil || !sameFrames(c.Frames, r.given) {
		t.Fatalf("appending to one frame changed another, or: %v", err)
	}
}
