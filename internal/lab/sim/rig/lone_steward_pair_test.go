package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

// The standby must ask other nodes before it heeds that machine, and its leader is the only one to ask.
func TestAStandbyTakesOverUnderOneStewardMachine(t *testing.T) {
	trial := func() *topology.Topology {
		net := pairedNetwork(plan.TrustAlways)()
		net.Edges, net.Stewards = net.Edges[:1], []topology.Edge{{ID: "machine", Region: "north"}}
		return net
	}
	scriptOn(t, trial, 2, func(s *stage) {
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
