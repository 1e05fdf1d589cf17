package wal

import (
	"bytes"
	"testing"
	"testing/synctest"

	"headroom/internal/core/disk"
)

func TestTheSoundPartOfADamagedLogIsGivenUntilAWholeOneReplacesIt(t *testing.T) {
	base := disk.Frame{Base: true, Trim: true, Data: []byte("base")}
	for name, harm := range map[string]func(f *inode, at int){
		"flipped": func(f *inode, at int) { f.cache[at] ^= 1 },
		"cut":     func(f *inode, at int) { f.cache = f.cache[:at] },
	} {
		synctest.Test(t, func(t *testing.T) {
			fs := newMemFS(1)
			start := func(want []disk.Frame, writes ...disk.Frame) {
				u := openAs(t, fs, "logs")
				if got := u.logs[edgeLog].Salvaged; !sameFrames(got, want) {
					t.Errorf("%s: %d frames are salvaged, and not %d", name, len(got), len(want))
				}
				for _, f := range writes {
					u.Write(edgeLog, f)
				}
				u.mustClose(t)
			}
			start(nil, base, text("sound"), text("harmed"), text("later"))
			for _, f := range fs.find("logs/edge-0").entries {
				if at := bytes.Index(f.cache, []byte("harmed")); at >= 0 {
					harm(f, at)
				}
			}
			sound := []disk.Frame{base, text("sound")}
			start(sound, text("a start's note"))
			start(sound, base)
			start(nil)
		})
	}
}
