package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

func releaseByName(r call.Reservation) call.Request {
	return call.Request{Op: call.Release, ID: r.ID, Revision: r.Revision}
}

// succeedUnheard is reuseUnheard where the log has the former holder's end.
func (c *cluster) succeedUnheard(request call.Request) (former, later call.Reservation) {
	former = c.must(0, request)
	c.release(0, former)
	c.Run(2 * call.DeadTime)
	c.logOneMore()
	return former, c.loseDiskAfter(func() call.Reservation { return c.must(0, request) })
}

func TestAFormerHoldersReleaseSparesALostSuccessor(t *testing.T) {
	for _, reuse := range []func(*cluster, call.Request) (_, _ call.Reservation){(*cluster).succeedUnheard, (*cluster).reuseUnheard} {
		c := newCluster(t, network{})
		request := c.reserve("tv", mbps)
		former, later := reuse(c, request)
		c.must(0, releaseByName(former))
		c.must(0, releaseByName(former))
		c.expectOutcome(request, call.MaybeLost)
		c.expectOutcome(regaining(former), call.MaybeLost)
		regained := c.must(0, regaining(later))
		c.release(0, regained)
		c.expectOutcome(regaining(later), call.MaybeLost)
	}
}

func TestAFormerHoldersReleaseHidesNoneOfALostSuccessor(t *testing.T) {
	for _, order := range [][2]int{{0, 1}, {1, 0}, {0, 2}, {2, 0}} {
		c := newCluster(t, network{})
		former, later := c.succeedUnheard(c.reserve("tv", mbps))
		releases := []call.Request{releaseByName(former), releaseByName(later), {Op: call.Release, ID: later.ID}}
		c.must(0, releases[order[0]])
		c.must(0, releases[order[1]])
		c.expectOutcome(regaining(later), call.MaybeLost)
		c.Run(2 * call.DeadTime)
		c.expectOutcome(regaining(later), call.MaybeLost)
	}
}

func TestAFormerHoldersTombstoneDeniesNothingThatAReplacedMachineHasChanged(t *testing.T) {
	c := newCluster(t, network{})
	former, later := c.succeedUnheard(c.reserve("tv", mbps))
	c.must(0, releaseByName(former))
	c.Run(5 * time.Second)
	later.Revision = later.Revision.Next(c.Time())
	c.expectOutcome(extending(later), call.MaybeLost)
}

func TestAFormerHoldersReleaseSparesALostSuccessorInAnAtomicBatch(t *testing.T) {
	c := newCluster(t, network{})
	former, later := c.succeedUnheard(c.reserve("tv", mbps))
	c.must(0, releaseByName(former))
	batch := func(parts ...call.Request) call.Request {
		return call.Request{Op: call.Atomic, Parts: parts, Wait: time.Second}
	}
	c.expectOutcome(batch(releaseByName(later), regaining(later)), call.MaybeLost)
	c.expectOutcome(batch(call.Request{Op: call.Release, ID: later.ID}, regaining(later)), call.MaybeLost)
	c.expectOutcome(batch(regaining(later), releaseByName(later), regaining(later)), call.MaybeLost)
	c.expectOutcome(batch(regaining(later)), call.OK)
	c.reboot()
	c.release(0, c.get(0, later.ID))
	c.expectOutcome(batch(regaining(later)), call.MaybeLost)
}
