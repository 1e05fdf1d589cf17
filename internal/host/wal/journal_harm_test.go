package wal

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"headroom/internal/core/disk"
)

// beside returns another log of the same journal, with spares.
func (r *rig) beside(name string) *rig {
	other := &rig{T: r.T, story: name, fs: r.fs, rand: r.rand, w: newWriter(paidUp{r.fs, r.journal}, "logs/"+name)}
	other.w.journal = r.journal
	other.give(10, false, false)
	other.mustSave()
	return other
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.failf("%v", err)
	}
}

// A commit that has only copies takes one sync, even on a trusted disk.
func TestADroppedSyncOfACopyDamagesNoLogOfTheNodesOwn(t *testing.T) {
	t.Parallel()
	r := newMirroredRig(t, 1).withJournal(smallRing)
	own := []string{"edge-0", "plan-0", "hosting-0", "replica-0", "replica-1", "replica-7", "replica-30"}
	for owner := range 130 {
		for _, name := range own {
			r.must(makeDir(r.fs, "logs/"+name))
		}
		name := nameOf(disk.LogID{Kind: disk.Backup + disk.Kind(owner%2), N: uint32(owner / 2)})
		copied := r.beside(name)
		r.must(r.journal.settle())
		dropped := r.journal.ring.next
		copied.give(100, false, false)
		copied.syncOnly()
		r.must(r.journal.commit(nil))
		r.ruin(dropped)
		j, harmed, err := openJournal(r.fs, "logs", scale{r.ring, 1})
		if r.must(err); !slices.Equal(harmed, []string{name}) {
			t.Errorf("a start without a commit of %s gave up %v", name, harmed)
		}
		r.journal = j
	}
}

func TestAJournalThatIsNotTheFoldersLatestIsNeverBelieved(t *testing.T) {
	ringOf := func(r *rig) []byte { return slices.Clone(r.fs.find(ringPath("logs")).disk) }
	for _, settled := range []bool{false, true} {
		for name, other := range map[string]func(r *rig) *rig{
			"an older one":        func(r *rig) *rig { return r },
			"another node's":      func(r *rig) *rig { return newMirroredRig(t, 2).withJournal(smallRing) },
			"a busier node's one": func(*rig) *rig { o := newMirroredRig(t, 2).withJournal(smallRing); o.roomy().syncSmall(60); return o },
		} {
			t.Run(fmt.Sprint(name, ", settled: ", settled), func(t *testing.T) {
				r := newMirroredRig(t, 1).withJournal(smallRing).roomy()
				from := other(r).roomy()
				if from.syncSmall(3); settled {
					r.must(from.journal.settle())
				}
				wrong := ringOf(from)
				r.syncSmall(5)
				r.must(r.journal.checkpoint())
				checkpointed := slices.Clone(r.given)
				r.syncSmall(5)
				r.fs.find(ringPath("logs")).disk = wrong
				r.fs.root.losePower()

				r.given, r.saved, r.lost = nil, 0, true
				r.mustOpen()
				if frames, _, err := salvage(r.fs, testLog+damagedSuffix); err != nil || !sameFrames(frames, afterTrim(checkpointed)) {
					t.Errorf("%d frames are left of the %d that the files had: %v", len(frames), len(afterTrim(checkpointed)), err)
				}
				r.lost = false
				r.syncSmall(10)
				r.restartEveryWay()
			})
		}
	}
}

// floodedCopy returns a copy whose last segment is owed more than half of a lane.
func floodedCopy(r *rig) (*rig, *inode) {
	copied := r.beside("backup-1")
	copied.w.pool.hold(64 << 20)
	for segment := copied.w.current(); segment.size < maxSegment; segment = copied.w.current() {
		copied.give(60_000, false, false)
		copied.mustSave()
	}
	r.must(r.journal.settle())
	for r.journal.used() <= checkpointAt {
		copied.give(60_000, false, false)
		copied.syncOnly()
	}
	return copied, r.fs.find(copied.w.current().path)
}

func TestABadBlockUnderAFloodStopsNoOtherLog(t *testing.T) {
	t.Parallel()
	r := newMirroredRig(t, 1).withJournal(ringBlocks).roomy()
	copied, segment := floodedCopy(r)
	segment.badBlock = 100 * blockSize
	for range 2 {
		for range ringBlocks {
			r.give(100, false, false)
			r.syncOnly()
		}
		r.fs.root.losePower()
		r.mustOpen()
	}
	if _, c, err := openLog(paidUp{r.fs, r.journal}, "logs/backup-1", false, quiet); err == nil && !sameFrames(c.Frames, copied.given) {
		t.Errorf("the copy has %d of its %d frames", len(c.Frames), len(copied.given))
	} else {
		r.must(err)
	}
}

func TestKnownIssueAFileThatTakesNoneOfAFloodStopsEveryLog(t *testing.T) {
	t.Parallel()
	r := newMirroredRig(t, 1).withJournal(ringBlocks).roomy()
	_, segment := floodedCopy(r)
	segment.refuses = true
	r.fs.root.losePower()
	if err := r.open(); !errors.Is(err, errJournalFull) {
		t.Errorf("the start gives %v", err)
	}
	segment.refuses = false
	r.mustOpen()
}

func TestKnownIssueFailedSyncsAtAStartAndAPowerCutMakeASoundLogLookDamaged(t *testing.T) {
	r := newMirroredRig(t, 1).withJournal(smallRing).roomy()
	r.must(r.journal.settle())
	ring, segment, receipt := r.fs.find(ringPath("logs")), r.fs.find(r.w.current().path), r.fs.find(r.w.receiptPath)
	unchanged := slices.Clone(ring.disk)
	r.fs.fault = faultAt(r.fs.ops+2, 1, 1) // The first lane is written, and its sync fails.
	r.give(100, false, false)
	r.settle()

	failures := 0
	segment.refuses, r.fs.fault = true, func(_ int, name string) error {
		if name == "sync" && failures < triesAtOnce { // Nor can the start sync that commit.
			failures++
			return syscall.EIO
		}
		return nil
	}
	r.fs.onPut = func(n *inode, _ span) {
		if n == receipt {
			r.fs.fault = faultAt(r.fs.ops+2, 0, 0)
		}
	}
	if err := r.open(); !errors.Is(err, errKilled) {
		r.failf("the start ended with %v", err)
	}
	ring.disk, segment.refuses, r.fs.onPut, r.fs.fault = unchanged, false, nil, nil // The four syncs had saved nothing.
	r.fs.root.losePower()
	if c, err := r.load(); err != nil || !c.Damaged {
		t.Errorf("a start found %d frames and no damage: %v", len(c.Frames), err)
	}
}

func TestABlockOfTheJournalThatTakesNoWritesCostsNothing(t *testing.T) {
	t.Parallel()
	const blocks = smallRing / 2
	for at := blockSize; at < lanes*blocks*blockSize; at += blockSize {
		r := newMixedRig(t, uint64(at/blockSize)).withJournal(blocks).roomy()
		r.fs.find(ringPath("logs")).badBlock = at
		for range 4 {
			r.syncSmall(15)
			r.fs.root.losePower()
			r.mustOpen()
		}
	}
}

// Only a commit can say that a checkpoint has freed room, so debts that are committed again must leave it more than one block.
func TestABadLastBlockOfAFullJournalStopsNoStart(t *testing.T) {
	t.Parallel()
	for filled := smallRing / 2; filled < smallRing*7/8; filled++ {
		r := newRig(t, 1).withJournal(smallRing).roomy()
		for r.journal.ring.synced%smallRing != 0 {
			r.must(r.journal.commit(nil))
			r.must(r.journal.checkpoint())
		}
		r.must(r.journal.announce())
		r.fs.find(ringPath("logs")).badBlock = (smallRing - 1) * blockSize
		r.give(40_000, false, false)
		for r.syncOnly(); r.journal.ring.synced%smallRing < filled; {
			r.must(r.journal.commit(nil))
		}
		segment := r.fs.find(r.w.current().path)
		segment.refuses = true
		_ = r.journal.checkpoint() // The debt may not fit.
		segment.refuses = false
		r.fs.root.losePower()
		r.mustOpen()
	}
}
