package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// behindUplinks is three regions whose edges share a core of 100 Gbps, each by way of an uplink of its own.
func behindUplinks(perRegion int, uplink unit.Kbps) func() *topology.Topology {
	return func() *topology.Topology {
		t := &topology.Topology{MaxTTL: time.Hour, Lease: time.Minute, Links: []topology.Link{{ID: "core", Capacity: 100 * unit.Gbps}}}
		for i := range 3 * perRegion {
			path := topology.Path{Name: "out", Links: []unit.LinkID{unit.LinkID(len(t.Links)), core}}
			t.Links = append(t.Links, topology.Link{ID: fmt.Sprint("up-", i), Capacity: uplink})
			t.Edges = append(t.Edges, topology.Edge{ID: fmt.Sprint("edge-", i), Region: fmt.Sprint("r", i/perRegion), Paths: []topology.Path{path}})
		}
		return t
	}
}

// reserveInTurn has some edges reserve up to an amount together, and returns what they got before all were refused.
func (s *stage) reserveInTurn(edges []unit.NodeID, rate, amount unit.Kbps, ttl time.Duration) (got unit.Kbps) {
	for turn, refused := 0, 0; got < amount && refused < len(edges); turn++ {
		r := s.request("out", rate, ttl)
		r.Wait = 200 * time.Millisecond
		if refused++; s.ask(edges[turn%len(edges)], r).Outcome == call.OK {
			got, refused = got+rate, 0
		}
	}
	return got
}

func TestADarkRegionLeavesMostOfALinkToTheOthers(t *testing.T) {
	for _, c := range []struct {
		perRegion, busy int       // So many are busy at a time.
		uplink, passing unit.Kbps // Beside what the region keeps, so much has come and gone.
	}{
		{4, 4, 10 * unit.Gbps, 0},
		{4, 4, 100 * unit.Gbps, 0},
		{4, 4, 100 * unit.Gbps, 3 * unit.Gbps},
		{4, 1, 100 * unit.Gbps, 30 * unit.Gbps},
		{1, 1, 100 * unit.Gbps, 0},
		{12, 12, 10 * unit.Gbps, 10 * unit.Gbps},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			scriptOn(t, behindUplinks(c.perRegion, c.uplink), 2, func(s *stage) {
				const rate = 50 * unit.Mbps
				region, others := s.Active()[:c.perRegion], s.Active()[c.perRegion:]
				s.reserveInTurn(region[:c.busy], rate, c.passing, 2*time.Second)
				var reserved unit.Kbps
				for busy := range slices.Chunk(region, c.busy) {
					reserved += s.reserveInTurn(busy, rate, 22*unit.Gbps/unit.Kbps(c.perRegion/c.busy), time.Hour)
					s.Run(time.Second)
				}
				s.Run(4 * time.Second)
				for _, edge := range s.Active() {
					if quota, _ := s.held(edge); quota > c.uplink {
						s.t.Errorf("n%d holds %d kbps of the core", edge, quota)
					}
				}
				for _, edge := range region {
					s.Machines[edge].PowerOff()
				}
				s.Run(5 * time.Second)
				reserved += s.reserveInTurn(others, rate, 100*unit.Gbps, time.Hour)
				if s.t.Logf("%d Gbps are reserved", reserved/unit.Gbps); reserved < 85*unit.Gbps {
					s.t.Error("the others are refused too early")
				}
			})
		})
	}
}

func TestAnEmptiedLinkAdmitsWhatFitsAgain(t *testing.T) {
	classes := []plan.Class{{Name: "emergency", UpTo: plan.Whole}, {Name: "calls", UpTo: 95 * plan.Percent}, {Name: "tv", UpTo: 80 * plan.Percent}}
	for name, uplink := range map[string]unit.Kbps{"its own": 10 * unit.Gbps, "shared": unit.Tbps} {
		for _, class := range append(classes, plan.Class{UpTo: plan.Whole}) {
			net := func() *topology.Topology {
				t := behindUplinks(1, uplink)()
				if class.Name != "" {
					t.Classes = classes
				}
				return t
			}
			t.Run(name+"/"+class.Name, func(t *testing.T) {
				scriptOn(t, net, 2, func(s *stage) {
					rate := min(class.UpTo.Of(uplink)*99/100, class.UpTo.Of(97*unit.Gbps)) // Other edges keep their cushions.
					for _, pause := range []time.Duration{0, 0, tick, 5 * tick, 20 * tick, 100 * tick, time.Second, 20 * time.Second} {
						s.Run(pause)
						r := s.request("out", rate, time.Hour)
						r.Class, r.Wait = class.Name, 500*time.Millisecond
						if a := s.ask(0, r); a.Outcome != call.OK {
							s.t.Errorf("%v after the release, the answer is %v on %s", pause, a.Reason, a.Link)
						}
						s.Run(100 * tick)
						s.ask(0, call.Request{Op: call.Release, ID: r.ID})
					}
				})
			})
		}
	}
}
