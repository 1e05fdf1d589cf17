package wal

import (
	"testing"

	"headroom/internal/core/disk"
)

func TestWindowsAddUpToALogThatGrowsMeanwhile(t *testing.T) {
	for seed := range uint64(100) {
		r := newRig(t, seed)
		for range 20 {
			r.giveAny()
			if r.rand.IntN(3) == 0 {
				r.mustSave()
			}
		}
		for from := 0; from < len(afterTrim(r.given)); {
			window := disk.Window{From: from, Bytes: 1 + r.rand.IntN(30_000)}
			c, err := r.w.readWindow(len(r.w.unsaved), window)
			most := window.Of(afterTrim(r.given))
			if n := len(c.Frames); err != nil || n == 0 || n > len(most) || !sameFrames(c.Frames, most[:n]) {
				t.Fatalf("seed %d: %+v gave %d frames, %v; want the first of %d", seed, window, n, err, len(most))
			}
			from += len(c.Frames)
			switch r.rand.IntN(4) {
			case 0:
				r.giveAny()
			case 1:
				r.mustSave()
			}
		}
		if c, err := r.w.read(len(r.w.unsaved)); err != nil || !sameFrames(c.Frames, afterTrim(r.given)) {
			t.Fatalf("seed %d: a whole read then gave %d frames, %v", seed, len(c.Frames), err)
		}
	}
}

func (w *writer) read(unsaved int) (disk.Contents, error) {
	return w.readWindow(unsaved, disk.Everything)
}
