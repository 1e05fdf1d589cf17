package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

// In these tests an id has had two holders, and the edge knows that one of them was released.

// reuseInALateCopy has the edge restore an id's former holder. Only the late copy has its release, and its successor.
func (c *cluster) reuseInALateCopy(formerTTL, laterTTL time.Duration) (former, later call.Reservation, arrive func()) {
	request := c.reserve("tv", 8*mbps, lasting(formerTTL))
	former = c.must(0, request)
	arrive = c.loseDiskWithALateCopy(func() {
		c.release(0, former)
		c.Run(2 * call.DeadTime)
		request.TTL = laterTTL
		later = c.must(0, request)
		c.Run(time.Second)
		c.must(0, c.reserve("tv", mbps))
	})
	return former, later, arrive
}

// loseDiskForTheLateCopy has the edge start again from the copy that it has yet to read. The other one is then late.
func (c *cluster) loseDiskForTheLateCopy() {
	backups := c.node(0).Plan().Nodes[0].Backups
	c.Run(time.Second)
	c.Machines[0].PowerOff()
	c.cutOff[backups[0]], c.cutOff[backups[1]] = true, false
	c.wipe(0)
}

// See journal/bug-a-late-copy-ended-a-hidden-successor.md.
func TestAReleasedHolderThatLosesAMergeToItsSuccessorStaysEnded(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	former, later, arrive := c.reuseInALateCopy(hour, 2*call.DeadTime)
	c.must(0, rated(former, 2*mbps))
	c.loseDiskForTheLateCopy()
	later = c.must(0, rated(later, 3*mbps))
	arrive()
	c.Run(3 * call.DeadTime)
	c.expectOutcome(regaining(former), call.NotFound)
	c.must(0, regaining(later))
}
