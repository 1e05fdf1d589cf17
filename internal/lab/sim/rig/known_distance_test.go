package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// Steady Poisson requests of 2 to 25 Mbps, which last about 4 s, ask a link that is not thin for 120% of what it has.
// Nodes are 40 ms apart, or in the control share a site.
func TestKnownIssueADistantStewardRejectsBelowThePromise(t *testing.T) {
	const (
		sharers, link    = 6, 7200 * unit.Mbps
		least, most      = 2 * unit.Mbps, 25 * unit.Mbps
		hold             = 4 * time.Second
		meanGap          = time.Duration(int64(hold) * int64(least+most) / 2 * 100 / 120 / int64(link))
		settles, lasts   = 22 * time.Second, 75 * time.Second
		lookBack, fewest = 100 * time.Millisecond, 2000
	)
	shared := func() *topology.Topology {
		net := oneLinkWith(3)
		net.MaxTTL, net.Lease, net.Links[core].Capacity = 200*time.Second, time.Minute, link
		for i := len(net.Edges); i < sharers; i++ {
			net.Edges = append(net.Edges, topology.Edge{ID: fmt.Sprint("edge-", i), Paths: net.Edges[holder].Paths})
		}
		return net
	}
	knownBreach(t, shared, refused, func(s *stage, distant bool) {
		if s.Net.Hop = world.SiteHop; distant {
			s.Net.Hop = world.Span{Min: 20 * time.Millisecond, Max: 20 * time.Millisecond}
		}
		// A reservation counts from its admit until its release is answered, and a rejection is excused
		// if the link was 95% full at any time since just before it was asked for. So the count errs low.
		var booked unit.Kbps
		var lastFull time.Duration
		var judged, wrong int
		for began := s.Now(); s.Now() < began+lasts; s.Run(time.Duration(s.Rand.ExpFloat64() * float64(meanGap))) {
			edge, sent := unit.NodeID(s.Rand.IntN(sharers)), s.Now()
			r := s.request("out", least+unit.Kbps(s.Rand.IntN(int(most-least))), 2*lasts)
			settled := sent > began+settles
			if settled {
				judged++
			}
			s.Ask(edge, r, func(a *call.Answer) {
				if booked >= link*95/100 {
					lastFull = s.Now()
				}
				if a.Outcome != call.OK {
					if settled && lastFull < sent-lookBack {
						wrong++
					}
					return
				}
				booked += r.Rate
				s.After(time.Duration((0.5+s.Rand.Float64())*float64(hold)), func() {
					s.Ask(edge, call.Request{Op: call.Release, ID: r.ID}, func(*call.Answer) {
						if booked >= link*95/100 {
							lastFull = s.Now()
						}
						booked -= r.Rate
					})
				})
			})
		}
		if judged < fewest {
			s.fatalf("only %d requests came once demand had settled", judged)
		}
		s.promise(wrong == 0, refused, fmt.Sprintf("%d of %d requests are rejected below 95%%", wrong, judged))
	})
}
