package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func byTopology(r *call.Request) { r.Wait, r.Selective = time.Second, true }

// The request lacks quota of up, which is nearly empty. Its other link is as full as the case says.
func TestTheTopologysWaitIsNotForAPathThatIsPastThePromisedFill(t *testing.T) {
	const rate = 600 * mbps
	lower := withOptions(call.Option{Rate: rate}, call.Option{Rate: mbps})
	for name, want := range map[string]struct {
		filled  unit.Kbps
		request call.Request
		waits   bool
		rate    unit.Kbps // Zero is a rejection.
	}{
		"under it":           {90_000 * mbps, call.Request{Op: call.Reserve, Rate: rate, Selective: true}, true, rate},
		"past it":            {97_000 * mbps, call.Request{Op: call.Reserve, Rate: rate, Selective: true}, false, 0},
		"with its own wait":  {97_000 * mbps, call.Request{Op: call.Reserve, Rate: rate}, true, rate},
		"with a lower rate":  {97_000 * mbps, wish(1, "tv", 0, lower, byTopology), false, mbps},
		"with another route": {97_000 * mbps, wish(1, "tv", rate, withOptions(call.Option{}, call.Option{Path: "alt"}), byTopology), true, rate},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{main: "100Gbps"})
			c.must(0, c.reserve("bare", want.filled))
			c.ask(0, c.reserve("bare", 20_000*mbps)) // The answer to this ask tells the edge how full the link is.
			c.Run(100 * tick)
			r := want.request
			r.ID, r.Path, r.TTL, r.Wait = "it", "tv", hour, time.Second
			a := c.ask(0, r)
			if a.Waited != want.waits || (a.Outcome == call.OK) != (want.rate > 0) || a.Outcome == call.OK && a.Reservation.Rate != want.rate {
				t.Errorf("the answer is %+v; want %+v", a, want)
			}
		})
	}
}
