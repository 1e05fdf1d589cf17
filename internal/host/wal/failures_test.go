package wal

import (
	"syscall"
	"testing"
	"time"

	"headroom/internal/core/disk"
)

// failSyncs makes the next syncs fail.
func (r *rig) failSyncs(count int) {
	r.fs.fault = func(_ int, name string) error {
		if name != "sync" || count == 0 {
			return nil
		}
		count--
		return syscall.EIO
	}
}

func TestPassingFailuresDoNotGrowALog(t *testing.T) {
	r := newRig(t, 1)
	for range 100 {
		r.give(100, false, false)
		if r.mustSave(); len(r.w.live) > 2 {
			t.Fatalf("%d short frames take %d segments", r.saved, len(r.w.live))
		}
		r.failSyncs(1)
	}
	failing := r.w.current()
	r.failSyncs(lastingFailures)
	r.give(100, false, false)
	r.settle()
	if r.mustSave(); r.w.current() == failing {
		t.Error("the log stays in a segment that keeps failing")
	}
	r.restartEveryWay()
}

func TestAClockThatGoesBackHoldsUpNoSync(t *testing.T) {
	r := newRig(t, 1)
	r.saveSmall(1)
	k := newWorker(edgeLog, r.w, newCommitter(nil, Config{Log: quiet, Saved: func(_ disk.LogID, n int) { r.saved += n }}))
	for _, year := range []int{2200, 2030} {
		r.give(100, false, false)
		if k.step(time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)); r.saved != len(r.given) {
			t.Errorf("nothing is saved in %d", year)
		}
	}
}
