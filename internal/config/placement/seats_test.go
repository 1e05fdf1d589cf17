package placement_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/scenario"
)

// checkSeats demands members on machines only, no region with a majority, and no leader with far more than its share.
func checkSeats(t *testing.T, p *plan.Plan) {
	t.Helper()
	led, loads, total := map[unit.NodeID]int{}, placement.Loads(p), 0
	for id, s := range p.Stewards {
		if len(s.Seats) != plan.Members || slices.ContainsFunc(s.Seats, func(n unit.NodeID) bool {
			return !slices.Contains(p.Hosts(), n) || countIn(p, s.Seats, p.Nodes[n].Region) > 2
		}) {
			t.Errorf("%s has the seats %v", s.Name, s.Seats)
		}
		led[s.Seats[0]] += loads[id]
		total += loads[id]
	}
	for id, load := range led {
		if mean := total / len(p.Hosts()); load > mean+slices.Max(loads)*3/4 {
			t.Errorf("%s leads %d pairs, and the mean is %d", p.Nodes[id].Name, load, mean)
		}
	}
}

func TestSeatsAreSpreadAndStayPut(t *testing.T) {
	for _, name := range []string{"evening", "steady", "backbone"} {
		net := must(scenario.New(name, scenario.Options{Edges: 400}))(t).Topology
		p := placement.Found(net, "c")
		checkSeats(t, p)
		if len(p.Stewards) > 2*len(net.Stewards) || !reflect.DeepEqual(p.Stewards[0].Founders, p.Stewards[0].Seats) {
			t.Errorf("%s has %d stewards, the first founded on %v", name, len(p.Stewards), p.Stewards[0].Founders)
		}

		net.Stewards[3].ID = "replacement"
		next, _, err := placement.Change(p, net, 10)
		if err != nil {
			t.Fatal(err)
		}
		checkSeats(t, next)
		moved := 0
		for id, s := range next.Stewards {
			if s.Seats[0] != p.Stewards[id].Seats[0] {
				moved++
			}
		}
		if moved > len(p.Stewards)/2 {
			t.Errorf("%s: replacing one machine moves %d of %d leaders", name, moved, len(p.Stewards))
		}
	}
}

func TestSmallStewardsAreSpreadOverTheFirstMachines(t *testing.T) {
	net := must(scenario.New("evening", scenario.Options{Edges: 200}))(t).Topology
	without := *net
	without.Stewards = nil
	next, _, err := placement.Change(placement.Found(&without, "c"), net, 10)
	if err != nil {
		t.Fatal(err)
	}
	checkSeats(t, next)
	if back := placement.Topology(next); !reflect.DeepEqual(back.Stewards, net.Stewards) {
		t.Errorf("the plan describes the machines %+v", back.Stewards)
	}
}

func TestAnEdgeCannotBecomeAStewardMachine(t *testing.T) {
	net := regions(3)
	p := placement.Found(net, "c")
	net.Edges, net.Stewards = net.Edges[:2], []topology.Edge{{ID: net.Edges[2].ID, Region: "r0"}}
	if _, _, err := placement.Change(p, net, 10); err == nil || !strings.Contains(err.Error(), "cannot move between") {
		t.Errorf("got %v", err)
	}
}

func TestAnEdgeOfALargeFleetHasFewNeighbours(t *testing.T) {
	p := placement.Found(must(scenario.New("evening", scenario.Options{Edges: 400}))(t).Topology, "c")
	pairs := map[[2]unit.NodeID]bool{}
	for id, n := range p.Nodes {
		for _, peer := range n.Peers {
			pairs[[2]unit.NodeID{min(peer, unit.NodeID(id)), max(peer, unit.NodeID(id))}] = true
		}
	}
	if mean := 2 * float64(len(pairs)) / float64(len(p.Nodes)); mean > 4.5 {
		t.Errorf("a node has %.1f neighbours on average", mean)
	}
}
