package wal

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"
	"testing"
)

func newMirroredRig(t *testing.T, seed uint64) *rig {
	r := newRig(t, seed)
	r.twice = func() bool { return true }
	return r
}

// saveSmall saves frames that any slot holds, one at a time.
func (r *rig) saveSmall(frames int) {
	for range frames {
		r.give([]int{0, 60, 60, 700, 3000}[r.rand.IntN(5)], r.rand.IntN(30) == 0, r.rand.IntN(30) == 0)
		r.mustSave()
	}
}

// writesOf does something, and returns a way to take each of its writes to a segment off the disk again.
func (r *rig) writesOf(do func()) (losses []func()) {
	r.fs.onPut = func(n *inode, s span) {
		if s.end() <= len(n.disk) { // Otherwise the segment is being made.
			old := bytes.Clone(n.disk[s.offset:s.end()])
			losses = append(losses, func() { copy(n.disk[s.offset:], old) })
		}
	}
	do()
	r.fs.onPut = nil
	return losses
}

// syncOnly saves what has been given and stops there, as a power cut just after the answer would.
func (r *rig) syncOnly() {
	for r.saved < len(r.given) {
		err := r.w.stage()
		if err == nil && r.w.syncDue() {
			var n int
			n, err = r.w.sync()
			r.saved += n
		} else if err == nil {
			_, err = r.w.pool.tend(func() {})
		}
		if err != nil {
			r.failf("saving: %v", err)
		}
	}
}

func TestAFrameIsWrittenTwiceUnderOneSyncAndThenGetsAReceipt(t *testing.T) {
	r := newMirroredRig(t, 1)
	r.saveSmall(3)
	var ops []string
	r.fs.fault = func(_ int, name string) error { ops = append(ops, name); return nil }
	r.give(100, false, false)
	if r.syncOnly(); !slices.Equal(ops, []string{"write", "write", "sync", "write", "sync"}) {
		t.Errorf("a frame took %v", ops)
	}
}

func TestADroppedSyncIsNoticed(t *testing.T) {
	r := newMirroredRig(t, 1)
	r.saveSmall(3)
	file := r.fs.find(r.w.current().path)
	before := bytes.Clone(file.disk)
	r.give(100, false, false)
	r.syncOnly()
	file.disk = before
	r.fs.root.losePower()
	r.expectDamage()
}

func TestEitherLostWriteOfTheLastFrameIsRepairedForGood(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		r := newMirroredRig(t, seed)
		for range 40 {
			r.saveSmall(r.rand.IntN(20))
			r.give(r.rand.IntN(9000), false, false)
			losses := r.writesOf(r.syncOnly)
			losses[r.rand.IntN(len(losses))]()
			r.fs.root.losePower()
			r.fs.fault = faultAt(r.fs.ops+r.rand.IntN(30), r.rand.IntN(2), 1) // The repair itself may fail.
			_ = r.open()
			r.mustOpen()
		}
		r.restartEveryWay()
	}
}

func TestALostWriteOfAFrameThatNoSlotHoldsIsNoticed(t *testing.T) {
	noticed := 0
	for seed := range uint64(60) {
		r := newMirroredRig(t, seed)
		r.saveSmall(r.rand.IntN(100))
		r.give(maxSlot+r.rand.IntN(mirroredSegment), false, false)
		losses := r.writesOf(r.syncOnly)
		losses[r.rand.IntN(len(losses))]()
		r.fs.root.losePower()
		switch c, err := r.load(); {
		case c.Damaged:
			noticed++
		case err != nil || !sameFrames(c.Frames, afterTrim(r.given)):
			r.failf("the log passes for whole with %d of %d frames: %v", len(c.Frames), len(afterTrim(r.given)), err)
		}
	}
	if noticed == 0 {
		t.Error("no write of a frame was lost")
	}
}

func TestPowerCutsThatRuinWholeBlocksCostAMirroredLogNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		r := newMirroredRig(t, seed)
		r.fs.ruins = true
		for life := range 40 {
			r.story = fmt.Sprint("seed ", seed, ", life ", life)
			r.fs.fault = faultAt(r.fs.ops+r.rand.IntN(100), 0, 0)
			if r.open() == nil {
				r.work(100)
			}
			if r.rand.IntN(3) > 0 {
				r.fs.root.losePower()
			}
		}
		r.restartEveryWay()
	}
}

// The first of two frames is torn, so a start drops both. Its own first frame then has the same number, length and place.
func TestASlotBringsBackNoFrameThatAnEarlierRunDropped(t *testing.T) {
	r := newMirroredRig(t, 1)
	r.saveSmall(3)
	s := r.w.current()
	file, at := r.fs.find(s.path), s.slotOffset(s.turn)
	before, given := bytes.Clone(file.disk), len(r.given)
	receipt := r.fs.find(testLog + "/" + receiptFile)
	receiptBefore := bytes.Clone(receipt.disk)
	r.give(100, false, false)
	r.give(100, false, false)
	r.syncOnly()
	dropped := bytes.Clone(file.disk[at:][:s.slotSize()])
	file.disk, receipt.disk, r.given, r.saved = before, receiptBefore, r.given[:given], given
	r.fs.root.losePower()
	r.mustOpen()
	r.give(100, false, false)
	r.syncOnly()
	copy(file.disk[s.slotOffset(r.w.current().turn):], dropped)
	r.fs.root.losePower()
	r.mustOpen()
	r.restartEveryWay()
}

func TestADamagedHeaderByteLosesNothingOfAMirroredLog(t *testing.T) {
	for at := range segmentOverhead {
		r := newMirroredRig(t, 1)
		r.saveSmall(5)
		r.fs.find(r.w.current().path).cache[at] ^= 0x55
		r.mustOpen()
	}
}

// After a failed sync the page cache goes on showing the repair, so the next start finds nothing amiss.
func TestARepairThatFailedToSyncIsMadeAgain(t *testing.T) {
	for seed := range uint64(10) {
		r := newMirroredRig(t, seed)
		r.saveSmall(3)
		r.give(2*blockSize, false, false)
		const inLog = 1
		r.writesOf(r.syncOnly)[inLog]()
		if err := r.w.saveSeal(r.w.current()); err != nil { // A frame that is not known to be synced is written again anyway.
			r.failf("sealing: %v", err)
		}
		r.fs.root.losePower()
		r.fs.fault = func(_ int, name string) error { return map[string]error{"sync": syscall.EIO}[name] }
		if r.open() == nil {
			r.failf("the log opened with no sync")
		}
		r.mustOpen()
		r.give(maxSlot, false, false)
		r.mustSave()
		r.restartEveryWay()
	}
}

func TestALogWhoseReceiptCannotBeSavedGoesOnAndNoticesADroppedSync(t *testing.T) {
	for seed := range uint64(20) {
		r := newMirroredRig(t, seed)
		r.saveSmall(3)
		if err := r.fs.RemoveAll(testLog + "/" + receiptFile); err != nil {
			t.Fatal(err)
		}
		r.fs.space = r.fs.root.bytes()
		r.mustOpen()
		r.saveSmall(3)

		r.give(r.rand.IntN(9000), false, false)
		for _, lose := range r.writesOf(r.syncOnly)[:2] {
			lose()
		}
		r.fs.root.losePower()
		if c, err := r.load(); err != nil || !c.Damaged && !sameFrames(c.Frames, afterTrim(r.given)) {
			r.failf("the log passes for whole with %d of %d frames: %v", len(c.Frames), len(afterTrim(r.given)), err)
		}
	}
}
