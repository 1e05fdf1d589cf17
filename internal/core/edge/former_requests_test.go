package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

// A Reserve that waits holds nothing yet, so a former holder's Release treats it as one that comes just afterwards.
func TestAFormerHoldersReleaseRefusesAWaitingReserveAsItWouldALaterOne(t *testing.T) {
	for _, waits := range []bool{true, false} {
		c := newCluster(t, network{})
		former := c.must(0, c.reserve("tv", mbps))
		c.release(0, former)
		c.Run(call.DeadTime + 5*time.Second)
		reserve, release := c.reserve("bare", 600*mbps, waiting), naming(call.Release, former)
		reserve.ID = former.ID
		requests, at := []call.Request{release, reserve}, 1
		if waits {
			requests, at = []call.Request{reserve, release}, 0
		}
		if answers := c.askAll(0, requests...); answers[at].Outcome != call.Ended || answers[at].Waited != waits || answers[1-at].Outcome != call.OK {
			t.Errorf("the answers are %+v", answers)
		}
		c.Run(2 * time.Second)
		c.uses(0, 0, 0, 0)
	}
}

// This is expected to fail: all that the first Reserve asked for is lost with the disk.
func TestKnownIssueARegainedReservationDoesNotKnowItsFirstReserve(t *testing.T) {
	c := newCluster(t, network{})
	first := c.reserve("tv", 8*mbps)
	c.must(0, c.reserve("tv", 16*mbps)) // It fetches the quota.
	c.Run(time.Second)
	lost := c.loseDiskAfter(func() call.Reservation { return c.must(0, rated(c.must(0, first), 4*mbps)) })
	c.Run(2 * call.DeadTime)
	regained := c.must(0, regaining(lost))
	if a := c.ask(0, first); a.Outcome != call.Exists {
		t.Fatalf("this is no longer a known issue: the repeat gives %+v", a)
	}
	c.expectStanding(regained)
	t.Log("expected to fail: the repeat is taken for another request")
}
