package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

func TestALostSuccessorIsNotToldThatItHasEndedWhenAFormerHolderRenews(t *testing.T) {
	c := newCluster(t, network{})
	former, later := c.reuseUnheard(c.reserve("tv", 8*mbps))
	renewed := c.must(0, extending(former))
	c.expectOutcome(extending(later), call.MaybeLost)
	c.expectStanding(renewed)
}

// The edge cannot tell the former holder from one that was never released, and has then promised the id to both.
func TestKnownIssueARestoredFormerHolderThatRenewsKeepsTheIDFromItsSuccessor(t *testing.T) {
	c := newCluster(t, network{})
	former, later := c.reuseUnheard(c.reserve("tv", 8*mbps))
	c.must(0, extending(former))
	if a := c.ask(0, regaining(later)); a.Outcome != call.Exists {
		t.Fatalf("the successor is answered %+v, so this is no longer a known issue", a)
	}
	t.Log("expected to fail: the successor cannot be regained")
}

func TestAnotherCallersModifyHidesNoLostOne(t *testing.T) {
	c := newCluster(t, network{})
	first := c.must(0, c.reserve("tv", 8*mbps))
	c.Run(time.Second)
	own := c.loseDiskAfter(func() call.Reservation { return c.must(0, rated(first, 9*mbps)) })
	c.must(0, call.Request{Op: call.Modify, ID: first.ID, Group: "sport"})
	c.expectOutcome(extending(own), call.MaybeLost)
}

func TestAnotherCallersShorterExtendHidesNoLostOne(t *testing.T) {
	c := newCluster(t, network{})
	first := c.must(0, c.reserve("tv", 8*mbps, lasting(20*time.Second)))
	c.Run(time.Second)
	held := c.loseDiskAfter(func() call.Reservation { return c.must(0, extending(first)) })
	c.must(0, call.Request{Op: call.Extend, ID: held.ID, TTL: 30 * time.Second})
	c.Run(40 * time.Second)
	c.expectOutcome(regaining(held), call.MaybeLost)
}

// reuseUnheard releases a reservation that the backups have, admits its id again, and loses both changes with the disk.
func (c *cluster) reuseUnheard(request call.Request) (former, later call.Reservation) {
	former = c.must(0, request)
	c.Run(time.Second)
	return former, c.loseDiskAfter(func() call.Reservation {
		c.release(0, former)
		c.Run(2 * call.DeadTime)
		return c.must(0, request)
	})
}
