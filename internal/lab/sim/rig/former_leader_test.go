package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/lab/sim/check"
)

// No other node has heard past the old disk, so only the boot mark can show it.
func TestAFormerLeaderThatIsPutBackWhileItFollowsDoesNotContinue(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		c.own.Pause()
		c.serves(silentTakeover, "the standby serves")
		c.own.Resume()
		c.Run(time.Second)
		c.pairsAgain()
		c.Run(time.Second)

		heal := c.Isolate(c.site())
		old := c.own.Disk.Image()
		c.keep()
		c.own.Kill()
		c.own.Disk.RollBack(old)
		c.standby.PowerOff()
		c.standby.Disk.Wipe()
		heal()
		for _, half := range c.site() {
			c.Check.Excuse(half)
			c.Start(half)
		}
		c.pairsAgain()
		if c.Check.Counts.Breaks == 0 {
			c.failf(check.Lost, "the edge goes on without an admit, and without a fence")
		}
	})
}
