package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// swapDiskAfterAClose stops the first edge so that only one backup has its close, and starts it on an empty disk with that one cut off.
func (c *cluster) swapDiskAfterAClose(old world.Health) {
	c.t.Helper()
	backups := c.node(0).Plan().Nodes[0].Backups
	c.must(0, c.reserve("tv", mbps))
	c.Run(time.Second)
	c.cutOff[backups[0]] = true
	c.Run(3 * time.Second)
	c.must(0, c.reserve("tv", mbps))
	c.Machines[0].Disk.SetHealth(old)
	stopping := c.node(0)
	c.stopCleanly()
	if err := stopping.Unbacked(); err != nil {
		c.t.Fatal(err)
	}
	c.Run(20 * time.Second)
	c.cutOff[backups[0]], c.cutOff[backups[1]] = false, true
	c.Machines[0].Disk.Wipe()
	c.start(0)
}

func TestANewFolderWaitsForTheOnlyBackupThatHasItsClose(t *testing.T) {
	for name, story := range map[string]struct {
		old       world.Health
		meanwhile func(*cluster)
	}{
		"a moment late":           {world.Healthy, func(*cluster) {}},
		"much later":              {world.Healthy, func(c *cluster) { c.Run(25 * time.Second) }},
		"the old disk had failed": {world.Full, func(c *cluster) { c.Run(25 * time.Second) }},
		"the process crashes":     {world.Healthy, func(c *cluster) { c.Run(2 * time.Second); c.Machines[0].Kill(); c.start(0) }},
		"the process is paused": {world.Healthy, func(c *cluster) {
			c.Run(2 * time.Second)
			c.Machines[0].Pause()
			c.Run(35 * time.Second)
			c.Machines[0].Resume()
		}},
		"the stewards are late too": {world.Healthy, func(c *cluster) {
			for _, m := range c.Machines[1:] {
				c.cutOff[m.ID] = m.ID != c.node(0).Plan().Nodes[0].Backups[0]
			}
			c.Run(10 * time.Second)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{edges: 12})
			c.swapDiskAfterAClose(story.old)
			story.meanwhile(c)
			c.Run(time.Second)
			clear(c.cutOff)
			c.ready(0)
			c.Run(3 * time.Second)
			events, _ := c.events(call.EventCursor{})
			if v := c.node(0).Edge(); len(v.Fences) > 0 || v.DoubtUntil != 0 || len(events) != 2 {
				t.Errorf("it is %s, with %d fences and %d of 2 events", v.Stage, len(v.Fences), len(events))
			}
		})
	}
}

func TestACloseThatNoDiskSavesIsAnnouncedAgain(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	c.must(0, c.reserve("tv", mbps))
	c.cutOff[c.node(0).Plan().Nodes[0].Backups[0]] = true
	blocked, times := c.Net.Blocked, map[time.Duration]bool{}
	c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		if hello, ok := m.(*wire.Hello); ok && hello.Closed != 0 {
			times[c.Now().Truncate(time.Second)] = true
		}
		return blocked(from, to, m)
	}
	c.Machines[0].Disk.SetHealth(world.Full)
	if c.stopCleanly(); len(times) < 3 {
		t.Errorf("a new leader hears of the close only at %v", times)
	}
}

func TestAnOperatorCanEndTheWaitForAClosedCopy(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	c.swapDiskAfterAClose(world.Healthy)
	c.Run(3 * time.Second)
	c.Machines[0].Do(func() {
		if !c.node(0).VouchForEdge() {
			t.Error("the edge is not waiting")
		}
	})
	c.within(time.Second, "it serves", func() bool { return c.node(0).Edge().Ready })
}

// The start cannot tell that backup from one that is gone for good.
func TestKnownIssueAClosedCopyThatComesAfterTheWaitIsOnlyMerged(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	c.swapDiskAfterAClose(world.Healthy)
	c.Run(32 * time.Second)
	clear(c.cutOff)
	c.Run(5 * time.Second)
	if v := c.node(0).Edge(); !v.Ready || v.Restored != 2 || len(v.Fences) == 0 {
		t.Fatalf("this is no longer a known issue: %+v", v)
	}
	t.Log("expected to fail: an edge is fenced although a backup has its closed log")
}
