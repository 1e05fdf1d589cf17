package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestARetiredStandbyTakesNoEventsWithIt(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		c.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.Piece](m) }
		c.own.PowerOff()
		c.serves(silentTakeover, "the standby serves")
		for rate := range unit.Kbps(1000) { // These are more events than the log holds.
			c.ask(pairedEdge, call.Request{Op: call.Modify, ID: c.kept[0], Rate: 1 + rate})
		}
		c.StartOn(c.own)
		c.pairsAgain()

		c.edit(func(net *topology.Topology) { net.Edges[pairedEdge].Standby = nil })
		c.After(2*time.Second, func() { c.Net.Blocked = nil })
		c.within(time.Minute, "the standby can go", func() bool { return c.Check.View(c.own).Pair.SparesOther() })
		next, err := placement.Retire(c.Plan(), c.standby.ID)
		if err != nil {
			c.fatalf("%v", err)
		}
		c.propose(next)
		c.standby.PowerOff()
		c.Run(15 * time.Second)
		for page := new(call.Page); !page.CaughtUp; {
			a := c.ask(pairedEdge, call.Request{Op: call.ListEvents, After: page.After, Limit: call.MaxPageSize, PastGaps: true})
			if page = a.Page; a.Outcome != call.OK || len(page.Gaps) > 0 {
				c.fatalf("the older events read as %+v, with %+v", a.Outcome, page)
			}
		}
	}, func(s *stage) { s.Memory, s.Check.FewEvents = 256<<10, true })
}
