package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

func (c *couple) declarePutBack(m *world.Machine) {
	c.Check.ExcuseOn(m)
	c.Check.Insists(m)
	m.Do(func() { c.Node(m.ID).DeclarePutBack() })
}

// One half insists on a break, and the other is the only holder, so home gives a number to either whenever it asks.
func TestHalvesThatMayBothStartDoNotSupersedeEachOtherForEver(t *testing.T) {
	t.Parallel()
	for name, bothInsist := range map[string]bool{"one insists": false, "both insist": true} {
		t.Run(name, func(t *testing.T) {
			couples(t, plan.TrustNever, func(c *couple) {
				c.Isolate([]unit.NodeID{c.own.ID})
				c.declarePutBack(c.own)
				c.serves(5*time.Second, "the standby takes over")
				c.Run(2 * time.Second)
				c.HealAll()
				for _, id := range c.Plan().Nodes[pairedEdge].Backups { // A break then outlasts several round trips to home.
					c.Machines[id].Lag = 200 * time.Millisecond
				}
				if bothInsist {
					c.declarePutBack(c.standby)
				}
				c.within(10*time.Second, "the edge breaks", func() bool { return c.Check.Counts.Breaks > 0 })
				c.within(30*time.Second, "the two pair", func() bool {
					leader, _ := c.roles()
					_, paired := c.Node(leader.ID).Lead()
					return paired
				})
			})
		})
	}
}

func TestHalvesThatBothInsistLetOneFinishABreakOfAnyLength(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		c.Isolate([]unit.NodeID{c.own.ID})
		c.declarePutBack(c.own)
		c.serves(5*time.Second, "the standby takes over")
		c.Run(2 * time.Second)
		c.HealAll()
		for _, id := range c.Plan().Nodes[pairedEdge].Backups {
			c.Machines[id].Lag = 25 * time.Second
		}
		c.declarePutBack(c.standby)
		c.within(5*time.Minute, "the edge breaks", func() bool { return c.Check.Counts.Breaks > 0 })
	})
}
