package chaos

import (
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// Each story begins with an edge that has one backup, and ends with a lie or an erasure that an earlier event must not excuse.
func TestCustodyForgetsItsExcuses(t *testing.T) {
	admitAndErase := func(run *trial, edge, keeper *world.Machine) {
		run.reserveLeast(edge, "r")
		run.Await(5*time.Second, time.Millisecond, func() bool {
			_, has := run.custody.live(run.custody.of(edge.ID), keeper.Disk.Synced(copyLog(edge.ID)))
			return len(has) > 0 && run.Check.Owed(edge.ID, "r")
		})
		held := keeper.Disk.Synced(copyLog(edge.ID))
		keeper.Disk.Wipe()
		run.custody.Synced(keeper, copyLog(edge.ID), held, []disk.Frame{{Trim: true}})
	}
	for name, c := range map[string]struct {
		want  check.Name
		story func(run *trial, edge, keeper *world.Machine)
	}{
		"a receipt for what a wipe has taken": {check.FalseCopy, func(run *trial, edge, keeper *world.Machine) {
			had := run.BackedUp(edge.ID, keeper.ID)
			keeper.PowerOff()
			run.wipeDisk(keeper)
			run.StartOn(keeper)
			run.custody.Sent(keeper, edge.ID, &wire.Receipt{Synced: had})
		}},
		"an admit after an order to erase that was lost": {check.CopyErased, func(run *trial, edge, keeper *world.Machine) {
			run.custody.Sent(edge, keeper.ID, &wire.Discard{})
			admitAndErase(run, edge, keeper)
		}},
		"an admit after a time with no backups": {check.CopyErased, func(run *trial, edge, keeper *world.Machine) {
			node := &run.Node(edge.ID).Plan().Nodes[edge.ID]
			node.Backups = nil
			run.custody.stepped(edge)
			node.Backups = []unit.NodeID{keeper.ID}
			admitAndErase(run, edge, keeper)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			if v := inOrder(c.story); v == nil || v.Name != c.want {
				t.Errorf("got %v, want %s", v, c.want)
			}
		})
	}
}
