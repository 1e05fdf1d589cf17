package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/lab/sim/world"
	"headroom/internal/serve/operator"
)

func (c *couple) healthy(m *world.Machine) bool {
	return operator.HindranceOf(new(c.Node(m.ID).Edge())) == operator.Unhindered
}

func TestACutOffLeaderFailsItsHealthCheckBeforeTheStandbyPassesIts(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		if !c.healthy(c.own) {
			c.fatalf("a paired leader fails its health check")
		}
		c.own.Unplugged = true
		if c.within(time.Second, "the standby passes", func() bool { return c.healthy(c.standby) }); c.healthy(c.own) {
			c.fatalf("both halves pass")
		}
	})
}

func TestALeaderPassesItsHealthCheckWhileASlowHomeDropsItsCrashedStandby(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		c.Net.Hop = world.Span{Min: 40 * time.Millisecond, Max: 41 * time.Millisecond}
		c.standby.Kill()
		c.standby.HangUp()
		if c.Await(time.Second, tick, func() bool { return !c.healthy(c.own) }) {
			c.fatalf("neither half passes")
		}
	})
}
