package edge_test

import (
	"testing"

	"headroom/internal/core/call"
)

func TestTheOperationsOfABatchWaitForAnEarlierOneWithTheirID(t *testing.T) {
	c := newCluster(t, network{})
	first := c.reserve("bare", 600*mbps, waiting)
	answers := c.askAll(0, first,
		call.Request{Op: call.Get, ID: first.ID, Follows: true},
		call.Request{Op: call.Modify, ID: first.ID, Path: "alt", Wait: first.Wait, Follows: true},
		call.Request{Op: call.Extend, ID: first.ID, TTL: 2 * hour, Follows: true},
		call.Request{Op: call.Release, ID: first.ID, Follows: true},
		call.Request{Op: call.Get, ID: first.ID, Follows: true})
	if !answers[0].Waited {
		t.Fatal("the edge had the quota at once, so nothing was tested")
	}
	for i, path := range []string{"bare", "bare", "alt", "alt", ""} {
		if a := answers[i]; a.Outcome != call.OK || a.Reservation.Path != path {
			t.Fatalf("operation %d is answered %+v", i, a)
		}
	}
	if answers[5].Outcome != call.NotFound {
		t.Fatalf("after its release the id reads %+v", answers[5])
	}
	c.uses(0, 0, 0, 0)
}
