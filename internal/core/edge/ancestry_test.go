package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

// readAReleaseLate has a reservation outlive some restarts and be released. A copy that lacks the release is restored first,
// and the other, read later, has let go of its tombstone. It returns what a Get then gives.
func readAReleaseLate(t *testing.T, restarts int) call.Answer {
	c := newCluster(t, network{edges: 5})
	held := c.must(0, c.reserve("tv", 8*mbps, lasting(2*hour)))
	for range restarts {
		c.stopCleanly()
		c.start(0)
		c.ready(0)
	}
	arrive := c.loseDiskWithALateCopy(func() {
		c.release(0, held)
		c.Run(call.DeadTime + 5*time.Second)
		c.must(0, c.reserve("tv", mbps, lasting(hour), waiting))
	})
	c.expectRestoredAs(held)
	arrive()
	return c.ask(0, naming(call.Get, held))
}

func TestALateCopyEndsAReleasedReservationOfAnEarlierRun(t *testing.T) {
	if a := readAReleaseLate(t, 30); a.Outcome == call.OK {
		t.Fatalf("it is live: %+v", a)
	}
}

// See journal/bug-a-forgotten-run-hides-a-release.md.
func TestKnownIssueALateCopyEndsNoReleasedReservationOfAForgottenRun(t *testing.T) {
	t.Parallel()
	if a := readAReleaseLate(t, 1030); a.Outcome != call.OK {
		t.Fatalf("it reads as %+v, so this is no longer a known issue", a)
	}
	t.Log("expected to fail: the reservation is live again, although the late copy has its release")
}
