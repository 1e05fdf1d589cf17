package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// Each renewal comes with a size that the steward has yet to hear of.
func TestSessionsThatTrimTheirRatesGiveWayAllTheSame(t *testing.T) {
	const count, rate, ttl, fit = 34, 250 * unit.Mbps, 6 * time.Second, 12
	for _, story := range []struct{ grouped, atOnce bool }{{false, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", story), func(t *testing.T) {
			scriptOn(t, ranked, 2, func(s *stage) {
				edge := s.Others(s.leaderOf(core))[0]
				var live []call.Request
				for range count {
					r := s.request("out", rate, ttl)
					if story.grouped {
						r.Group = r.ID
					}
					s.obtain(time.Second, "an admit", edge, r)
					live = append(live, r)
				}
				s.lowerCore(fit * rate)
				for range 12 {
					s.Run(ttl / 6)
					for i := range live {
						r := &live[i]
						r.Rate--
						s.Ask(edge, call.Request{Op: call.Modify, ID: r.ID, Rate: r.Rate}, func(*call.Answer) {})
						s.Ask(edge, call.Request{Op: call.Extend, ID: r.ID, TTL: ttl}, func(*call.Answer) {})
						if !story.atOnce {
							s.Run(3 * time.Millisecond)
						}
					}
				}
				live = slices.DeleteFunc(live, func(r call.Request) bool { return s.get(edge, r.ID).Outcome != call.OK })
				if len(live) != fit {
					s.t.Errorf("after two ttls %d are left, where %d fit", len(live), fit)
				}
			})
		})
	}
}
