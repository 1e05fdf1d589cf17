package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func pairUnderOneMachine() *topology.Topology {
	net := pairedNetwork(plan.TrustAlways)()
	net.Edges, net.Stewards = net.Edges[:1], []topology.Edge{{ID: "machine", Region: "north"}}
	return net
}

// The standby must ask other nodes before it heeds that machine, and its leader is the only one to ask.
func TestAStandbyTakesOverUnderOneStewardMachine(t *testing.T) {
	scriptOn(t, pairUnderOneMachine, 2, func(s *stage) {
		c := coupleOn(s)
		for range 2 {
			leader, follower := c.roles()
			c.loseDisk(follower)
			follower.Shuns = c.Plan().Hosts() // So its start hears nothing of them before it follows.
			c.StartOn(follower)
			c.Run(time.Second)
			c.pairsAgain()
			follower.Shuns = nil
			c.Run(2 * time.Second)
			leader.PowerOff()
			c.serves(silentTakeover, "the other half serves")
			c.StartOn(leader)
			c.pairsAgain()
		}
		c.hasLostNothing(0)
	})
}

// takeOverAsHomeIsCloned has the standby take a number from its home, and check in with a clone that lacks it.
// That has lost no promise, so no node speaks against it. The old leader answers its canvass, but has yet to follow or to ask for a number.
func (c *couple) takeOverAsHomeIsCloned() {
	home, before, cuts := c.Plan().Hosts()[0], c.Check.View(c.own).Run, c.Net.Blocked
	original := c.Machines[home]
	c.own.PowerOff()
	c.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { _, is := m.(*wire.CheckIn); return is }
	c.Run(100 * time.Millisecond)
	c.Replace(home).Disk.RollBack(original.Disk.Image())
	c.within(5*time.Second, "the original gives the standby a number", func() bool { return c.Check.View(c.standby).Run > before })
	original.PowerOff()
	c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		_, asks := m.(*wire.TakeNumber)
		return asks && from == c.own.ID || from == c.standby.ID && to == c.own.ID
	}
	c.Start(home)
	c.StartOn(c.own)
	c.serves(5*time.Second, "the standby serves")
	c.Net.Blocked = cuts
}

func TestARunPairsWhoseNumberItsHomeHasForgotten(t *testing.T) {
	scriptOn(t, pairUnderOneMachine, 2, func(s *stage) {
		c := coupleOn(s)
		c.takeOverAsHomeIsCloned()
		c.pairsAgain()
		c.hasLostNothing(0)
	})
}

func TestARunWhoseNumberItsHomeHasForgottenIsTheOnlyHolder(t *testing.T) {
	scriptOn(t, pairUnderOneMachine, 2, func(s *stage) {
		c := coupleOn(s)
		c.takeOverAsHomeIsCloned()
		c.cut(c.standby, c.own)
		c.Run(10 * time.Second)
		c.hasLostNothing(0)
	})
}
