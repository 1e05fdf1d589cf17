package wal

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"headroom/internal/core/disk"
)

const sharedRoom = 12 << 20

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

// keep has the store keep some copies, each of which gets a frame.
func (u *user) keep(copies []disk.LogID) {
	u.SetLayout(Layout{Copies: copies})
	for _, log := range copies {
		u.Write(log, disk.Frame{})
	}
	time.Sleep(time.Minute)
}

func (u *user) owns(log disk.LogID) int { return u.neighbours.find(log).holding(false).owned }

func (u *user) spares(log disk.LogID) int {
	p := u.neighbours.find(log)
	p.mu.Lock()
	defer p.mu.Unlock()
	return sizeOf(p.spares)
}

func TestNoCopyStopsShortOfItsKeptPartWhileRoomIsFree(t *testing.T) {
	onSharedDisks(t, func(t *testing.T, r *rand.Rand, fs *memFS, u *user, copies []disk.LogID) {
		for kept, step := 1, 0; step < 12; step++ {
			kept = min(kept+r.IntN(2), len(copies))
			u.keep(copies[:kept])
			switch log := copies[r.IntN(kept)]; r.IntN(5) {
			case 0:
				u.Write(edgeLog, disk.Frame{Reserve: 1 + r.IntN(sharedRoom)})
			case 1:
				u.Write(log, disk.Frame{Base: true, Trim: true})
			default:
				u.give(log, r.IntN(sharedRoom/2))
			}
			time.Sleep(time.Minute)
			least, free := sharedRoom/(2*(1+kept)), fs.Free("")-leftToOthers
			for _, log := range copies[:kept] {
				if u.Space(log).Starved && u.owns(log)+minSegment <= least && free >= minSegment {
					t.Fatalf("%s has stopped at %d bytes of the %d kept for it, with %d free", nameOf(log), u.owns(log), least, free)
				}
			}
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
		if got, want := u.owns(copies[0]), room*3/4-2*minSegment; got < want || got < sharedRoom/2 {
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

func TestAllThatEdgesPlanForFitsABackupsEqualDisk(t *testing.T) {
	onSharedDisks(t, func(t *testing.T, r *rand.Rand, fs *memFS, backup *user, copies []disk.LogID) {
		backup.keep(copies)
		for _, log := range copies {
			equal := newMemFS(1)
			equal.space = fs.space
			edge := openAs(t, equal, "data")
			theirs := copies[:r.IntN(len(copies)+1)]
			edge.keep(theirs)
			edge.SetLayout(Layout{Copies: theirs, Crowd: 1 + len(copies)})
			planned := edge.plansFor()
			edge.mustClose(t)
			if r.IntN(4) == 0 {
				backup.plansFor()
			}
			backup.saved()
			if given, saved := backup.give(log, planned*9/8), backup.saved(); saved != given || planned < sharedRoom/2/(1+len(copies)) {
				t.Fatalf("of %d edges, one plans for %d bytes, and its copy saves %d of %d frames", len(copies), planned, saved, given)
			}
		}
	})
}

// plansFor has the edge's log take all that it can, and returns how much the edge would then write.
func (u *user) plansFor() int {
	u.Write(edgeLog, disk.Frame{Reserve: 2 * sharedRoom})
	time.Sleep(time.Minute)
	return u.Space(edgeLog).Spare - u.Space(edgeLog).Claimed
}

func TestKnownIssueALogThatHasGrownKeepsItsSizeWhenItsBackupsGetMoreLogs(t *testing.T) {
	onDiskOf(t, sharedRoom, func(t *testing.T, _ *memFS, u *user) {
		u.SetLayout(Layout{Crowd: 3})
		u.plansFor()
		u.SetLayout(Layout{Crowd: 6})
		if planned := u.plansFor(); planned <= sharedRoom/6 {
			t.Fatalf("the edge plans for %d bytes, so this is no longer a known issue", planned)
		}
		t.Log("expected to fail: the edge plans for more than an equal part of its backups' disks")
	})
}
