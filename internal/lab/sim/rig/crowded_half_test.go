package rig_test

import (
	"strings"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// crowdable lets a story have other files take a machine's free space. Its log keeps enough to end reservations.
func (c *couple) crowdable() map[unit.NodeID]bool {
	crowded := map[unit.NodeID]bool{}
	c.Space = func(id unit.NodeID) disk.Space {
		if crowded[id] {
			return disk.Space{Spare: 350 << 10}
		}
		return disk.Space{Spare: 1 << 40}
	}
	for _, id := range c.site() {
		c.Machines[id].Kill()
		c.Machines[id].HangUp()
		c.Start(id)
		c.Run(time.Second)
		c.pairsAgain()
	}
	return crowded
}

func crowdedCouples(t *testing.T, story func(c *couple, crowded map[unit.NodeID]bool)) {
	couples(t, plan.TrustNever, func(c *couple) {
		story(c, c.crowdable())
		c.hasLostNothing(0)
	})
}

func TestALeaderWhoseDiskFillsHandsOverToAHalfWithRoom(t *testing.T) {
	crowdedCouples(t, func(c *couple, crowded map[unit.NodeID]bool) {
		for range 2 {
			leader, follower := c.roles()
			crowded[leader.ID], crowded[follower.ID] = true, false
			c.Run(2 * time.Second)
			c.serves(tick*50, "the half with room admits")
			c.pairsAgain()
		}
	})
}

func TestHalvesWhoseDisksAreBothFullDoNotPassTheLeadAround(t *testing.T) {
	crowdedCouples(t, func(c *couple, crowded map[unit.NodeID]bool) {
		leader, follower := c.roles()
		run := c.Node(leader.ID).Edge().Run
		crowded[follower.ID] = true
		c.Run(time.Second)
		crowded[leader.ID] = true
		c.Run(5 * time.Second)
		if now := c.Node(leader.ID).Edge(); now.Run != run || !now.DiskCrowded {
			c.fatalf("the leader of run %d is now %+v", run, now)
		}
	})
}

func TestALeaderSaysThatItsStandbysDiskIsFull(t *testing.T) {
	crowdedCouples(t, func(c *couple, crowded map[unit.NodeID]bool) {
		leader, follower := c.roles()
		crowded[follower.ID] = true
		follower.Disk.SetHealth(world.Full)
		c.Run(3 * time.Second)
		c.keep()
		if why := c.Node(leader.ID).Edge().Pair.Why; !strings.Contains(why, "disk") {
			c.fatalf("it is unpaired because %q", why)
		}
	})
}
