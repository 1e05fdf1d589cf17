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

// See journal/bug-a-regain-passed-a-known-release.md.
func TestAReleasedSuccessorDoesNotEvictARestoredFormerHolder(t *testing.T) {
	for name, fault := range map[string]func(*cluster){"reboot": (*cluster).reboot, "lost disk": func(c *cluster) { c.wipe(0) }} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{edges: 12, untrusted: true})
			former, later, arrive := c.reuseInALateCopy(30*time.Minute, hour)
			c.must(0, extending(former))
			arrive()
			c.must(0, naming(call.Release, later))
			c.Run(time.Second)
			fault(c)
			c.Run(2 * call.DeadTime)
			c.expectOutcome(regaining(later), call.NotFound)
			c.must(0, extending(former))
		})
	}
}

func TestALateCopyEndsAnOverdueHolderWhoseSuccessorHasBeenReleased(t *testing.T) {
	for name, swapped := range map[string]bool{"the copy has the successor": false, "the book has the successor": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{edges: 12})
			former, later, arrive := c.reuseInALateCopy(30*time.Second, hour)
			c.Run(time.Second)
			c.must(0, naming(call.Release, later))
			if swapped {
				c.loseDiskForTheLateCopy()
			}
			arrive()
			c.Run(2 * call.DeadTime)
			c.expectOutcome(regaining(former), call.NotFound)
			c.expectOutcome(regaining(later), call.NotFound)
		})
	}
}

func TestTwoHistoriesThatEachReleasedTheOthersHolderKeepNeither(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	former, later, arrive := c.reuseInALateCopy(30*time.Minute, hour)
	c.must(0, extending(former))
	c.must(0, naming(call.Release, later))
	c.loseDiskForTheLateCopy()
	c.must(0, naming(call.Release, former))
	c.expectOutcome(naming(call.Get, later), call.OK)
	arrive()
	c.Run(2 * call.DeadTime)
	c.expectOutcome(regaining(later), call.NotFound)
	c.expectOutcome(regaining(former), call.NotFound)
}

// The merge leaves no trace of the successor, whether or not it was released. See journal/bug-a-regain-passed-a-known-release.md.
func TestKnownIssueASuccessorThatALateCopyReleasedEvictsARestoredFormerHolder(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	request := c.reserve("tv", 8*mbps, lasting(30*time.Minute))
	former := c.must(0, request)
	var later call.Reservation
	arrive := c.loseDiskWithALateCopy(func() {
		c.release(0, former)
		c.Run(2 * call.DeadTime)
		later = c.must(0, request)
		c.release(0, later)
		c.admitAndRelease()
	})
	c.must(0, extending(former))
	arrive()
	c.wipe(0)
	c.Run(2 * call.DeadTime)
	regain := regaining(later)
	regain.Wait = time.Second
	if a := c.ask(0, regain); a.Outcome != call.OK {
		t.Fatalf("it reads as %+v, so this is no longer a known issue", a)
	}
	t.Log("expected to fail: a released reservation is regained")
}

// See journal/bug-the-release-of-an-overdue-holder-was-dropped.md.
func TestAnOverdueHolderThatIsReleasedBesideItsSuccessorStaysEnded(t *testing.T) {
	for name, fault := range map[string]func(*cluster){"reboot": (*cluster).reboot, "lost disk": func(c *cluster) { c.wipe(0) }} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{edges: 12, untrusted: true})
			former, later, arrive := c.reuseInALateCopy(4*call.DeadTime, hour)
			former = c.must(0, rated(former, 2*mbps))
			c.Run(3 * call.DeadTime)
			arrive()
			c.must(0, extending(later))
			c.must(0, naming(call.Release, former))
			c.Run(time.Second)
			fault(c)
			c.Run(2 * call.DeadTime)
			c.expectOutcome(regaining(former), call.NotFound)
			c.must(0, extending(later))
		})
	}
}
