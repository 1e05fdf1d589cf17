package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestADeposedStandbyThatHearsOnlyOfItsRetirementStillWaits(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		adopt := func(next *plan.Plan, err error) {
			if err != nil {
				c.fatalf("%v", err)
			}
			c.propose(next)
			c.within(10*time.Second, "the standby has the plan", func() bool { return c.Node(c.standby.ID).Plan().Version == next.Version })
		}
		c.own.Stop(func() { c.StartOn(c.own) })
		c.Run(time.Second)
		c.pairsAgain()
		c.keep()
		c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			switch m.(type) {
			case *wire.Ping, *wire.Pong, *wire.NewPlan:
				return false
			}
			return from == c.standby.ID || to == c.standby.ID
		}
		c.serves(silentTakeover, "the edge's own node serves")

		net := placement.Topology(c.Plan())
		net.Edges[pairedEdge].Standby = nil
		next, _, err := placement.Change(c.Plan(), net, c.Time())
		adopt(next, err)
		adopt(placement.Retire(c.Plan(), c.standby.ID))
		c.confirmsNothing(c.standby, 2*time.Second)
		c.standby.PowerOff()
		c.hasLostNothing(0)
	})
}
