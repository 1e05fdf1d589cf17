package edge_test

import (
	"fmt"
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func adapting(id string, best, lowest unit.Kbps) call.Request {
	return wish(1, "bare", 0, withID(id), hasty, withOptions(call.Option{Rate: best}, call.Option{Rate: lowest}))
}

func TestALowStartFetchesTheQuotaForItsRaise(t *testing.T) {
	c := newCluster(t, network{})
	r := adapting("box", 600*mbps, 2*mbps)
	if got := c.atOnce(0, r); got.Rate != 2*mbps {
		t.Fatalf("it starts as %+v", got)
	}
	c.Run(notice)
	if got := c.atOnce(0, r); got.Rate != 600*mbps {
		t.Errorf("its repeat leaves it as %+v", got)
	}
}

// The link has 80 Mbps free, which is three whole requests for twenty edges.
func TestAThinLinkDealsEveryEdgeALowRateOnceItsCallersAdapt(t *testing.T) {
	const edges = 20
	c := newCluster(t, network{edges: edges, main: "800Mbps"})
	for n := range 36 {
		c.must(unit.NodeID(n%edges), c.reserve("bare", 20*mbps))
	}
	rejects := 0
	for n := range 600 {
		edge := unit.NodeID(c.Rand.IntN(edges))
		r := adapting(fmt.Sprint("box", n), 25*mbps, 2*mbps)
		if a := c.ask(edge, r); a.Outcome == call.OK {
			c.release(edge, a.Reservation)
		} else if n >= 300 {
			rejects++
		}
		c.Run(100 * tick)
	}
	if rejects > 15 {
		t.Errorf("%d of the last 300 requests were rejected", rejects)
	}
}
