package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// crashAfterVerdict stops the first edge cleanly, and kills its next start between its start record and its check-in.
func (c *cluster) crashAfterVerdict() {
	c.stopCleanly()
	defer hold[*wire.CheckIn](c)()
	c.start(0)
	if c.Run(3 * time.Second); c.node(0).Edge().Stage != view.Judged {
		c.t.Fatalf("the edge waits for %s", c.node(0).Edge().Waiting)
	}
	c.Machines[0].Kill()
}

// findOrigins has the first edge's next starts find these of its disk, in turn.
func (c *cluster) findOrigins(found ...disk.Binding) {
	open := c.Open
	c.Open = func(b world.Boot) (world.Process, error) {
		b.Disk, found = found[0], found[1:]
		return open(b)
	}
}

func (c *cluster) expectBreak(want bool) {
	c.t.Helper()
	c.start(0)
	if c.ready(0); c.node(0).Edge().InDoubt != want {
		c.t.Errorf("the start says that %s", c.node(0).Edge().Start)
	}
}

func TestACleanRebootAfterACrashInAStartIsNoBreak(t *testing.T) {
	c := newCluster(t, network{untrusted: true})
	c.must(0, c.reserve("tv", mbps))
	c.crashAfterVerdict()
	c.cutOff[0] = true
	c.start(0)
	c.Run(time.Second)
	_ = c.stop(0)
	c.Machines[0].PowerOff()
	c.cutOff[0] = false
	c.expectBreak(false)

	c.Machines[0].PowerOff()
	c.expectBreak(true)
}

var moved, movedEarlier = disk.Binding{Origin: disk.Foreign}, disk.Binding{Origin: disk.Foreign, Recalled: true}

func TestACrashJustAfterAMoveIsNoBreakUnlessTheFolderMovesAgain(t *testing.T) {
	for _, next := range []disk.Binding{movedEarlier, moved} {
		c := newCluster(t, network{untrusted: true})
		c.must(0, c.reserve("tv", mbps))
		c.findOrigins(moved, next)
		c.crashAfterVerdict()
		c.expectBreak(next == moved)
	}
}

func TestACrashDoesNotMakeAClonedBootMarkCount(t *testing.T) {
	c := newCluster(t, network{untrusted: true})
	c.must(0, c.reserve("tv", mbps))
	c.findOrigins(moved, movedEarlier)
	c.Machines[0].Kill()
	c.start(0)
	c.Machines[0].Kill()
	c.expectBreak(true)
}

func TestAPowerLossAtAnyMomentAfterAMoveIsNoBreakOnATrustedDisk(t *testing.T) {
	for _, moment := range []func(e view.Edge) bool{
		func(e view.Edge) bool { return e.Run != 0 },
		func(e view.Edge) bool { return e.Stage >= view.Judged },
		func(e view.Edge) bool { return e.Stage >= view.Judged && e.Saved.Run == e.Written.Run },
		func(e view.Edge) bool { return e.Ready },
	} {
		c := newCluster(t, network{})
		c.must(0, c.reserve("tv", mbps))
		c.stopCleanly()
		c.Machines[0].PowerOff()
		c.Machines[0].Disk.Restore(c.Machines[0].Disk.Image())
		c.start(0)
		if !c.Await(5*time.Second, 50*time.Microsecond, func() bool { return moment(c.node(0).Edge()) }) {
			t.Fatalf("the edge waits for %s", c.node(0).Edge().Waiting)
		}
		c.Machines[0].PowerOff()
		c.expectBreak(false)
	}
}

// The start record has reopened the log, and the folder is still noted as a copy.
func TestAPowerLossBeforeAMoveIsBoundBreaksOnlyIfMoreSpeaksAgainstTheDisk(t *testing.T) {
	for _, tc := range []struct {
		first, next       disk.Finding
		untrusted, breaks bool
	}{{first: 1, next: 1}, {first: 1, next: 2, breaks: true}, {breaks: true}, {first: 1, next: 1, untrusted: true, breaks: true}} {
		c := newCluster(t, network{untrusted: tc.untrusted})
		c.must(0, c.reserve("tv", mbps))
		first, next := moved, movedEarlier
		first.Finding, next.Finding = tc.first, tc.next
		c.findOrigins(first, next)
		c.crashAfterVerdict()
		c.Machines[0].PowerOff()
		c.expectBreak(tc.breaks)
	}
}
