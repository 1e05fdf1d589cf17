package rig_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

const busyEdges = 24

// busyEast gives the east twenty more edges, and the way round 10 Gbps.
func busyEast() *topology.Topology {
	var nodes, circuits strings.Builder
	for i := range busyEdges - 4 {
		fmt.Fprintf(&nodes, "  - {id: more%d, edge: true, region: east}\n", i)
		fmt.Fprintf(&circuits, "  - {id: M%d, ends: [more%[1]d, east], capacity: 40Gbps}\n", i)
	}
	return hubsWith("  - {id: east}\n", nodes.String()+"  - {id: east}\n", "circuits:\n", "circuits:\n"+circuits.String(), "10Gbps", "40Gbps",
		"[east, head], capacity: 1Gbps}", "[east, head], capacity: 40Gbps}", "[west, head], capacity: 1Gbps}", "[west, head], capacity: 10Gbps}")
}

// Viewers come at 400 a second, mostly to a few edges, and leave before their films end. Half of the films would outlast the start.
func TestAPlannedOutageRefusesOnlyWhatDoesNotFitUnderUnevenLoad(t *testing.T) {
	t.Parallel()
	const capacity = 10 * unit.Gbps
	for name, stay := range map[string]time.Duration{"it fits": 4 * time.Second, "it is too much": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, busyEast, 1, func(s *stage) {
				s.planEast()
				random := rand.New(rand.NewPCG(7, 7))
				edges := rand.NewZipf(random, 1.2, 2, busyEdges-1)
				var promised, most unit.Kbps
				kept, needless, others, messages := 0, 0, 0, 0
				s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
					if is[*wire.Report](m) || is[*wire.Statement](m) {
						messages++
					}
					return false
				}
				for range 6000 {
					edge, r := unit.NodeID(edges.Uint64()), s.vod("tv", unit.Kbps(2+random.IntN(17)), pastStart)
					outlasts := r.Rate
					if r.Wait = 0; random.IntN(2) == 0 {
						r.TTL, outlasts = 30*time.Second, 0
					}
					s.Ask(edge, r, func(a *call.Answer) {
						switch {
						case a.Outcome == call.OK:
							promised += outlasts
							most = max(most, promised)
							s.After(stay, func() {
								promised -= outlasts
								s.Ask(edge, call.Request{Op: call.Release, ID: r.ID}, func(*call.Answer) {})
							})
						case a.Reason != call.Kept:
							others++
						case outlasts == 0 || promised+outlasts <= capacity*95/100:
							needless++
						default:
							kept++
						}
					})
					s.Run(time.Duration(random.ExpFloat64() * float64(2500*time.Microsecond)))
				}
				s.t.Logf("%d kept, %d needlessly, %d other rejections, at most %d kbps promised, %d messages", kept, needless, others, most, messages)
				if needless > 0 || most > capacity*102/100 || (kept > 0) != (name == "it is too much") {
					s.failf(check.WrongWay, "%d were kept, and %d needlessly, with at most %d kbps promised", kept, needless, most)
				}
			})
		})
	}
}

func TestEdgesSendEachOtherNoRerouteThatTheyWouldNotBelieve(t *testing.T) {
	scriptOn(t, twoHubs, 2, func(s *stage) {
		s.Run(time.Second)
		s.Net.Blocked = func(from, to unit.NodeID, sent wire.Message) bool {
			if from == east1 && is[*wire.NewPlan](sent) {
				s.t.Errorf("it was sent to n%d", to)
			}
			return to != east1 && to <= west2 && is[*wire.NewPlan](sent) || to == east1 && from <= west2 && is[*wire.Ping](sent)
		}
		s.order(placement.OutageOrder{Name: "EAST"})
		s.within(time.Second, "one edge has the plan", func() bool { return s.Node(east1).Plan().Rank() == s.Plan().Rank() })
		s.Run(100 * time.Millisecond)
	})
}
