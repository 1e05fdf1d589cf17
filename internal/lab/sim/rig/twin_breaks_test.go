package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/rig"
)

// Home cannot tell the old machine from the new one, and the old one hears a late word that the leader has no log.
func TestAReplacedHalfThatRunsOnDoesNotBreakItsPair(t *testing.T) {
	keptEitherWay(t, pairedNetwork(plan.TrustAlways), func(s *stage, late bool) {
		c := coupleOn(s)
		c.leaveStandbyBehind()
		c.loseDisk(c.own)
		old, held := c.standby, c.own.ID
		var word wire.Message
		c.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			if said, ok := m.(*wire.Mirrored); ok && word == nil && from == c.own.ID && said.Heard != 0 && !said.Starting {
				word = m
			}
			_, asks := m.(*wire.TakeNumber)
			_, shows := m.(*wire.Alive) // The old machine would exit.
			return shows || asks && from == held
		}
		c.StartOn(c.own)
		c.within(5*time.Second, "the empty half says so", func() bool { return word != nil })
		held, old.Shuns = old.ID, []unit.NodeID{c.own.ID}
		c.standby = c.Replace(old.ID)
		c.Check.ExcuseOn(c.standby)
		c.StartOn(c.standby)
		c.pairsAgain()
		held = unit.NodeID(len(c.Machines))
		for range 10 {
			if c.Run(100 * time.Millisecond); late {
				old.Do(func() { rig.NodeOn(old).Receive(c.own.ID, word) })
			}
		}
		c.Run(5 * time.Second)
	})
}

// The old machine has its number while it is the only holder. The new one supersedes it and pairs, before a slow backup lets it end its start.
func TestAStartThatHasBeenSupersededBreaksToNoEffect(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		c.standby.PowerOff()
		c.keep()
		old := c.own
		image := old.Disk.Image()
		c.loseDisk(old)
		c.own = c.Replace(old.ID)
		c.own.Disk.Restore(image)
		c.Check.ExcuseOn(c.own)
		var held []func()
		cuts := c.Net.Blocked
		c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			_, seals := m.(*wire.Sealed)
			if seals && to == old.ID {
				held = append(held, func() { rig.NodeOn(old).Receive(from, &wire.Sealed{Number: 2, Seal: 2}) })
			}
			return seals
		}
		c.StartOn(old)
		c.Run(time.Second)
		old.Unplugged, c.Net.Blocked = true, cuts
		c.StartOn(c.own)
		c.StartOn(c.standby)
		c.pairsAgain()
		for _, answer := range held {
			old.Do(answer)
		}
		c.within(time.Second, "the old machine breaks", func() bool { return c.Check.Counts.Breaks == 2 })
		c.keep()
		c.hasLostNothing(2)
	})
}
