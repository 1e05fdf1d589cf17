package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/view"
	"headroom/internal/core/work"
	"headroom/internal/lab/sim/world"
)

func TestANewFolderWaitsForTheOnlyBackupThatHasItsClose(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		old       world.Health
		meanwhile func(*cluster)
	}{
		"a moment late":           {world.Healthy, func(*cluster) {}},
		"much later":              {world.Healthy, func(c *cluster) { c.Run(35 * time.Second) }},
		"the old disk had failed": {world.Full, func(c *cluster) { c.Run(25 * time.Second) }},
		"the process crashes":     {world.Healthy, func(c *cluster) { c.Run(2 * time.Second); c.Machines[0].Kill(); c.start(0) }},
		"the process is paused": {world.Healthy, func(c *cluster) {
			c.Run(2 * time.Second)
			c.Machines[0].Pause()
			c.Run(35 * time.Second)
			c.Machines[0].Resume()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{edges: 12, untrusted: story.old != world.Healthy}) // A trusted disk's close counts only once it has that.
			m, backups := c.Machines[0], c.node(0).Plan().Nodes[0].Backups
			c.must(0, c.reserve("tv", mbps))
			c.Run(time.Second)
			c.cutOff[backups[0]] = true
			c.Run(3 * time.Second)
			c.must(0, c.reserve("tv", mbps))
			m.Disk.SetHealth(story.old)
			c.stopCleanly()
			c.Run(20 * time.Second)
			c.cutOff[backups[0]], c.cutOff[backups[1]] = false, true
			m.Disk.Wipe()
			c.start(0)

			story.meanwhile(c)
			c.Run(time.Second)
			clear(c.cutOff)
			c.expectNoFence()
			if events, _ := c.events(call.EventCursor{}); len(events) != 2 {
				t.Errorf("it has %d of 2 events", len(events))
			}
		})
	}
}

func TestARunOfCrashesInACutKeepsALogToTheSizeOfItsCopies(t *testing.T) {
	t.Parallel()
	net := network{}.parse(t)
	net.CopySize = 2 << 20
	c := foundCluster(t, net, 0, 1)
	var ids []string
	for range 20 {
		ids = append(ids, c.batch()...)
	}
	c.cutOff[0] = true
	for range 10 {
		c.Machines[0].Kill()
		c.start(0)
		c.ready(0)
		for range 2 {
			if n := c.askEach(ids, call.Request{Op: call.Extend, TTL: hour}); n != len(ids) || n == 0 || c.logBytes() > net.CopySize {
				t.Fatalf("%d of %d are renewed, in a log of %d bytes", n, len(ids), c.logBytes())
			}
		}
		c.Run(time.Second)
	}
}

func TestCopiesWhoseDisksWereFullCatchUp(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	var ids []string
	for _, m := range c.Machines[1:] {
		m.Disk.SetHealth(world.Full)
		ids = append(ids, c.batch(lasting(hour))...)
		c.Run(15 * time.Second)
	}
	for _, m := range c.Machines[1:] {
		m.Disk.SetHealth(world.Healthy)
	}
	c.Run(10 * time.Second)
	for _, m := range c.Machines[1:] { // Only what they have synced counts.
		m.PowerOff()
		c.start(m.ID)
	}
	c.Run(5 * time.Second)
	c.wipe(0)
	if n := c.askEach(ids, call.Request{Op: call.Get}); n != len(ids) || n == 0 {
		t.Errorf("%d of %d reservations are restored", n, len(ids))
	}
}

// The node's replicas do nothing during a step of its edge.
func TestARunningEdgeThatBreaksKeepsToTheBudget(t *testing.T) {
	t.Parallel()
	c := newCluster(t, network{classes: threeClasses})
	c.admitMany(manyRestored, inFewGroups)
	n := c.node(0)
	c.Stepped = func(m *world.Machine) {
		if m.ID == 0 && n.StepCost() > work.StepBudget {
			t.Errorf("a step that leaves it %s costs %d, and the budget is %d", n.Edge().Stage, n.StepCost(), work.StepBudget)
		}
	}
	c.Machines[0].Do(n.DeclarePutBack)
	c.within(10*time.Second, "it has broken", func() bool {
		v := n.Edge()
		return v.Ready && v.Verdict == view.Broke && v.Live == manyRestored
	})
}
