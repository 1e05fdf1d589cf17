package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

func TestALostAdmitThatIsReleasedStaysEndedWhenLastingTombstonesRunOut(t *testing.T) {
	c := startCluster(t, network{}, smallMachine, 1)
	c.must(0, c.reserve("tv", 8*mbps))
	c.Run(time.Second)
	lost := c.loseDiskAfter(func() call.Reservation { return c.must(0, c.reserve("tv", mbps)) })
	c.flood(func() call.Request { return call.Request{Op: call.Release, ID: c.reserve("", 0).ID} })
	c.Run(2 * call.DeadTime)
	c.release(0, lost)
	c.Run(2 * call.DeadTime)
	c.expectOutcome(regaining(lost), call.MaybeLost)
	c.reboot()
	c.expectOutcome(regaining(lost), call.MaybeLost)
	c.must(0, c.reserve("tv", mbps))
}

func TestALostAdmitThatIsReleasedStaysEndedWhenMaxTTLIsRaised(t *testing.T) {
	for _, raisedAfter := range []time.Duration{time.Second, 200 * time.Second} {
		c, again := releaseALostAdmit(t)
		c.Run(raisedAfter)
		c.apply(network{})
		c.Run(200 * time.Second)
		c.expectOutcome(again, call.MaybeLost)
		c.reboot()
		c.expectOutcome(again, call.MaybeLost)
	}
}
