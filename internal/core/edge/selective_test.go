package edge_test

import (
	"fmt"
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

// The edge has just heard that main is past the promised fill, and then a twentieth of it is released.
func TestTheTopologysWaitIsForAPathThatHasJustEmptied(t *testing.T) {
	for _, filled := range []unit.Kbps{96_000 * mbps, 99_000 * mbps} {
		for holder, name := range []string{"at this edge", "at another"} {
			for _, later := range []time.Duration{time.Duration(holder) * 50 * tick, 500 * tick} { // Another's release is news after a refill.
				t.Run(fmt.Sprint(filled, " ", name, " ", later), func(t *testing.T) {
					c := newCluster(t, network{main: "100Gbps"})
					at := unit.NodeID(min(holder, 1))
					var held []call.Reservation
					for range filled / (250 * mbps) {
						held = append(held, c.must(at, c.reserve("bare", 250*mbps)))
					}
					c.Run(30 * time.Second)
					c.release(0, c.must(0, c.reserve("bare", 100*mbps)))
					c.ask(0, c.reserve("bare", 20_000*mbps))
					c.Run(100 * tick)
					c.release(at, held[:20]...)
					c.Run(later)
					if a := c.ask(0, c.reserve("tv", 600*mbps, byTopology)); a.Outcome != call.OK {
						t.Errorf("the answer is %+v", a)
					}
				})
			}
		}
	}
}
