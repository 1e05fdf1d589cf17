package daemon

import (
	"reflect"
	"testing"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/wal"
)

func TestTheLayoutOfADiskFollowsThePlan(t *testing.T) {
	p := &plan.Plan{Nodes: []plan.Node{
		{Backups: []unit.NodeID{3, 4}}, {Backups: []unit.NodeID{4, 3}}, {State: plan.Retired},
		{Backups: []unit.NodeID{1, 4}}, {Backups: []unit.NodeID{1}, FormerBackups: []unit.NodeID{3}},
	}}
	for self, want := range map[unit.NodeID]wal.Layout{
		0: {},
		3: {Copies: []disk.LogID{{Kind: disk.Backup, N: 0}, {Kind: disk.Backup, N: 1}}},
	} {
		if got := layoutOf(p, self); !reflect.DeepEqual(got, want) {
			t.Errorf("node %d has %+v", self, got)
		}
	}
}
