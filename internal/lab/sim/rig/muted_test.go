package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// A resumed leader says nothing to its stewards until its standby has answered. It hears a grant meanwhile, spends that, and crashes again.
func TestALeaderThatAwaitsItsStandbyMarksTheGrantsThatItSpends(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		leader, kept := c.own, c.request("out", unit.Mbps, quarterHour)
		c.obtain(time.Second, "an admit", pairedEdge, kept)
		c.Run(2 * time.Second) // No statement is under way then.
		var late []func()
		hearsStandby := true
		mend := c.loseMessages(func(from, to unit.NodeID, m wire.Message) bool {
			if _, states := m.(*wire.Statement); states && to == leader.ID {
				late = append(late, func() { c.Node(to).Receive(from, m) })
				return true
			}
			_, asksHome := m.(*wire.Pair)
			return !hearsStandby && (from == c.standby.ID || asksHome)
		})
		had, _ := c.held(pairedEdge)
		large := c.request("out", had+unit.Mbps, quarterHour)
		c.promise(c.ask(pairedEdge, large).Reason == call.QuotaOnItsWay, refused, "the edge asks for no quota")
		c.within(time.Second, "the grant", func() bool { has, _ := c.held(pairedEdge); return has >= large.Rate+2*unit.Mbps })

		restart := func() {
			leader.Kill()
			c.StartOn(leader)
			c.Run(100 * tick)
		}
		c.Run(20 * tick)
		hearsStandby = false
		restart()
		large.Wait = time.Second
		c.AskOn(leader, large, func(*call.Answer) {})
		for _, arrive := range late {
			leader.Do(arrive)
		}
		c.Run(50 * tick)
		hearsStandby = true
		restart()

		c.promise(c.get(pairedEdge, large.ID).Outcome == call.OK, check.Stuck, "the grant was not spent")
		c.promise(c.ask(pairedEdge, kept).Outcome == call.OK, check.Lost, "a live reservation is not confirmed")
		mend()
	})
}
