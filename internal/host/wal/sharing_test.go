package wal

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

const sharedRoom = 12 << 20

var (
	otherCopy = disk.LogID{Kind: disk.Backup, N: 8}
	twoCopies = []disk.LogID{backupLog, otherCopy}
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

// onSharedDisks runs a test for each of some seeds, on a disk with an edge's log and two to six copies.
func onSharedDisks(t *testing.T, test func(*testing.T, *rand.Rand, *memFS, *user, []disk.LogID)) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			onDiskOf(t, sharedRoom, func(t *testing.T, fs *memFS, u *user) {
				r := rand.New(rand.NewPCG(seed, 0))
				copies := make([]disk.LogID, 2+r.IntN(5))
				for i := range copies {
					copies[i] = disk.LogID{Kind: disk.Backup, N: uint32(i)}
				}
				u.Write(edgeLog, disk.Frame{Base: true})
				test(t, r, fs, u, copies)
			})
		})
	}
}

// keep has the store keep some copies, each of which gets a frame. No disk here has room for their size.
func (u *user) keep(copies []disk.LogID) { u.keepOfSize(copies, 1<<30) }

func (u *user) keepOfSize(copies []disk.LogID, size int) {
	layout := Layout{CopySize: size}
	for _, log := range copies {
		layout.Owners = append(layout.Owners, unit.NodeID(log.N))
	}
	u.SetLayout(layout)
	for _, log := range copies {
		u.Write(log, disk.Frame{})
	}
	time.Sleep(time.Minute)
}

func (u *user) poolHas(log disk.LogID, measure func(*pool) int) int {
	k, _ := u.worker(log)
	p := k.writer.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	return measure(p)
}

func (u *user) owns(log disk.LogID) int { return u.poolHas(log, (*pool).owned) }

func (u *user) spares(log disk.LogID) int {
	return u.poolHas(log, func(p *pool) int { return sizeOf(p.spares) })
}

// mustSave wants a log to save so many more bytes.
func (u *user) mustSave(t *testing.T, log disk.LogID, bytes int) {
	t.Helper()
	u.saved()
	if given, saved := u.give(log, bytes), u.saved(); saved != given {
		t.Errorf("%s saved %d of %d frames", nameOf(log), saved, given)
	}
}

func (u *user) erase(log disk.LogID) {
	u.Write(log, disk.Frame{Base: true, Trim: true})
	time.Sleep(time.Minute)
}

func TestNoLogTakesTheRoomForTwoOfEachCopy(t *testing.T) {
	onSharedDisks(t, func(t *testing.T, r *rand.Rand, _ *memFS, u *user, copies []disk.LogID) {
		size := (sharedRoom/(1+len(copies))/2 - onDisk(0)) * 3 / 4
		u.keepOfSize(copies, size)
		if r.IntN(2) == 0 {
			u.Write(edgeLog, disk.Frame{Reserve: 2 * sharedRoom})
		}
		u.give(copies[0], r.IntN(2*sharedRoom))
		for _, log := range copies[1:] {
			u.mustSave(t, log, size)
			u.mustSave(t, disk.LogID{Kind: disk.SecondBackup, N: log.N}, size)
		}
	})
}

func TestASmallDiskGivesEachCopyTwiceTheEdgesPart(t *testing.T) {
	onSharedDisks(t, func(t *testing.T, r *rand.Rand, fs *memFS, u *user, copies []disk.LogID) {
		part := sharedRoom / (1 + 2*len(copies))
		u.keep(copies)
		u.Write(edgeLog, disk.Frame{Reserve: 1 + r.IntN(sharedRoom)})
		u.give(copies[0], r.IntN(2*sharedRoom))
		for _, log := range copies[1:] {
			u.mustSave(t, log, 2*part*3/4)
		}
		u.mustSave(t, edgeLog, part*3/4)
		if free := fs.Free(""); free < leftToOthers*7/8 {
			t.Errorf("%d bytes are left for a plan", free)
		}
	})
}

func TestTheEdgeIsToldWhatIsSetAsideForCopies(t *testing.T) {
	for size, want := range map[int]int{1 << 20: sharedRoom - 4*onDisk(1<<20), 1 << 30: sharedRoom / 5} {
		onDiskOf(t, sharedRoom, func(t *testing.T, _ *memFS, u *user) {
			u.keepOfSize(twoCopies, size)
			if space := u.Space(); space.Spare-space.Claimed > want || space.Spare-space.Claimed < want*7/8 {
				t.Errorf("beside two copies of %d bytes, the edge has %+v", size, space)
			}
		})
	}
}

func TestSparesAreGivenUpToANewCopy(t *testing.T) {
	for _, hoarder := range []disk.LogID{edgeLog, otherCopy} {
		onDiskOf(t, 18<<20, func(t *testing.T, _ *memFS, u *user) {
			u.give(hoarder, 12<<20)
			u.Write(hoarder, disk.Frame{Base: true})
			u.Write(hoarder, disk.Frame{Trim: true})
			time.Sleep(time.Minute)
			u.keep(twoCopies)
			u.mustSave(t, backupLog, 5<<20)
		})
	}
}

func TestNoSparesAreGivenUpOnADiskThatSomethingElseHasFilled(t *testing.T) {
	onDiskOf(t, 64<<20, func(t *testing.T, fs *memFS, u *user) {
		const reserve = 6 << 20
		u.keep(twoCopies)
		u.Write(edgeLog, disk.Frame{Base: true, Reserve: reserve})
		u.give(backupLog, 1<<20)
		for range 10 {
			fs.limit(fs.space - fs.Free(""))
			u.give(backupLog, 1<<20)
		}
		if space := u.Space(); space.Spare < reserve*7/8 || !isFull(u.Err()) {
			t.Errorf("the edge has %+v, and the copy says %v", space, u.Err())
		}
	})
}

func TestTheTwoLogsOfACopyTakeTurnsInOneRoom(t *testing.T) {
	onDiskOf(t, sharedRoom, func(t *testing.T, _ *memFS, u *user) {
		u.keep(twoCopies)
		filling, whole := backupLog, disk.LogID{Kind: disk.SecondBackup, N: backupLog.N}
		for range 4 {
			u.mustSave(t, filling, sharedRoom/3*3/8)
			u.erase(whole)
			filling, whole = whole, filling
		}
	})
}

func TestACopyThatHasFilledItsDiskCanBeErasedAndWrittenAgain(t *testing.T) {
	onDiskOf(t, 4<<20, func(t *testing.T, fs *memFS, u *user) {
		given := u.give(backupLog, 8<<20)
		if !isFull(u.Err()) {
			t.Fatalf("the copy says %v", u.Err())
		}
		u.erase(backupLog)
		again := u.give(backupLog, 3<<20)
		if saved := u.saved(); saved != given+1+again || u.Err() != nil {
			t.Fatalf("%d of %d frames are saved: %v", saved, given+1+again, u.Err())
		}
		u.mustClose(t)
		reopened := openAs(t, fs, "data")
		defer reopened.Close()
		if c := reopened.logs[backupLog]; c.Damaged || len(c.Frames) != 1+again {
			t.Errorf("the copy has %d frames of %d", len(c.Frames), 1+again)
		}
	})
}

func TestErasedFormerCopiesClaimNothing(t *testing.T) {
	onSharedDisks(t, func(t *testing.T, r *rand.Rand, fs *memFS, u *user, copies []disk.LogID) {
		u.keep(copies)
		for _, log := range copies[1:] {
			u.give(log, r.IntN(sharedRoom))
		}
		u.keep(copies[:1])
		for _, log := range copies[1:] {
			u.Write(log, disk.Frame{Base: true, Trim: true})
		}
		time.Sleep(time.Minute)
		if r.IntN(2) == 0 {
			u.mustClose(t)
			u = openAs(t, fs, "data")
			defer u.Close()
			u.keep(copies[:1])
		}
		room := sharedRoom
		for _, log := range copies[1:] {
			if room -= u.owns(log); u.spares(log) > 0 {
				t.Errorf("%s has %d bytes of spares", nameOf(log), u.spares(log))
			}
		}
		u.give(copies[0], sharedRoom)
		if got, want := u.owns(copies[0]), room/2-2*minSegment; got < want || got < sharedRoom*2/5 {
			t.Errorf("the only live copy gets %d bytes of %d", got, room)
		}
	})
}

func TestAFormerCopyKeepsAndSavesItsFrames(t *testing.T) {
	onDiskOf(t, sharedRoom, func(t *testing.T, fs *memFS, u *user) {
		given := u.give(backupLog, 2<<20)
		u.keep(nil)
		given += u.give(backupLog, 1<<20)
		if saved := u.saved(); saved != given {
			t.Errorf("%d of %d frames are saved", saved, given)
		}
		u.mustClose(t)
		reopened := openAs(t, fs, "data")
		defer reopened.Close()
		if c := reopened.logs[backupLog]; c.Damaged || len(c.Frames) != given {
			t.Errorf("the copy has %d frames of %d", len(c.Frames), given)
		}
	})
}

func TestATrimLeavesACopyLittleThatIsDead(t *testing.T) {
	onDiskOf(t, 2*sharedRoom, func(t *testing.T, _ *memFS, u *user) {
		const part, base = 2 * sharedRoom / 3, 2 << 20
		u.Write(edgeLog, disk.Frame{Base: true})
		u.keep(twoCopies)
		for range 10 {
			u.give(twoCopies[0], base/2)
			u.Write(twoCopies[0], disk.Frame{Base: true})
			u.give(twoCopies[0], base)
			u.Write(twoCopies[0], disk.Frame{Trim: true})
			time.Sleep(time.Minute)
			if dead := u.owns(twoCopies[0]) - u.spares(twoCopies[0]) - base; dead > part/16 {
				t.Fatalf("a copy of %d bytes takes %d more", base, dead)
			}
		}
	})
}

func TestACopyThatWasErasedForGoodCanBeginAgain(t *testing.T) {
	onDiskOf(t, 24<<20, func(t *testing.T, _ *memFS, u *user) {
		u.give(backupLog, 1<<20)
		u.keep([]disk.LogID{otherCopy})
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

func TestAnEdgesLogLeavesRoomForAReplicaThatHasYetToGrow(t *testing.T) {
	onDiskOf(t, sharedRoom, func(t *testing.T, _ *memFS, u *user) {
		replica := disk.LogID{Kind: disk.Replica}
		frames := u.give(replica, 32<<10) + 1
		u.Write(edgeLog, disk.Frame{Base: true, Reserve: 2 * sharedRoom})
		time.Sleep(time.Minute)
		if frames += u.give(replica, 1200<<10); u.saved() != frames {
			t.Errorf("the replica cannot reach its first compaction: %v", u.Err())
		}
	})
}

func TestAnIdleLogSeesThatAFullDiskHasRoomAgain(t *testing.T) {
	onDiskOf(t, sharedRoom, func(t *testing.T, fs *memFS, u *user) {
		u.give(edgeLog, 32<<10)
		leave := func(free int) {
			fs.mu.Lock()
			defer fs.mu.Unlock()
			fs.space = fs.root.bytes() + free
		}
		leave(0)
		u.shared.tell(nil)
		time.Sleep(time.Second)
		full := u.Space()
		leave(sharedRoom)
		if time.Sleep(time.Second); full.Lacking == 0 || u.Space().Lacking > 0 {
			t.Errorf("the log sees %+v while the disk is full, and then %+v", full, u.Space())
		}
	})
}

// A stopping node is still stepped. On a full disk it would give its older events up, and then deny that it has the only copy.
func TestAStoreThatIsClosedStillTellsItsSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newMemFS(1)
		fs.space = leftToOthers + sharedRoom
		u := openAs(t, fs, "data")
		u.keepOfSize(twoCopies, 1<<20)
		before := u.Space().Unused()
		if err := u.Close(); err != nil {
			t.Fatal(err)
		}
		if after := u.Space().Unused(); before <= 0 || after < before*7/8 {
			t.Errorf("%d bytes were unused, and then %d", before, after)
		}
	})
}
