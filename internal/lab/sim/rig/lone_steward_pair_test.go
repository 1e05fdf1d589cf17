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

func isCheckIn(m wire.Message) bool { _, is := m.(*wire.CheckIn); return is }

// numberAsHomeIsCloned has the standby take a number from its home, which then gives way to a clone that lacks it. It returns that clone's node.
func (c *couple) numberAsHomeIsCloned() unit.NodeID {
	home, before := c.Plan().Hosts()[0], c.Check.View(c.own).Run
	original := c.Machines[home]
	c.own.PowerOff()
	c.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return isCheckIn(m) }
	c.Run(100 * time.Millisecond)
	c.Replace(home).Disk.RollBack(original.Disk.Image())
	c.within(5*time.Second, "the original gives the standby a number", func() bool { return c.Check.View(c.standby).Run > before })
	original.PowerOff()
	return home
}

// takeOverAsHomeIsCloned has the standby check in with that clone. That has lost no promise, so no node speaks against it.
// The old leader answers its canvass, but has yet to follow or to ask for a number.
func (c *couple) takeOverAsHomeIsCloned() {
	cuts := c.Net.Blocked
	home := c.numberAsHomeIsCloned()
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

// The clone gives the old leader the number that the standby has. The standby's check-in comes only after the old leader has admitted.
func TestOfTwoHalvesWithOneNumberOnlyTheRegisteredOneRuns(t *testing.T) {
	scriptOn(t, pairUnderOneMachine, 4, func(s *stage) {
		c := coupleOn(s)
		cuts := c.Net.Blocked
		home := c.numberAsHomeIsCloned()
		c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return from == c.standby.ID && (to == c.own.ID || isCheckIn(m))
		}
		number := c.Check.View(c.standby).Run
		c.Start(home)
		c.StartOn(c.own)
		if c.serves(10*time.Second, "the old leader serves"); c.Check.View(c.own).Run != number {
			c.fatalf("the old leader does not have the number %d", number)
		}
		c.Net.Blocked = cuts
		c.pairsAgain()
		c.hasLostNothing(0)
	})
}

// The standby has not heard of the other run when its check-in arrives, and the other run's comes later.
func TestAHalfWhoseNumberIsAnothersIsNotCheckedIn(t *testing.T) {
	scriptOn(t, pairUnderOneMachine, 4, func(s *stage) {
		c := coupleOn(s)
		cuts := c.Net.Blocked
		home := c.numberAsHomeIsCloned()
		number, asked, tied := c.Check.View(c.standby).Run, false, false
		c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			if r, is := m.(*wire.Register); is && r.Newest.Number == number && r.NewestOn.Has(pairedEdge, c.own.ID) {
				tied = true
			}
			_, numbers := m.(*wire.TakeNumber)
			if from != c.standby.ID || !isCheckIn(m) {
				return from == c.standby.ID && to == c.own.ID || from == c.own.ID && (isCheckIn(m) || numbers && !asked)
			}
			asked = true
			c.After(time.Second, func() { c.Machines[home].Do(func() { c.Node(home).Receive(from, m) }) })
			return true
		}
		c.Start(home)
		c.StartOn(c.own)
		c.within(10*time.Second, "the old leader has the number too", func() bool { return tied })
		c.confirmsNothing(c.standby, 3*time.Second)
		c.Net.Blocked = cuts
		c.pairsAgain()
		c.hasLostNothing(0)
	})
}
