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

var twoCopies = []disk.LogID{{Kind: disk.Backup, N: 0}, {Kind: disk.Backup, N: 1}}

// planned is how much more the edge would write to its log.
func (u *user) planned() int { return u.Space(edgeLog).Spare - u.Space(edgeLog).Claimed }

// An edge drops the events that do not fit what it plans for, even those that an earlier release saved.
func TestAnEdgePlansForTheRoomThatQuietCopiesLeave(t *testing.T) {
	onDiskOf(t, sharedRoom, func(t *testing.T, _ *memFS, u *user) {
		u.Write(edgeLog, disk.Frame{Base: true})
		u.keep(twoCopies)
		if planned := u.planned(); planned <= sharedRoom/3 {
			t.Errorf("the edge plans for %d bytes of %d", planned, sharedRoom)
		}
	})
}

func TestAnEdgeGetsAReserveBeyondAnEqualPartBesideQuietCopies(t *testing.T) {
	onDiskOf(t, sharedRoom, func(t *testing.T, _ *memFS, u *user) {
		const reserve = sharedRoom * 3 / 8
		u.keep(twoCopies)
		u.Write(edgeLog, disk.Frame{Base: true, Reserve: reserve})
		time.Sleep(time.Minute)
		if spares := u.spares(edgeLog); spares < reserve {
			t.Errorf("the edge asks for %d bytes, and gets %d", reserve, spares)
		}
	})
}

// Three edges of one region have the same backups, and the copies on their own disks are quiet.
// Only events give way to a backup's allowance, so reservations can still take all that an edge plans for.
func TestKnownIssueEdgesPlanForMoreThanFitsACrowdedBackupsEqualDisk(t *testing.T) {
	var planned int
	onDiskOf(t, sharedRoom, func(_ *testing.T, _ *memFS, edge *user) {
		edge.Write(edgeLog, disk.Frame{Base: true})
		edge.keep(twoCopies)
		planned = edge.planned()
	})
	onDiskOf(t, sharedRoom, func(t *testing.T, _ *memFS, backup *user) {
		copies, given := append([]disk.LogID{{Kind: disk.Backup, N: 2}}, twoCopies...), 0
		backup.Write(edgeLog, disk.Frame{Base: true})
		backup.keep(copies)
		backup.saved()
		for _, log := range copies {
			given += backup.give(log, planned)
		}
		if backup.saved() == given {
			t.Fatal("the copies save all that their edges plan for, so this is no longer a known issue")
		}
		t.Log("expected to fail: a copy stops on a disk as large as its edge's")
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

func TestBusyCopiesCanAllSaveWhatTheyAreAllowed(t *testing.T) {
	onSharedDisks(t, func(t *testing.T, r *rand.Rand, _ *memFS, u *user, copies []disk.LogID) {
		u.keep(copies)
		u.saved()
		busy, given := copies[:1+r.IntN(len(copies))], 0
		first := sharedRoom / 4 / len(busy)
		for _, log := range busy {
			given += u.give(log, first)
		}
		for _, log := range busy {
			allowance := u.Space(log).Allowance
			if allowance < sharedRoom/(1+len(copies)) {
				t.Fatalf("one of %d copies is allowed %d bytes", len(copies), allowance)
			}
			given += u.give(log, allowance*7/8-first)
		}
		if saved := u.saved(); saved != given {
			t.Errorf("%d of %d frames are saved", saved, given)
		}
	})
}

func TestARoomyDiskSetsNoAllowance(t *testing.T) {
	onDiskOf(t, 1<<30, func(t *testing.T, _ *memFS, u *user) {
		u.keep(twoCopies)
		if u.give(twoCopies[0], 1<<20); u.Space(twoCopies[0]).Allowance != 0 {
			t.Errorf("the copy has %+v", u.Space(twoCopies[0]))
		}
	})
}

// See journal/bug-a-quiet-backup-named-its-old-allowance.md.
func TestKnownIssueAQuietCopyKeepsItsAllowanceOnceSpaceIsAdded(t *testing.T) {
	onDiskOf(t, sharedRoom, func(t *testing.T, fs *memFS, u *user) {
		log := twoCopies[0]
		u.keep(twoCopies)
		u.give(log, 1<<20)
		if u.saved(); u.Space(log).Allowance == 0 {
			t.Fatal("the disk is roomy from the start")
		}
		fs.limit(1 << 30)
		if time.Sleep(5 * time.Second); u.Space(log).Allowance == 0 {
			t.Fatal("the copy has noticed the space, so this is no longer a known issue")
		}
		t.Logf("expected to fail: the copy has %+v", u.Space(log))
		if u.give(log, 4<<20); u.Space(log).Allowance != 0 {
			t.Errorf("a busy copy has %+v", u.Space(log))
		}
	})
}
