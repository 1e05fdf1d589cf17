package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestAnEdgeThatHearsItsStewardButCannotSendIsCutOff(t *testing.T) {
	c := newCluster(t, network{})
	edge, standings := c.follower(), 0
	c.must(edge, c.reserve("bare", mbps))
	c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		if _, is := m.(*wire.Standing); is && to == edge {
			standings++
		}
		return from == edge
	}
	large := c.reserve("bare", 900*mbps)
	c.within(5*time.Second, "the edge is cut off", func() bool { return c.ask(edge, large).Reason == call.CutOff })
	for range 800 { // The steward announces itself once it has missed two renewals.
		c.Run(50 * time.Millisecond)
		rejected(t, c.ask(edge, large), call.CutOff, "main", "")
	}
	if standings == 0 {
		t.Fatal("the steward never spoke")
	}
	c.Net.Blocked = nil
	c.within(10*time.Second, "the edge admits", func() bool { return c.ask(edge, large).Outcome == call.OK })
}
