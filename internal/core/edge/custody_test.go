package edge_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/node"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
)

// In these tests a node says whether older events are safe elsewhere, and what it says is then relied on.

func (c *cluster) someBackupCaughtUp() bool {
	return slices.ContainsFunc(c.node(0).Edge().Backups, func(b view.Backup) bool { return b.CaughtUp })
}

func TestABackupThatIsCaughtUpHasTheEventsOfACut(t *testing.T) {
	t.Parallel()
	f := keenReader{cluster: startCluster(t, network{}, littleMemory, 1)}
	f.watch(3000)
	f.cutOff[0] = true
	f.watch(4000)
	f.cutOff[0] = false
	f.within(10*time.Second, "a backup catches up", f.someBackupCaughtUp)
	f.Machines[0].PowerOff()
	f.wipe(0)
	f.expectEveryRecord()
}

func TestABackupThatGetsNoVolumeIsNotCaughtUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, network{}, littleMemory, 1)
	release := c.blockPieces(everyPiece)
	c.sessions(6000)
	for range 120 {
		if c.Run(time.Second); c.someBackupCaughtUp() {
			t.Fatal("a backup reads as caught up")
		}
	}
	release()
	c.within(10*time.Second, "a backup catches up", c.someBackupCaughtUp)
}

// A node is retired once it keeps no former copy.
func TestDrainingBackupsKeepTheirCopiesUntilTheEventsAreElsewhere(t *testing.T) {
	t.Parallel()
	f := keenReader{cluster: startCluster(t, network{edges: 5}, littleMemory, 1)}
	f.watch(6000)
	f.Run(time.Second)
	smaller, former := f.withoutBackups(network{edges: 5})
	keeps := func(id unit.NodeID) bool { return slices.Contains(f.node(id).Edge().FormerCopies, 0) }
	release := f.blockPieces(everyPiece)
	f.wipe(0)
	f.applyTopology(smaller)
	if f.Run(2 * time.Minute); !keeps(former[0]) || !keeps(former[1]) {
		t.Fatal("a node that may have the only events could be retired")
	}
	release()
	f.within(time.Minute, "both could be retired", func() bool { return !slices.ContainsFunc(former, keeps) })
	for _, id := range append(slices.Clone(former), 0) {
		f.Machines[id].PowerOff()
	}
	f.wipe(0)
	f.expectEveryRecord()
}

func TestAStopKnowsOfOlderEventsOnEitherSide(t *testing.T) {
	t.Parallel()
	c := foundCluster(t, network{}.parse(t), littleMemory, 1)
	backup := c.node(0).Plan().Nodes[0].Backups[0]
	expect := func(id unit.NodeID, want error) {
		t.Helper()
		c.Run(5 * time.Second)
		if err := c.stop(id); !errors.Is(err, want) {
			t.Fatalf("the stop says %v, not %v", err, want)
		}
		c.start(id)
		c.ready(id)
	}
	release := c.blockPieces(everyPiece)
	c.sessions(6000)
	expect(0, node.ErrUnbacked)
	release()
	expect(0, nil)

	release = c.blockPieces(everyPiece)
	c.wipe(0)
	expect(backup, node.ErrUnbacked)
	release()
	expect(backup, nil)
}

func TestAStopClosesItsLogWhateverItWaitsFor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, network{edges: 3, untrusted: true}, 4*littleMemory, 1)
	c.admitMany(40_000, func(r *call.Request, n int) { r.ID, r.Rate = fmt.Sprintf("%0100d", n), 1 })
	c.Run(5 * time.Second)
	c.Net.Hop = world.Span{Min: 200 * tick} // The backups fetch volumes and the log for longer than the stop may take.
	for _, id := range c.node(0).Plan().Nodes[0].Backups {
		m := c.Machines[id]
		m.Kill()
		for _, log := range m.Disk.Logs() {
			if log.Kind == disk.Volume || log.Kind == disk.Backup || log.Kind == disk.SecondBackup {
				m.Disk.Corrupt(log)
			}
		}
		c.start(id)
	}
	c.Run(2 * time.Second)
	if err := c.stop(0); !errors.Is(err, node.ErrUnbacked) {
		t.Fatalf("the stop says %v", err)
	}
	c.Net.Hop = world.Span{Min: 2 * tick}
	if c.reboot(); c.node(0).Edge().InDoubt {
		t.Errorf("the next start breaks: %s", c.node(0).Edge().Start)
	}
}

func TestABackupWithNoRoomForOlderEventsIsNotCaughtUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, network{}, littleMemory, 1)
	first := c.node(0).Plan()
	c.Open = func(b world.Boot) (world.Process, error) {
		config := b.Config(first)
		config.Space = func() disk.Space { return disk.Space{Spare: 100 << 20, Claimed: 100 << 20} }
		return node.Open(config, b.Env, b.Logs, b.Now)
	}
	for _, id := range first.Nodes[0].Backups {
		c.Machines[id].Kill()
		c.start(id)
	}
	c.sessions(6000)
	for range 70 {
		if c.Run(time.Second); c.someBackupCaughtUp() {
			t.Fatal("a backup reads as caught up")
		}
	}
	if err := c.stop(0); !errors.Is(err, node.ErrUnbacked) {
		t.Fatalf("the backups lack events, but the stop says %v", err)
	}
}

func TestABackupOfAnEdgeWhoseDiskHasFailedKeepsItsFolder(t *testing.T) {
	t.Parallel()
	c := newCluster(t, network{})
	backup := c.node(0).Plan().Nodes[0].Backups[0]
	c.sessions(100)
	c.Machines[0].Disk.SetHealth(world.Full)
	c.expectOutcome(call.Request{Op: call.Release, ID: "any"}, call.Unavailable)
	if err := c.stop(backup); !strings.Contains(fmt.Sprint(err), "a copy of the log") {
		t.Errorf("the stop says %v", err)
	}
}
