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

// A session knows of a lost change only by a revision that is lower than its own.
func TestKnownIssueAnotherCallersModifyHidesALostOne(t *testing.T) {
	c := newCluster(t, network{})
	first := c.must(0, c.reserve("tv", 8*mbps))
	c.Run(time.Second)
	own := c.loseDiskAfter(func() call.Reservation { return c.must(0, rated(first, 9*mbps)) })
	c.must(0, call.Request{Op: call.Modify, ID: first.ID, Group: "sport"})
	if shown := c.must(0, extending(own)); shown.Revision < own.Revision || shown.Rate != first.Rate {
		t.Fatalf("the renewal shows %+v, so this is no longer a known issue", shown)
	}
	t.Log("expected to fail: the renewal shows the old rate at a later revision")
}

// The edge cannot tell this Extend from the holder's own renewal, whose answer states the expiry that holds.
func TestKnownIssueAnotherCallersShorterExtendHidesALostOne(t *testing.T) {
	c := newCluster(t, network{})
	first := c.must(0, c.reserve("tv", 8*mbps, lasting(20*time.Second)))
	c.Run(time.Second)
	held := c.loseDiskAfter(func() call.Reservation { return c.must(0, extending(first)) })
	c.must(0, call.Request{Op: call.Extend, ID: held.ID, TTL: 30 * time.Second})
	c.Run(40 * time.Second)
	if a := c.ask(0, regaining(held)); a.Outcome != call.NotFound || held.Expires < c.Time() {
		t.Fatalf("the holder is answered %+v, so this is no longer a known issue", a)
	}
	t.Log("expected to fail: it has ended for certain before the expiry that its holder was given")
}
