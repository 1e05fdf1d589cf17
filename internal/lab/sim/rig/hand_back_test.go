package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// A standby that is being removed closes its run, although its process goes on.
func TestARunThatHandsBackShowsAsClosedAndTakesNoOrder(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		c.own.Stop(func() { c.StartOn(c.own) })
		c.Run(time.Second)
		c.pairsAgain()
		shown := c.Check.View(c.standby).Written
		net := placement.Topology(c.Plan())
		net.Edges[pairedEdge].Standby = nil
		next, _, err := placement.Change(c.Plan(), net, c.Time())
		if err != nil {
			c.fatalf("%v", err)
		}
		closed := false
		c.Watch = func(m *world.Machine) {
			if m != c.standby {
				return
			}
			n := rig.NodeOn(m)
			if v := n.Edge(); v.Written.Run == shown.Run && v.Stage == view.Closed {
				closed = true
				if n.EndFences(shown.Incarnation, nil, disk.NeverAgain) == nil {
					c.t.Error("a closed run takes an order")
				}
			}
		}
		c.propose(next)
		c.within(5*time.Second, "the edge's own node has it back", func() bool { return c.Check.View(c.own).Pair.Leads })
		if !closed {
			c.fatalf("the run showed as open to its end")
		}
		c.keep()
		c.hasLostNothing(0)
	})
}
