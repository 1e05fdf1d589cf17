package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

func TestANodeThatItsLostStandbyLeftBehindKeepsItsReplicas(t *testing.T) {
	hosting := func() *topology.Topology {
		net := pairedNetwork(plan.TrustAlways)()
		net.Edges[pairedEdge].Steward = plan.Prefer
		return net
	}
	scriptOn(t, hosting, 5, func(s *stage) {
		c := &couple{stage: s, own: s.Machines[pairedEdge], standby: s.Machines[s.Plan().Halves(pairedEdge)[1]]}
		c.own.PowerOff()
		c.serves(10*time.Second, "the standby serves")
		c.demand("out", pairedEdge)
		c.Run(2 * time.Second)
		c.loseDisk(c.standby)
		c.StartOn(c.own)
		c.Run(2 * time.Second)
		hosted := c.Node(pairedEdge).Hosted()
		if len(hosted) == 0 {
			c.fatalf("the edge is no member of any steward")
		}
		adopt := func(next *plan.Plan, err error) {
			if err != nil {
				c.fatalf("%v", err)
			}
			c.propose(next)
			c.within(5*time.Second, "the plan is adopted", func() bool { return c.Node(pairedEdge).Plan().Version == next.Version })
		}
		adopt(placement.Survey{}.Drain(c.Plan(), c.standby.ID, c.Time()))
		c.Check.Insists(c.own)
		home, _ := c.Plan().Home(pairedEdge)
		leader, _, _ := c.Leader(home)
		c.cut(c.Machines[leader], c.own) // Another steward is the first to say that the edge got further.
		adopt(placement.Retire(c.Plan(), c.standby.ID))
		c.own.PowerOff() // Its replicas must be vouched for again.
		c.StartOn(c.own)
		c.After(time.Second, c.HealAll)
		c.Await(10*time.Second, tick, func() bool {
			for _, id := range hosted {
				if v, has := c.Node(pairedEdge).Steward(id, false); !has || !slices.Contains(v.Voters, pairedEdge) {
					c.fatalf("the node has discarded its replica of steward %d", id)
				}
			}
			return false
		})
		c.serves(time.Second, "the edge's own node serves")
	})
}
