package wal

import "testing"

func TestDropUnsyncedTakesNoSavedFrame(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		r := newMixedRig(t, seed)
		r.fs.fault = faultAt(r.fs.ops+r.rand.IntN(100), 0, 0)
		r.work(4)
		r.fs.fault = nil
		if err := dropUnsynced(r.fs, "logs"); err != nil {
			t.Fatal(err)
		}
		r.mustOpen()
		r.restartEveryWay()
	}
}

func TestDropUnsyncedTakesWhatWasOnlyWritten(t *testing.T) {
	r := newRig(t, 1)
	r.give(100, false, false)
	r.mustSave()
	r.give(100, false, false)
	if r.w.stage() != nil || r.w.write() != nil || dropUnsynced(r.fs, "logs") != nil {
		t.Fatal("an operation failed")
	}
	r.given = r.given[:1]
	r.mustOpen()
}
