package wal

import (
	"testing"
	"time"

	"headroom/internal/core/disk"
)

func TestAStoppedCopyThatIsErasedSharesItsSpares(t *testing.T) {
	onDiskOf(t, 24<<20, func(t *testing.T, _ *memFS, u *user) {
		u.give(backupLog, 32<<20)
		u.Write(backupLog, disk.Frame{Base: true, Trim: true})
		time.Sleep(time.Minute)
		u.saved()
		if given, saved := u.give(disk.LogID{Kind: disk.Backup, N: 8}, 8<<20), u.saved(); saved != given {
			t.Errorf("another copy saved %d of %d frames", saved, given)
		}
	})
}
