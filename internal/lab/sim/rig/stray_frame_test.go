package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

func TestALeaderIsNotPairedWithAStandbyThatItIsErasing(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		c.Run(time.Second)
		c.Ask(pairedEdge, c.request("out", 1, quarterHour), nil)
		c.own.KillKeeping(keepNothing)
		c.Run(100 * tick)
		erased := false
		c.Net.Blocked = func(_, _ unit.NodeID, message wire.Message) bool {
			if m, ok := message.(*wire.Mirror); ok && m.Afresh {
				erased = true
				c.promise(!m.Paired, check.Unmirrored, "a leader calls itself paired as it erases its standby's log")
			}
			return false
		}
		c.StartOn(c.own)
		c.keep()
		c.promise(erased, check.Stuck, "a standby keeps a frame that its leader has lost")
		c.pairsAgain()
		c.hasLostNothing(0)
	})
}

func TestAnOvertakenWordOfTheLeaderDoesNotUnpairItsStandby(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		var early *wire.Mirror
		c.Net.Blocked = func(_, _ unit.NodeID, message wire.Message) bool {
			if m, ok := message.(*wire.Mirror); ok && !m.Waits {
				early = m
			}
			return false
		}
		c.standby.Pause()
		c.Run(time.Second)
		c.standby.Resume()
		c.pairsAgain()
		c.standby.Do(func() { c.Node(c.standby.ID).Receive(c.own.ID, early) })
		c.promise(c.InOrder(c.standby.ID), check.Stuck, "a paired standby believes a word from before the pairing")
	})
}

func TestAWordFromBeforeALeadersRunDoesNotDeposeIt(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		idle := map[unit.NodeID]*wire.Mirrored{}
		c.Net.Blocked = func(from, _ unit.NodeID, message wire.Message) bool {
			if m, ok := message.(*wire.Mirrored); ok && m.Heard != 0 && !m.Starting {
				idle[from] = m
			}
			return false
		}
		c.own.PowerOff()
		c.standby.PowerOff()
		c.Isolate(c.site())
		c.StartOn(c.own)
		c.StartOn(c.standby)
		c.Run(time.Second)
		c.HealAll()
		c.pairsAgain()
		leader, follower := c.roles()
		run := c.Check.View(leader).Run
		follower.Do(func() { c.Node(follower.ID).Receive(leader.ID, idle[leader.ID]) })
		c.Run(time.Second)
		c.promise(c.Check.View(leader).Run == run, check.Stuck, "a late message has deposed a sound leader")
	})
}
