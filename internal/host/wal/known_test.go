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
	for _, f := range []disk.Frame{{Base: true, Trim: true}, text("harmed"), text("later")} {
		u.Write(log, f)
	}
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

func TestKnownIssueACorruptCopyIsGivenUpWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for log, want := range map[disk.LogID]bool{edgeLog: true, {Kind: disk.Backup, N: 1}: false} {
			if got := keepsSoundPart(t, corruptLog(t, log), log); got != want {
				t.Errorf("the sound part of %s is kept: %t", nameOf(log), got)
			}
		}
	})
}

func TestKnownIssueAFullDiskDeletesTheSoundPartOfACorruptLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, full := range []bool{false, true} {
			fs := corruptLog(t, edgeLog)
			if full {
				fs.space = fs.root.bytes()
			}
			u := openAs(t, fs, "logs")
			u.Write(edgeLog, text("a start's note"))
			time.Sleep(time.Second)
			if u.mustClose(t); keepsSoundPart(t, fs, edgeLog) == full {
				t.Errorf("the disk was full (%t), and the next start has the sound part (%[1]t)", full)
			}
		}
	})
}
