package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
)

func TestKnownIssueARestartOnAFullDiskLosesEvents(t *testing.T) {
	t.Parallel()
	f, space := keenReader{cluster: newCluster(t, network{})}, &disk.Space{Spare: 100 << 20}
	f.compactOnAFullDisk(space)
	f.Machines[0].Kill()
	space.Claimed = 0
	f.start(0)
	f.ready(0)
	f.Run(time.Minute)
	if got := withoutRenewals(f.lag(call.EventCursor{})); len(got) >= len(f.records) {
		t.Errorf("a reader gets all %d records", len(got))
	}
	if a := f.ask(0, call.Request{Op: call.ListEvents, PastGaps: true}); len(a.Page.Gaps) == 0 {
		t.Error("a reader is told of no gap")
	}
}

func TestKnownIssueAFlippedBitChangesAVolumeFromBeforeFinishUpgrade(t *testing.T) {
	if foundClusterAt(t, plan.FrontDoorFeatures, network{edges: 1}.parse(t), littleMemory, 1).misreadVolume() == nil {
		t.Error("every flipped bit is noticed")
	}
}
