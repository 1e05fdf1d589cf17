package wal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

// A standby's log is erased by one frame that is both a Base and a Trim. Its leader's restatement follows, and ends in a Trim.

// standbyRigs have a trusted log with a past, with and without a journal.
var standbyRigs = map[string]func(*testing.T, uint64) *rig{
	"own files": func(t *testing.T, seed uint64) *rig { return newMirroredRig(t, seed).withPast() },
	"journal":   func(t *testing.T, seed uint64) *rig { return newMirroredRig(t, seed).withJournal(smallRing).withPast() },
}

func (r *rig) withPast() *rig {
	r.roomy()
	for range 20 {
		r.give(3000, false, false)
	}
	r.mustSave()
	return r
}

func (r *rig) erase() { r.give(10, true, true) }

// refill stops if the process is killed.
func (r *rig) refill() {
	const frames = 4
	r.erase()
	for i := range frames {
		if r.give(9000, i == 0, i == frames-1); !r.settle() {
			return
		}
	}
}

// A restart finds the old log, or the erasure and a beginning of the new one, or that whole. It never finds damage.
func TestACrashAtEachOperationOfARefill(t *testing.T) {
	t.Parallel()
	for name, newRig := range standbyRigs {
		dry := newRig(t, 1)
		first := dry.fs.ops + 1
		dry.refill()
		for op := first; op <= dry.fs.ops+1; op++ {
			r := newRig(t, 1)
			r.story = fmt.Sprint(name, ", operation ", op)
			r.fs.rand = rand.New(rand.NewPCG(1, uint64(op)))
			r.fs.fault = faultAt(op, 0, 0)
			r.refill()
			r.restartEveryWay()
		}
	}
}

// The old log would otherwise come back, and its machine would vouch for it again.
func TestAnErasureWhoseSyncIsDroppedIsNoticed(t *testing.T) {
	r := standbyRigs["own files"](t, 1)
	files := map[*inode][]byte{}
	for name, f := range r.fs.find(testLog).entries {
		if IsSegment(name) {
			files[f] = bytes.Clone(f.disk)
		}
	}
	r.erase()
	r.syncOnly()
	for f, before := range files {
		f.disk = before
	}
	r.fs.root.losePower()
	r.expectDamage()
}

func TestAnErasureOutlastsEitherDroppedSyncOfTheJournal(t *testing.T) {
	for lane := range lanes {
		r := standbyRigs["journal"](t, 1)
		if err := r.journal.settle(); err != nil {
			t.Fatal(err)
		}
		r.erase()
		_, syncs := r.lossesOf(r.syncOnly)
		syncs[len(syncs)-lanes+lane]()
		r.fs.root.losePower()
		r.mustOpen()
	}
}
