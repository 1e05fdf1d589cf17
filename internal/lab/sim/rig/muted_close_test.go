package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// A resumed leader says nothing to its stewards until it has synced a frame, so what it hands back meanwhile is not yet logged at its close.
func TestALeaderThatIsMutedStopsWithAReturnThatItsLogLacks(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		had := c.Share(pairedEdge, north).Quota
		c.standby.PowerOff()
		c.own.Kill()
		c.own.Disk.SetHealth(world.Stalled)
		c.StartOn(c.own)
		c.edit(func(net *topology.Topology) { net.Links[north].Capacity = 10 * unit.Mbps })
		c.within(5*time.Second, "it hands back its slack", func() bool { return c.Share(pairedEdge, north).Quota < had })
		c.own.Stop(nil)
		c.Run(2 * time.Second)
		c.own.Disk.SetHealth(world.Healthy)
		c.within(10*time.Second, "it stops", func() bool { return !c.own.Up() })
		c.StartOn(c.own)
		c.StartOn(c.standby)
		c.pairsAgain()
		c.hasLostNothing(0)
	})
}
