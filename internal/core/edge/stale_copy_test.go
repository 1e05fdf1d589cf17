package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

// leaveABackupBehind cuts one backup off. The function that it returns wipes the edge, which then reads that one's copy before the other's.
func (c *cluster) leaveABackupBehind() (wipe func()) {
	backups := c.node(0).Plan().Nodes[0].Backups
	c.Run(time.Second)
	c.cutOff[backups[0]] = true
	return func() {
		c.Run(time.Second)
		c.Machines[0].PowerOff()
		c.cutOff[backups[0]], c.cutOff[backups[1]] = false, true
		c.wipe(0)
		c.cutOff[backups[1]] = false
		c.Run(10 * time.Second)
	}
}

func TestAStaleCopyOfAFormerHolderKeepsNoSuccessorOut(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	request := c.reserve("tv", 8*mbps)
	former := c.must(0, request)
	wipe := c.leaveABackupBehind()
	later := c.loseDiskAfter(func() call.Reservation {
		c.release(0, former)
		c.Run(2 * call.DeadTime)
		return c.must(0, request)
	})
	c.must(0, naming(call.Release, former))
	wipe()
	c.expectOutcome(regaining(former), call.NotFound)
	c.must(0, regaining(later))
}

func TestAStaleCopyKeepsNoOverdueReservationOut(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	held := c.must(0, c.reserve("tv", 8*mbps, lasting(10*time.Second)))
	stale := c.node(0).Plan().Nodes[0].Backups[0]
	c.Run(time.Second)
	c.cutOff[stale] = true
	held = c.loseDiskAfter(func() call.Reservation { return c.must(0, extending(held)) })
	c.Run(15 * time.Second)
	c.Machines[0].PowerOff()
	c.cutOff[stale] = false
	c.wipe(0)
	c.Run(5 * time.Second)
	c.must(0, regaining(held))
}

func TestACopyFromBeforeAFinishedDoubtLetsNothingReleasedBeRegained(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	c.must(0, c.reserve("tv", mbps))
	wipe := c.leaveABackupBehind()
	c.wipe(0)
	c.endFences(0, true)
	c.Run(2 * call.DeadTime)
	released := c.must(0, c.reserve("tv", 8*mbps))
	c.release(0, released)
	c.Run(2 * call.DeadTime)
	c.must(0, c.reserve("tv", mbps))
	wipe()
	c.expectOutcome(regaining(released), call.NotFound)
}
