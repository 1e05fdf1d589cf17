package placement_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func TestARefoundingOutranksAHistoryThatWasPutBack(t *testing.T) {
	snapshot, now := placement.Found(topology.Builtin(), "test"), unit.TimeOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	undone := must(placement.Refound(snapshot, plan.Arbiter, nil, now))(t)
	undone = must(placement.Refound(undone, plan.Arbiter, nil, now.Add(time.Minute)))(t)
	restored := must(placement.Refound(snapshot, plan.Arbiter, nil, now.Add(time.Hour)))(t)
	if !restored.Rank().After(undone.Rank()) {
		t.Errorf("%+v does not outrank %+v", restored.Rank(), undone.Rank())
	}
	if snapshot.Follows(undone) == nil {
		t.Error("a plan may take a steward's generation back")
	}
}

// This is expected to fail. Nothing but the time tells the two refoundings apart, since the first was undone with its disks.
func TestKnownIssueARefoundingByASlowClockIsOutrankedByAnUndoneOne(t *testing.T) {
	snapshot, now := placement.Found(topology.Builtin(), "test"), unit.TimeOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	undone := must(placement.Refound(snapshot, plan.Arbiter, nil, now))(t)
	if later := must(placement.Refound(snapshot, plan.Arbiter, nil, now.Add(-time.Hour)))(t); !undone.Rank().After(later.Rank()) {
		t.Errorf("%+v stands against %+v, so this is no longer a known issue", later.Rank(), undone.Rank())
	}
}
