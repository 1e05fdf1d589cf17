package wal

import "testing"

func TestSkimReturnsTheLastFrameAndChecksTheRest(t *testing.T) {
	r := threeSegments(t)
	r.give(3*maxPieceData, false, false)
	r.mustSave()
	w, c, err := openLog(r.fs, testLog, true, quiet)
	if err != nil || !sameFrames(c.Frames, r.given[len(r.given)-1:]) {
		t.Fatalf("skimmed %d frames, %v; want the last", len(c.Frames), err)
	}
	if c, err = w.read(0); err != nil || !sameFrames(c.Frames, r.given) {
		t.Fatalf("then read %d of %d frames, %v", len(c.Frames), len(r.given), err)
	}
	r.fs.find(w.live[0].path).cache[blockSize+100] ^= 1
	if _, c, err = openLog(r.fs, testLog, true, quiet); err != nil || !c.Damaged {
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
