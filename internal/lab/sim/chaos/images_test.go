package chaos

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// A trusted disk holds a frame for a while before its node counts it as saved.
func TestABackupIsNoWitnessAgainstAnImageThatHasAllOfItsCopy(t *testing.T) {
	witnesses := 0
	for seed := range uint64(10) {
		run := newTrial(seed, nil)
		run.first = run.Plan()
		var images []*image
		run.Watch = func(m *world.Machine) {
			if run.watch(m); m.ID == 0 {
				images = append(images[max(0, len(images)-20):], run.imageOf(m))
			}
			for _, im := range images {
				end := run.custody.of(0).of(lastOf(im.edge))
				if end == nil || !run.witnessed(0, im) {
					continue
				}
				witnesses++
				if !slices.ContainsFunc(im.backups, func(keeper unit.NodeID) bool { return run.BackedUp(0, keeper).Pos > end.position() }) {
					t.Fatalf("seed %d: no backup has more than the position %d", seed, end.position())
				}
			}
		}
		if v := run.Play(func() { run.enrol(run.Machines, 0); run.startClients(); run.Run(3 * time.Second) }); v != nil {
			t.Error(v)
		}
	}
	if witnesses == 0 {
		t.Error("no backup was ever a witness")
	}
}
