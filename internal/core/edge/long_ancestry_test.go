package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
)

// See journal/bug-a-forgotten-run-hides-a-release.md.

func (c *cluster) restartCleanly(times int) {
	for range times {
		c.stopCleanly()
		c.start(0)
		c.ready(0)
	}
}

func TestKnownIssueAMergeRevivesReleasedReservationsThatAreOlderThanItsAncestry(t *testing.T) {
	for name, then := range map[string]func(*cluster){
		"the stale copy is read first": func(*cluster) {},
		"the stale copy is read last":  func(c *cluster) { c.loseDiskAgain(1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{edges: 12})
			long := lasting(2 * hour)
			kept, released := c.must(0, c.reserve("tv", mbps, long)), []call.Reservation{c.must(0, c.reserve("tv", mbps, long))}
			c.restartCleanly(10)
			released = append(released, c.must(0, c.reserve("tv", mbps, long))) // Only the stale copy will remember its run.
			c.restartCleanly(1020)
			arrive := c.loseDiskWithALateCopy(func() {
				c.restartCleanly(10)
				for _, r := range released {
					c.release(0, r)
				}
				c.Run(2 * call.DeadTime)
				c.must(0, c.reserve("tv", mbps))
			})
			c.Run(time.Second)
			then(c)
			arrive()
			c.expectRestoredAs(kept)
			if !slices.ContainsFunc(released, func(r call.Reservation) bool { return c.ask(0, naming(call.Get, r)).Outcome == call.OK }) {
				t.Fatal("none is live, so this is no longer a known issue")
			}
			t.Log("expected to fail: a released reservation is live again, although both copies have been read")
		})
	}
}

func TestKnownIssueACopyThatIsAWholeAncestryBehindRevivesARelease(t *testing.T) {
	t.Parallel()
	c := newCluster(t, network{edges: 5})
	released := c.must(0, c.reserve("tv", mbps, lasting(2*hour)))
	arrive := c.loseDiskWithALateCopy(func() {
		c.restartCleanly(1030)
		c.release(0, released)
		c.Run(2 * call.DeadTime)
		c.must(0, c.reserve("tv", mbps))
	})
	arrive()
	if a := c.ask(0, naming(call.Get, released)); a.Outcome != call.OK {
		t.Fatalf("it reads as %+v, so this is no longer a known issue", a)
	}
	t.Log("expected to fail: it is live again, although the copy that followed its release has been read")
}

func TestACopyThatIsUnreadForAWholeAncestryRestoresWhatOnlyItHas(t *testing.T) {
	t.Parallel()
	c := newCluster(t, network{edges: 5})
	backups := c.node(0).Plan().Nodes[0].Backups
	var held call.Reservation
	arrive := c.loseDiskWithALateCopy(func() { held = c.must(0, c.reserve("tv", mbps, lasting(2*hour))) })
	c.Run(time.Second)
	c.cutOff[backups[0]], c.cutOff[backups[1]] = true, false // This run reads the admit, and the first backup does not hear of that.
	c.loseDiskAgain(0)
	c.restartCleanly(1021) // The ancestry has now forgotten the admit's run, and still has one that the late copy has.
	arrive()
	c.expectRestoredAs(held)
}
