package wal

import (
	"testing"
	"time"

	"headroom/internal/core/disk"
)

// compactFullCopy fills a copy to the end of its allowance, beside two quiet logs, and gives it a compaction of so many bytes.
// More frames than could ever fit may follow the trim at once. It reports whether the compaction is saved.
func (u *user) compactFullCopy(bytes, behind int) bool {
	log := twoCopies[0]
	for !u.Space(log).Starved {
		u.give(log, minSegment)
	}
	u.saved()
	u.Write(log, disk.Frame{Base: true})
	given := u.give(log, bytes)
	u.Write(log, disk.Frame{Trim: true})
	u.give(log, behind)
	return u.saved() >= given+2
}

func besideQuietLogs(t *testing.T, test func(*testing.T, *memFS, *user)) {
	onDiskOf(t, sharedRoom, func(t *testing.T, fs *memFS, u *user) {
		u.Write(edgeLog, disk.Frame{Base: true})
		u.keep(twoCopies)
		test(t, fs, u)
	})
}

func TestAFullCopyReachesAWaitingTrimAndGivesTheRoomBack(t *testing.T) {
	for _, behind := range []int{0, sharedRoom * 2 / 3} {
		besideQuietLogs(t, func(t *testing.T, fs *memFS, u *user) {
			allowance := u.Space(twoCopies[0]).Allowance
			if !u.compactFullCopy(sharedRoom/6, behind) {
				t.Fatal("the copy has stopped short of its trim")
			}
			if owns := u.owns(twoCopies[0]); owns > allowance {
				t.Errorf("the copy owns %d bytes, and is allowed %d", owns, allowance)
			}
			if given, saved := u.give(edgeLog, sharedRoom/8)+u.give(twoCopies[1], sharedRoom/8), u.saved(); saved != given {
				t.Errorf("the quiet logs save %d of %d frames", saved, given)
			}
		})
	}
}

func TestACopyTakesNoAdvanceThatWouldNotReachItsTrim(t *testing.T) {
	besideQuietLogs(t, func(t *testing.T, _ *memFS, u *user) {
		allowance := u.Space(twoCopies[0]).Allowance
		if u.compactFullCopy(sharedRoom/3, 0) || u.owns(twoCopies[0]) > allowance {
			t.Errorf("the copy owns %d bytes, and is allowed %d", u.owns(twoCopies[0]), allowance)
		}
	})
}

func TestACopyTakesNoAdvanceThatItsTrimWouldNotFree(t *testing.T) {
	besideQuietLogs(t, func(t *testing.T, _ *memFS, u *user) {
		log := twoCopies[0]
		allowance := u.Space(log).Allowance
		u.Write(log, disk.Frame{Base: true})
		u.give(log, allowance+sharedRoom/12)
		u.Write(log, disk.Frame{Trim: true})
		if time.Sleep(time.Minute); u.owns(log) > allowance {
			t.Errorf("the copy owns %d bytes, and is allowed %d", u.owns(log), allowance)
		}
	})
}
