package wal

import (
	"testing"
	"testing/synctest"
	"time"

	"headroom/internal/core/disk"
)

// give writes so many bytes to a log, lets the store settle, and returns how many frames were written.
func (u *user) give(log disk.LogID, bytes int) (frames int) {
	const each = 32 << 10
	for range bytes / each {
		u.Write(log, disk.Frame{Data: make([]byte, each)})
	}
	time.Sleep(time.Minute)
	return bytes / each
}

func (u *user) saved() (frames int) {
	for len(u.saves) > 0 {
		frames += <-u.saves
	}
	return frames
}

func onDiskOf(t *testing.T, space int, test func(*testing.T, *memFS, *user)) {
	synctest.Test(t, func(t *testing.T) {
		fs := newMemFS(1)
		fs.space = leftToOthers + space
		u := openAs(t, fs, "data")
		defer u.Close()
		test(t, fs, u)
	})
}

func TestSparesAreGivenUpToACopyThatHasNoRoom(t *testing.T) {
	for _, hoarder := range []disk.LogID{edgeLog, {Kind: disk.Backup, N: 8}} {
		onDiskOf(t, 12<<20, func(t *testing.T, _ *memFS, u *user) {
			u.give(hoarder, 8<<20)
			u.Write(hoarder, disk.Frame{Base: true, Trim: true})
			time.Sleep(time.Minute)
			u.saved()
			if given, saved := u.give(backupLog, 5<<20), u.saved(); saved != given {
				t.Errorf("beside the spares of %s, a copy saved %d of %d frames", nameOf(hoarder), saved, given)
			}
		})
	}
}

func TestNoSparesAreGivenUpOnADiskThatSomethingElseHasFilled(t *testing.T) {
	onDiskOf(t, 64<<20, func(t *testing.T, fs *memFS, u *user) {
		const reserve = 6 << 20
		u.Write(edgeLog, disk.Frame{Base: true, Reserve: reserve})
		u.give(backupLog, 1<<20)
		for range 10 {
			fs.limit(fs.space - fs.Free(""))
			u.give(backupLog, 1<<20)
		}
		if space := u.Space(edgeLog); space.Spare < reserve*7/8 || !u.Space(backupLog).Starved {
			t.Errorf("the edge has %+v, and the copy has %+v", space, u.Space(backupLog))
		}
	})
}

func TestACopyLeavesQuietLogsHalfOfAnEqualPart(t *testing.T) {
	other := disk.LogID{Kind: disk.Backup, N: 8}
	for _, quiet := range []disk.LogID{edgeLog, other} {
		onDiskOf(t, 24<<20, func(t *testing.T, _ *memFS, u *user) {
			u.Write(edgeLog, disk.Frame{Base: true})
			u.Write(other, disk.Frame{Base: true})
			u.give(backupLog, 32<<20)
			u.saved()
			if given, saved := u.give(quiet, 3<<20), u.saved(); saved != given {
				t.Errorf("beside a stopped copy, %s saved %d of %d frames", nameOf(quiet), saved, given)
			}
		})
	}
}

func TestACopyTakesNeitherTheRoomForACompactionNorThatForAPlan(t *testing.T) {
	onDiskOf(t, 12<<20, func(t *testing.T, fs *memFS, u *user) {
		const reserve = 3 << 20
		u.Write(edgeLog, disk.Frame{Base: true, Reserve: reserve})
		time.Sleep(time.Minute)
		u.give(backupLog, 16<<20)
		u.saved()
		if space := u.Space(edgeLog); space.Spare < reserve*2/3*7/8 || fs.Free("") < leftToOthers*7/8 || !u.Space(backupLog).Starved {
			t.Fatalf("the edge has %+v, the copy has %+v, and %d bytes are free", space, u.Space(backupLog), fs.Free(""))
		}
		u.useUp(t, u.Space(edgeLog), 5000)
	})
}

func TestTheEdgeIsToldWhatTheCopiesAreLikelyToNeed(t *testing.T) {
	onDiskOf(t, 12<<20, func(t *testing.T, _ *memFS, u *user) {
		u.Write(edgeLog, disk.Frame{Base: true})
		for _, log := range []disk.LogID{edgeLog, backupLog, {Kind: disk.Backup, N: 8}} {
			u.give(log, 1<<20)
		}
		if space := u.Space(edgeLog); space.Spare-space.Claimed > 2<<20 || space.Spare-space.Claimed < 1<<20 {
			t.Errorf("one of three logs of 1 MiB on a disk of 12 has %+v", space)
		}
	})
}

func TestAnEdgePlansForLessThanItsCopyGetsOnAnEqualDisk(t *testing.T) {
	logs := []disk.LogID{edgeLog, backupLog, {Kind: disk.Backup, N: 8}}
	var planned, copied int
	onDiskOf(t, 24<<20, func(_ *testing.T, _ *memFS, u *user) {
		for _, log := range logs {
			u.give(log, 32<<10)
		}
		u.Write(edgeLog, disk.Frame{Reserve: 48 << 20})
		time.Sleep(time.Minute)
		planned = u.Space(edgeLog).Spare - u.Space(edgeLog).Claimed
	})
	onDiskOf(t, 24<<20, func(_ *testing.T, _ *memFS, u *user) {
		for _, log := range logs {
			u.give(log, 32<<10)
		}
		u.saved()
		u.give(backupLog, 32<<20)
		copied = u.saved() * 32 << 10
	})
	if planned > copied*7/8 || planned < copied/2 {
		t.Errorf("the edge plans for %d bytes, and a copy saves %d", planned, copied)
	}
}

func TestAnEdgeGetsItsPartFromTheSparesOfACopy(t *testing.T) {
	onDiskOf(t, 24<<20, func(t *testing.T, _ *memFS, u *user) {
		u.Write(edgeLog, disk.Frame{Base: true})
		u.give(disk.LogID{Kind: disk.Backup, N: 8}, 32<<10)
		u.give(backupLog, 14<<20)
		u.Write(backupLog, disk.Frame{Base: true, Trim: true})
		u.Write(edgeLog, disk.Frame{Reserve: 48 << 20})
		time.Sleep(time.Minute)
		if space := u.Space(edgeLog); space.Spare-space.Claimed < 6<<20 {
			t.Errorf("the edge has %+v", space)
		}
	})
}

func TestACopyThatHasFilledItsDiskCanBeErasedAndWrittenAgain(t *testing.T) {
	onDiskOf(t, 4<<20, func(t *testing.T, fs *memFS, u *user) {
		given := u.give(backupLog, 8<<20)
		space := u.Space(backupLog)
		if !space.Starved || space.Held < 5<<19 {
			t.Fatalf("the copy has %+v", space)
		}
		u.Write(backupLog, disk.Frame{Base: true, Trim: true})
		again := u.give(backupLog, space.Held)
		if saved := u.saved(); saved != given+1+again || u.Space(backupLog).Starved {
			t.Fatalf("%d of %d frames are saved", saved, given+1+again)
		}
		u.mustClose(t)
		reopened := openAs(t, fs, "data")
		defer reopened.Close()
		if c := reopened.logs[backupLog]; c.Damaged || len(c.Frames) != 1+again {
			t.Errorf("the copy has %d frames of %d", len(c.Frames), 1+again)
		}
	})
}

func TestAnEdgeLeavesQuietCopiesWhatIsKeptForThem(t *testing.T) {
	onDiskOf(t, 24<<20, func(t *testing.T, _ *memFS, u *user) {
		quiet := u.besideStoppedCopy()
		u.Write(edgeLog, disk.Frame{Reserve: 48 << 20})
		time.Sleep(time.Minute)
		u.saved()
		for _, log := range quiet {
			if given, saved := u.give(log, keptOfSix*13/16), u.saved(); saved != given {
				t.Errorf("%s saved %d of %d frames", nameOf(log), saved, given)
			}
		}
	})
}

func TestQuietCopiesDoNotKeepTheLastRoomFromEachOther(t *testing.T) {
	onDiskOf(t, 24<<20, func(t *testing.T, _ *memFS, u *user) {
		quiet := u.besideStoppedCopy()
		u.give(edgeLog, 5<<20)
		u.saved()
		if given, saved := u.give(quiet[0], keptOfSix*3/4), u.saved(); saved != given {
			t.Errorf("a quiet copy saved %d of %d frames", saved, given)
		}
	})
}

// keptOfSix is what is kept for each of six logs on a disk of 24 MiB.
const keptOfSix = 2 << 20

// besideStoppedCopy begins the edge's log and four quiet copies, and has a fifth copy take all that it can.
func (u *user) besideStoppedCopy() (quiet []disk.LogID) {
	u.Write(edgeLog, disk.Frame{Base: true})
	for n := range uint32(4) {
		quiet = append(quiet, disk.LogID{Kind: disk.Backup, N: 100 + n})
		u.Write(quiet[n], disk.Frame{Base: true})
	}
	u.give(backupLog, 32<<20)
	return quiet
}

var otherCopy = disk.LogID{Kind: disk.Backup, N: 8}

func TestACopyThatIsErasedForGoodGivesUpItsSpace(t *testing.T) {
	for _, length := range []int{8 << 20, 32 << 20} { // The longer one has stopped.
		onDiskOf(t, 24<<20, func(t *testing.T, _ *memFS, u *user) {
			for range length / 10_000 { // These leave room for the erasure at the end of a segment.
				u.Write(backupLog, disk.Frame{Data: make([]byte, 10_000)})
			}
			time.Sleep(time.Minute)
			u.SetLayout(Layout{Copies: []disk.LogID{otherCopy}})
			u.Write(backupLog, disk.Frame{Base: true, Trim: true})
			time.Sleep(time.Minute)
			if held := u.Space(backupLog).Held; held > maxSegment {
				t.Errorf("after an erasure of %d bytes, the copy keeps %d", length, held)
			}
			u.saved()
			if given, saved := u.give(otherCopy, 16<<20), u.saved(); saved != given {
				t.Errorf("after an erasure of %d bytes, another copy saved %d of %d frames", length, saved, given)
			}
		})
	}
}

func TestACopyThatWasErasedForGoodCanBeginAgain(t *testing.T) {
	onDiskOf(t, 24<<20, func(t *testing.T, _ *memFS, u *user) {
		u.give(backupLog, 1<<20)
		u.SetLayout(Layout{Copies: []disk.LogID{otherCopy}})
		u.Write(backupLog, disk.Frame{Base: true, Trim: true})
		time.Sleep(time.Minute)
		u.keep([]disk.LogID{backupLog, otherCopy})
		u.give(otherCopy, 32<<20)
		u.saved()
		if given, saved := u.give(backupLog, 4<<20), u.saved(); saved != given {
			t.Errorf("it saved %d of %d frames", saved, given)
		}
	})
}
