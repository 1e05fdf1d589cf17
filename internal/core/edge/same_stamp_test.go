package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

// These tests are of the stamps that endings get. See journal/bug-endings-at-the-wrong-stamp.md.

// loseDiskWithALateCopy has the edge go on from a copy that lacks some calls. The other copy comes when it is told to.
func (c *cluster) loseDiskWithALateCopy(calls func()) (arrive func()) {
	backups := c.node(0).Plan().Nodes[0].Backups
	c.Run(time.Second)
	c.cutOff[backups[0]] = true
	calls()
	c.Run(time.Second)
	c.Machines[0].PowerOff()
	c.cutOff[backups[0]], c.cutOff[backups[1]] = false, true
	c.wipe(0)
	return func() {
		clear(c.cutOff)
		c.Run(10 * time.Second)
	}
}

func (c *cluster) mustInOneFrame(requests ...call.Request) {
	c.t.Helper()
	for _, a := range c.askAll(0, requests...) {
		if a.Outcome != call.OK {
			c.t.Fatalf("a request is answered %+v", a)
		}
	}
}

func TestASuccessorThatRegainedItsIDOutlastsAStaleCopyOfTheFormerHolder(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	request := c.reserve("tv", 8*mbps)
	former := c.must(0, request)
	wipe := c.leaveABackupBehind()
	later := c.must(0, regaining(c.loseDiskAfter(func() call.Reservation {
		c.release(0, former)
		c.Run(2 * call.DeadTime)
		return c.must(0, request)
	})))
	wipe()
	c.must(0, extending(later))
}

func TestTwoReleasesInOneFrameAreNoExpiry(t *testing.T) {
	c := newCluster(t, network{edges: 12, untrusted: true})
	held := c.must(0, c.reserve("tv", mbps))
	c.reboot()
	c.mustInOneFrame(naming(call.Release, held), call.Request{Op: call.Release, ID: held.ID})
	c.reboot()
	c.Run(2 * call.DeadTime)
	c.expectOutcome(regaining(held), call.NotFound)
}

func TestALostSuccessorStaysReleasedBesideAModifiedFormerHolder(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	request := c.reserve("tv", 8*mbps, lasting(100*time.Second))
	former := c.must(0, request)
	var later call.Reservation
	arrive := c.loseDiskWithALateCopy(func() {
		c.release(0, former)
		c.Run(call.DeadTime + 5*time.Second)
		request.TTL = hour
		later = c.must(0, request)
	})
	c.must(0, rated(former, 2*mbps))
	c.must(0, naming(call.Release, later))
	c.expectOutcome(naming(call.Get, former), call.OK)
	c.Run(2 * call.DeadTime)
	c.expectOutcome(regaining(later), call.NotFound)
	arrive()
	c.expectOutcome(regaining(later), call.NotFound)
}

func TestALateCopysOldReleaseEndsAModifiedReservationAtItsRestoredExpiry(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	held := c.must(0, c.reserve("tv", 8*mbps, lasting(3*call.DeadTime)))
	arrive := c.loseDiskWithALateCopy(func() {
		c.release(0, held)
		c.admitAndRelease()
	})
	c.must(0, rated(held, 2*mbps))
	arrive()
	c.Run(3 * call.DeadTime)
	c.expectOutcome(regaining(held), call.NotFound)
}

func TestARepeatedReleaseInTheFrameOfASuccessorsRenewalIsNoExpiry(t *testing.T) {
	c := newCluster(t, network{edges: 12, untrusted: true})
	request := c.reserve("tv", mbps, lasting(time.Minute))
	former := c.must(0, request)
	c.release(0, former)
	c.Run(2 * call.DeadTime)
	c.must(0, request)
	c.reboot()
	renewal := call.Request{Op: call.Extend, ID: former.ID, TTL: time.Minute}
	c.must(0, renewal)
	c.Run(time.Second)
	c.mustInOneFrame(naming(call.Release, former), renewal)
	c.reboot()
	c.Run(3 * call.DeadTime)
	c.expectOutcome(regaining(former), call.NotFound)
}

func TestALostSuccessorIsNotToldThatItHasEndedWhenAFormerHolderIsModified(t *testing.T) {
	c := newCluster(t, network{})
	former, later := c.reuseUnheard(c.reserve("tv", 8*mbps))
	former = c.must(0, rated(former, 2*mbps))
	c.expectOutcome(extending(later), call.MaybeLost)
	c.must(0, extending(former))
	c.wipe(0)
	c.expectOutcome(extending(later), call.MaybeLost)
	c.must(0, naming(call.Release, later))
	c.expectOutcome(extending(later), call.NotFound)
}

func TestAReleaseInTheFrameOfASuccessorsRegainIsNoExpiry(t *testing.T) {
	c := newCluster(t, network{edges: 12, untrusted: true})
	request := c.reserve("tv", mbps, lasting(hour))
	former := c.must(0, request)
	c.Run(time.Second)
	regain := regaining(c.loseDiskAfter(func() call.Reservation {
		c.release(0, former)
		c.Run(2 * call.DeadTime)
		return c.must(0, request)
	}))
	regain.TTL = 30 * time.Second
	c.Run(2 * call.DeadTime)
	c.must(0, c.reserve("tv", 16*mbps)) // It fetches the quota.
	c.Run(time.Second)
	c.mustInOneFrame(naming(call.Release, former), regain)
	c.reboot()
	c.Run(3 * call.DeadTime)
	c.expectOutcome(regaining(former), call.NotFound)
}

// hideASuccessor has only a late copy hear that an id was released and admitted again. The former holder is modified after a wait, and then that copy is read.
func (c *cluster) hideASuccessor(request call.Request, former call.Reservation, wait time.Duration) (later call.Reservation) {
	arrive := c.loseDiskWithALateCopy(func() {
		c.release(0, former)
		c.Run(2 * call.DeadTime)
		later = c.must(0, request)
		c.Run(time.Second)
		c.must(0, c.reserve("tv", mbps))
	})
	c.Run(wait)
	c.must(0, rated(former, 2*mbps))
	arrive()
	return later
}

func TestASuccessorInALateCopyIsNotToldThatItHasEndedWhenAFormerHolderIsModified(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	request := c.reserve("tv", 8*mbps)
	later := c.hideASuccessor(request, c.must(0, request), 0)
	c.expectOutcome(extending(later), call.MaybeLost)
	c.must(0, naming(call.Release, later))
	c.expectOutcome(extending(later), call.NotFound)
}

// A revision dates its admit only for 2.4 hours. See journal/bug-a-late-copy-ended-a-hidden-successor.md.
func TestKnownIssueASuccessorIsToldThatItHasEndedWhenAnOldFormerHolderIsModified(t *testing.T) {
	t.Parallel()
	c := newCluster(t, network{edges: 5})
	request := c.reserve("tv", 8*mbps)
	former := c.must(0, request)
	for range 3 {
		c.Run(47 * time.Minute)
		former = c.must(0, extending(former))
	}
	if a := c.ask(0, extending(c.hideASuccessor(request, former, 5*time.Minute))); a.Outcome != call.NotFound {
		t.Fatalf("it reads as %+v, so this is no longer a known issue", a)
	}
	t.Log("expected to fail: a reservation that nobody ended reads as not found")
}

// Only a live entry shows that the id had another holder. See journal/bug-a-late-copy-ended-a-hidden-successor.md.
func TestKnownIssueASuccessorIsToldThatItHasEndedWhenAModifiedFormerHolderLapses(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	request := c.reserve("tv", 8*mbps, lasting(4*call.DeadTime))
	former := c.must(0, request)
	request.TTL = hour
	later := c.hideASuccessor(request, former, 0)
	c.Run(2 * call.DeadTime)
	if a := c.ask(0, regaining(later)); a.Outcome != call.NotFound {
		t.Fatalf("it reads as %+v, so this is no longer a known issue", a)
	}
	t.Log("expected to fail: the regain of a reservation that nobody ended gives not found")
}
