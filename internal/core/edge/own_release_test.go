package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func TestAnEdgeCallsNoLinkFullForWhatItHasFreedItself(t *testing.T) {
	for edge := range unit.NodeID(usualEdges) {
		for _, pause := range []time.Duration{0, 2 * tick, 20 * tick} {
			c := newCluster(t, network{})
			c.must(edge, c.reserve("bare", 500*mbps))
			c.Run(2 * time.Second)
			held, next := c.must(edge, c.reserve("bare", 350*mbps)), patiently(c.reserve("bare", 400*mbps))
			if a := c.ask(edge, next); a.Reason != call.LinkFull {
				t.Fatalf("a link with no room gives %+v", a)
			}
			c.release(edge, held)
			c.Run(pause)
			if a := c.ask(edge, next); a.Outcome != call.OK {
				t.Errorf("%v after its release, e%d gives %v", pause, edge, a.Reason)
			}
		}
	}
}

// This is expected to fail. An edge believes a refusal for a moment, and nobody tells it of another's release.
func TestKnownIssueALinkIsCalledFullJustAfterAnotherEdgesRelease(t *testing.T) {
	c := newCluster(t, network{})
	held, next := c.must(0, c.reserve("bare", 700*mbps)), patiently(c.reserve("bare", 400*mbps))
	c.Run(2 * time.Second)
	c.ask(1, next)
	c.release(0, held)
	if a := c.ask(1, next); a.Reason != call.LinkFull {
		t.Errorf("it gives %+v, so this may no longer be a known issue", a)
	}
	c.Run(2 * time.Second)
	c.must(1, next)
}
