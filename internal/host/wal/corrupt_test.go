package wal

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"headroom/internal/core/disk"
)

// corruptLog returns a disk with a log that has a flipped bit after its base.
func corruptLog(t *testing.T, log disk.LogID) *memFS {
	fs := newMemFS(1)
	u := openAs(t, fs, "logs")
	for _, f := range []disk.Frame{{Base: true, Trim: true, Reserve: 2 * minSegment}, text("harmed"), text("later")} {
		u.Write(log, f)
	}
	time.Sleep(time.Second)
	u.mustClose(t)
	for _, f := range fs.find("logs/" + nameOf(log)).entries {
		f.cache = bytes.ReplaceAll(f.cache, []byte("harmed"), []byte("iarmed"))
	}
	return fs
}

// keepsSoundPart reports whether a start is given the base of a log.
func keepsSoundPart(t *testing.T, fs *memFS, log disk.LogID) bool {
	u := openAs(t, fs, "logs")
	u.mustClose(t)
	return slices.ContainsFunc(slices.Concat(u.logs[log].Frames, u.logs[log].Salvaged), erases)
}

func TestAStartIsGivenTheSoundPartOfACorruptCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, log := range []disk.LogID{edgeLog, {Kind: disk.Backup, N: 1}} {
			if !keepsSoundPart(t, corruptLog(t, log), log) {
				t.Errorf("the sound part of %s is given up", nameOf(log))
			}
		}
	})
}

func TestAReadThatFindsACopyCorruptGivesItsSoundPart(t *testing.T) {
	r := threeSegments(t)
	r.fs.find(r.w.current().path).cache[r.w.current().end-1] ^= 1
	if c, _ := r.w.read(0); !sameFrames(c.Salvaged, r.given[:len(r.given)-1]) {
		t.Errorf("%d of %d frames are salvaged", len(c.Salvaged), len(r.given))
	}
}

func TestAFullDiskKeepsTheSoundPartOfACorruptLogUntilAWholeOneIsSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := corruptLog(t, edgeLog)
		fs.space = fs.root.bytes()
		run := func(frames ...disk.Frame) {
			u := openAs(t, fs, "logs")
			for _, f := range frames {
				u.Write(edgeLog, f)
				time.Sleep(time.Second)
			}
			u.mustClose(t)
		}
		if run(text("a start's note")); !keepsSoundPart(t, fs, edgeLog) {
			t.Fatal("the next start lacks the sound part")
		}
		run(disk.Frame{Base: true, Trim: true, Reserve: fs.space})
		if left := fs.find("logs/edge-0" + damagedSuffix).names(); len(left) > 0 {
			t.Errorf("%v still take room that the new log wants", left)
		}
	})
}
