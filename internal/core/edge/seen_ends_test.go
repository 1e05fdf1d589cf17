package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// eachLoss runs a test with each way into a doubt that loses no record.
func eachLoss(t *testing.T, test func(c *cluster, lose func())) {
	t.Run("a power loss", func(t *testing.T) {
		c := newCluster(t, network{untrusted: true})
		test(c, c.reboot)
	})
	t.Run("a power loss in doubt", func(t *testing.T) {
		c := newCluster(t, network{untrusted: true})
		c.reboot()
		c.Run(2 * call.DeadTime)
		test(c, c.reboot)
	})
	t.Run("a lost disk", func(t *testing.T) {
		c := newCluster(t, network{})
		test(c, func() {
			c.Run(30 * tick)
			c.Machines[0].PowerOff()
			c.wipe(0)
		})
	})
}

func TestAReleasedReservationWhoseRevisionRanAheadIsNotRegained(t *testing.T) {
	eachLoss(t, func(c *cluster, lose func()) {
		id := c.must(0, c.reserve("tv", 8*mbps)).ID
		c.mustAll(2000, func(i int) call.Request {
			return call.Request{Op: call.Modify, ID: id, Rate: 8*mbps - 1 - unit.Kbps(i%2)}
		})
		released := c.get(0, id)
		c.release(0, released)
		c.Run(time.Second)
		lose()
		c.Run(2 * call.DeadTime)
		c.expectOutcome(regaining(released), call.MaybeLost)
	})
}

func TestAnExpiryThatWasSeenJustBeforeALossIsNotUndone(t *testing.T) {
	eachLoss(t, func(c *cluster, lose func()) {
		expired := c.must(0, c.reserve("tv", 8*mbps, lasting(2*time.Second)))
		c.within(3*time.Second, "it expires", func() bool { return c.ask(0, regaining(expired)).Outcome == call.NotFound })
		lose()
		for _, wait := range []time.Duration{time.Second, 2 * call.DeadTime} {
			c.Run(wait)
			c.expectOutcome(regaining(expired), call.MaybeLost)
		}
	})
}
