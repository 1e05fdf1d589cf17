package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

// In both stories the reader gets out_of_range, and the events are there for one that then reads with no cursor.

func TestKnownIssueACursorFromOverSixteenDoubtsAgoGivesNoneOfItsSavedEvents(t *testing.T) {
	const doubts = 17
	c := newCluster(t, network{untrusted: true})
	var held []call.Reservation
	for range doubts {
		held = append(held, c.must(0, c.reserve("tv", mbps)))
	}
	_, cursor := c.events(call.EventCursor{})
	for _, r := range held {
		c.release(0, r)
		c.reboot()
		c.Run(2 * time.Second)
	}
	if all, _ := c.events(call.EventCursor{}); len(all) != 2*doubts {
		t.Fatalf("the edge keeps %d events of %d", len(all), 2*doubts)
	}
	if c.readToBreak(cursor) != cursor.Next {
		t.Fatal("this is no longer a known issue")
	}
	t.Log("expected to fail: the cursor is out of range before its stream's last event")
}

func TestKnownIssueAListAfterADoubtLeadsPastTheEventsSinceThen(t *testing.T) {
	c := newCluster(t, network{untrusted: true})
	held := c.must(0, c.reserve("tv", mbps))
	_, cursor := c.events(call.EventCursor{})
	c.reboot()
	c.release(0, held)
	if all, _ := c.events(call.EventCursor{}); len(all) != 2 {
		t.Fatalf("the edge keeps %d events of 2", len(all))
	}
	if after, _ := c.events(c.ask(0, call.Request{Op: call.List}).Page.After); c.readToBreak(cursor) != cursor.Next || len(after) > 0 {
		t.Fatal("this is no longer a known issue")
	}
	t.Log("expected to fail: neither cursor gives the release")
}
