package rig_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func (c *outpost) stopAndExpect(open bool) {
	c.t.Helper()
	process := c.Node(c.id)
	if c.stop(c.id); process.LeavesLogOpen() != open || open && !errors.Is(process.Unbacked(), node.ErrUnbacked) {
		c.fatalf("it has left its log open: %v, and says: %v", process.LeavesLogOpen(), process.Unbacked())
	}
}

// The stop comes so soon after the cut that nothing has gone unanswered yet.
func TestAnEdgeThatIsStoppedWhileCutOffGoesOnAtItsNextStart(t *testing.T) {
	for name, start := range map[string]func(c *outpost){
		"in the same boot": func(c *outpost) { c.StartOn(c.m); c.Run(100 * tick) },
		"after a reboot":   func(c *outpost) { c.reboot(3 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			atOutpost(t, plan.TrustAlways, func(c *outpost) {
				c.cutOff()
				for range 2 {
					c.stopAndExpect(true)
					start(c)
					c.expectToDecide()
				}
				c.expectToRejoin()
			})
		})
	}
}

// The old machine may yet boot and spend its quota, so the copy must not have that too.
func TestTheFolderOfAnEdgeThatWasStoppedWhileCutOffMovesOnlyBehindAFence(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		heal := c.cutOff()
		c.stopAndExpect(true)
		c.m.Unplugged = true
		heal()
		c.World.Replace(c.m).Disk.Restore(c.m.Disk.Image())
		c.Start(c.id)
		c.within(10*time.Second, "the copy breaks", c.inStage(c.id, view.InDoubt))
		c.obtain(2*time.Second, "the film is confirmed", c.id, c.film)
		if c.reboot(0); c.askHere(c.small()).Outcome != call.OK || !c.ShowsFence(c.id) { // The checker holds the fence to that.
			c.fatalf("the original admits nothing, or no fence covers it")
		}
	})
}

func TestAnEdgeThatIsNotKnownToBeCutOffClosesItsLog(t *testing.T) {
	for name, before := range map[string]func(c *outpost, home, backups []unit.NodeID){
		"only its backups answer": func(c *outpost, home, backups []unit.NodeID) {
			c.sever([]unit.NodeID{c.id}, slices.DeleteFunc(home, func(id unit.NodeID) bool { return slices.Contains(backups, id) }))
		},
		"only its home answers": func(c *outpost, _, backups []unit.NodeID) { c.sever([]unit.NodeID{c.id}, backups) },
		"all others have been stopped": func(c *outpost, _, _ []unit.NodeID) {
			for _, id := range c.Others(c.id) {
				c.stop(id)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			atOutpost(t, plan.TrustAlways, func(c *outpost) {
				home, _ := c.Plan().Home(c.id)
				before(c, c.members(home), c.Plan().Nodes[c.id].Backups)
				c.Run(5 * time.Second)
				c.stopAndExpect(false)
			})
		})
	}
}

func TestABackupsStopCountsOnlyUntilItIsBack(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		backup := c.Plan().Nodes[c.id].Backups[0]
		c.stop(backup)
		c.Start(backup)
		c.Run(2 * backupLimit)
		c.cutOff()
		c.stopAndExpect(true)
	})
}
