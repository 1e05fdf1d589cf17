package main

import (
	"testing"
	"time"

	"headroom/verify/doors/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

func TestEachKindOfTakeoverLosesNothing(t *testing.T) {
	r, err := run(t.Context(), options{binary: rig.Binary, dir: t.TempDir(), takeovers: len(faults), rate: 300, calm: 2 * time.Second, seed: 1})
	rig.Check(t, err)
	rig.Check(t, r.print(t.Output()))
	if r.liveReads == 0 || r.fullest < 0.9 {
		t.Error("the run has shown nothing: no live reservation was read back, or no link was nearly full")
	}
}
