package chaos_test

import (
	"testing"

	"headroom/internal/lab/sim/chaos"
	"headroom/internal/lab/sim/check"
)

// replayFailure expects a seed to fail. Any change to the nodes or the faults can give a seed another story,
// so a seed that passes proves no fix. journal/rare-seeds.md tells each story, from which it can be scripted.
func replayFailure(t *testing.T, seed uint64, want check.Name) {
	t.Helper()
	if v := chaos.Run(seed, nil).Violation; v == nil || v.Name != want {
		t.Errorf("seed %d no longer ends in %s, but in %v", seed, want, v)
	}
}

// The checker excuses an old image that passes for a power loss only in the break that first follows the Release.
func TestKnownIssueChaosFailsAnOldImageThatFollowsALostDisk(t *testing.T) {
	replayFailure(t, 800009067, check.Revived)
}
