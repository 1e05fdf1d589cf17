package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

func TestTheSoundHalfOfAPairComesToLead(t *testing.T) {
	t.Parallel()
	type ailment func(*couple, *world.Machine) // It leaves a machine running and in touch, but unable to begin a run.
	bootsOffBy := func(step time.Duration) ailment {
		return func(c *couple, m *world.Machine) {
			m.PowerOff()
			m.Clock.Step = step
			c.StartOn(m)
		}
	}
	ailments := map[string]ailment{
		"a clock ahead":  bootsOffBy(time.Minute),
		"a clock behind": bootsOffBy(-time.Minute),
		"a stalled disk": func(_ *couple, m *world.Machine) { m.Disk.SetHealth(world.Stalled) },
		"a full disk":    func(_ *couple, m *world.Machine) { m.Disk.SetHealth(world.Full) },
	}
	stories := map[string]func(*couple, ailment){
		"on the leader": func(c *couple, ail ailment) { ail(c, c.own) },
		"on the standby as the leader crashes": func(c *couple, ail ailment) {
			ail(c, c.standby)
			c.own.Kill()
			c.own.HangUp()
			c.Run(time.Second)
			c.StartOn(c.own)
		},
		"on the standby before the leader is upgraded": func(c *couple, ail ailment) {
			ail(c, c.standby)
			c.Run(3 * time.Second)
			c.own.Stop(func() { c.StartOn(c.own) })
		},
		"on the leader as both reboot": func(c *couple, ail ailment) {
			c.own.PowerOff()
			c.standby.PowerOff()
			c.StartOn(c.own)
			ail(c, c.own)
			c.StartOn(c.standby)
		},
	}
	for what, ail := range ailments {
		for when, story := range stories {
			t.Run(what+" "+when, func(t *testing.T) {
				couples(t, plan.TrustAlways, func(c *couple) {
					c.Run(3 * time.Second)
					story(c, ail)
					c.Run(4 * time.Second)
					c.serves(time.Second, "the sound half serves")
					c.hasLostNothing(0)
				})
			})
		}
	}
}

func TestAStandbyThatLosesHomeAmidItsTakeoverMakesWay(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		c.own.Kill()
		c.own.HangUp()
		c.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			_, checksIn := m.(*wire.CheckIn)
			return from == c.standby.ID && checksIn
		}
		c.Run(promptTakeover)
		c.standby.Shuns = c.Others(c.site()...)
		c.StartOn(c.own)
		c.Run(5 * time.Second)
		c.serves(time.Second, "the other half serves")
		c.hasLostNothing(0)
	})
}
