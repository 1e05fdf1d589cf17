package placement_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/scenario"
)

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

// regions returns a network with so many edges in each region, which all share one link.
func regions(sizes ...int) *topology.Topology {
	t := &topology.Topology{MaxTTL: time.Hour, Lease: time.Minute, Links: []topology.Link{{ID: "core", Capacity: unit.Tbps}}}
	for r, size := range sizes {
		for range size {
			id := fmt.Sprint("e", len(t.Edges))
			path := topology.Path{Name: "p", Links: []unit.LinkID{unit.LinkID(len(t.Links)), 0}}
			t.Links = append(t.Links, topology.Link{ID: "up-" + id, Capacity: unit.Gbps})
			t.Edges = append(t.Edges, topology.Edge{ID: id, Region: fmt.Sprint("r", r), Paths: []topology.Path{path}})
		}
	}
	return t
}

func countIn(p *plan.Plan, ids []unit.NodeID, region string) (n int) {
	for _, id := range ids {
		if p.Nodes[id].Region == region {
			n++
		}
	}
	return n
}

func distinct(ids []unit.NodeID) bool {
	return len(slices.Compact(slices.Sorted(slices.Values(ids)))) == len(ids)
}

func active(p *plan.Plan) (ids []unit.NodeID) {
	for id, n := range p.Nodes {
		if n.State == plan.Active {
			ids = append(ids, unit.NodeID(id))
		}
	}
	return ids
}

// checkNeighbours checks what holds in every version of a plan, and returns the peer graph's diameter.
func checkNeighbours(t *testing.T, p *plan.Plan) (diameter int) {
	t.Helper()
	live := active(p)
	for _, id := range live {
		n := p.Nodes[id]
		if len(n.Backups) != min(2, len(live)-1) || len(n.Peers) != min(4, len(live)-1) ||
			!slices.Equal(n.Peers[:len(n.Backups)], n.Backups) || !distinct(append([]unit.NodeID{id}, n.Peers...)) {
			t.Fatalf("node %d of %d has backups %v and peers %v", id, len(live), n.Backups, n.Peers)
		}
		hops := map[unit.NodeID]int{id: 0}
		for queue := []unit.NodeID{id}; len(queue) > 0; queue = queue[1:] {
			for _, peer := range p.Nodes[queue[0]].Peers {
				if _, seen := hops[peer]; !seen {
					hops[peer], queue = hops[queue[0]]+1, append(queue, peer)
					diameter = max(diameter, hops[peer])
				}
			}
		}
		if len(hops) != len(live) {
			t.Fatalf("node %d reaches %d nodes, but %d are active", id, len(hops), len(live))
		}
	}
	return diameter
}

func TestFoundersAndBackupsForEveryShapeOfCluster(t *testing.T) {
	for _, sizes := range [][]int{{1}, {2}, {1, 1}, {3}, {7}, {2, 2}, {3, 3}, {2, 2, 1}, {4, 4, 4}, {1, 1, 1, 1, 1, 1}, {20, 2, 1}, {50, 1}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			topo := regions(sizes...)
			p := placement.Found(topo, "c")
			if p.Version != 1 || !reflect.DeepEqual(placement.Topology(p), topo) || p.Stewards[plan.Arbiter].Region != "" {
				t.Errorf("got %+v", p)
			}
			checkNeighbours(t, p)
			spread := 0 // how many founders fit with at most two in a region
			for _, size := range sizes {
				spread += min(2, size)
			}
			for _, s := range p.Stewards {
				if len(s.Founders) != min(5, len(p.Nodes)) || !distinct(s.Founders) || s.FoundedAt != plan.FirstFounding {
					t.Errorf("got %+v", s)
				}
				for r := range sizes {
					region := fmt.Sprint("r", r)
					if n := countIn(p, s.Founders, region); spread >= 5 && n > 2 {
						t.Errorf("%+v has %d founders in %s", s, n, region)
					}
				}
			}
			kept := make([]int, len(p.Nodes))
			for _, n := range p.Nodes {
				for _, b := range n.Backups {
					kept[b]++
				}
				if even := len(sizes) > 1 && slices.Min(sizes) == slices.Max(sizes) && sizes[0] > 1; even && countIn(p, n.Backups, n.Region) != 0 {
					t.Errorf("%s has backups %v", n.Name, n.Backups)
				}
			}
			if slices.Max(kept) > 6 {
				t.Errorf("nodes keep %v backups", kept)
			}
		})
	}
}

func TestLoadIsSpreadAsTheNetworkGrows(t *testing.T) {
	for _, c := range []struct {
		name                             string
		edges, mostStewards, mostTalksTo int
	}{{"steady", 12, 4, 2}, {"steady", 400, 60, 14}, {"mesh", 400, 65, 27}, {"steady", 1000, 140, 17}} {
		p := placement.Found(must(scenario.New(c.name, scenario.Options{Edges: c.edges, Stewards: -1}))(t).Topology, "c")
		pairs, all := make([]int, len(p.Stewards)), 0
		links := make([]int, len(p.Stewards))
		talksTo := make([][]unit.StewardID, c.edges)
		for _, l := range p.Links {
			pairs[l.Steward], all = pairs[l.Steward]+len(l.Sharers), all+len(l.Sharers)
			links[l.Steward]++
			for _, n := range l.Sharers {
				if !slices.Contains(talksTo[n], l.Steward) {
					talksTo[n] = append(talksTo[n], l.Steward)
				}
			}
			region := p.Nodes[l.Sharers[0]].Region
			if countIn(p, l.Sharers, region) < len(l.Sharers) {
				region = ""
			}
			if s := p.Stewards[l.Steward]; s.Region != region {
				t.Errorf("%v: link %s of region %q has steward %+v", c, l.Name, region, s)
			}
		}
		hosted := make([]int, c.edges)
		for id, s := range p.Stewards {
			if links[id] > 1 && pairs[id] > 10*all/c.edges { // one link cannot be split
				t.Errorf("%v: %s has %d of %d pairs", c, s.Name, pairs[id], all)
			}
			for _, n := range s.Founders {
				hosted[n]++
			}
		}
		most := len(slices.MaxFunc(talksTo, func(a, b []unit.StewardID) int { return len(a) - len(b) }))
		if len(p.Stewards) > c.mostStewards || most > c.mostTalksTo || slices.Max(hosted) > 1+5*len(p.Stewards)/c.edges {
			t.Errorf("%v: %d stewards, an edge talks to %d, and a node hosts %d", c, len(p.Stewards), most, slices.Max(hosted))
		}
		if diameter := checkNeighbours(t, p); diameter > 8 {
			t.Errorf("%v: the peer graph's diameter is %d", c, diameter)
		}
	}
}

func TestTheDifferenceThatAnOperatorSees(t *testing.T) {
	topo := regions(3, 3)
	topo.Edges[0].Peer = "a:1"
	old := placement.Found(topo, "c")
	topo.Edges[0].Peer = "" // which keeps it
	slices.Reverse(topo.Edges)
	if next, diff, err := placement.Change(old, topo, 2); next != old || len(diff) != 0 || err != nil {
		t.Errorf("the same network gave %v, %v", diff, err)
	}

	topo.MaxTTL = 30 * time.Minute
	topo.Links[0].Capacity = 400 * unit.Gbps
	topo.Links[6].ID = "up-e6"
	topo.Edges[0].ID, topo.Edges[0].Region = "e6", "r2"
	topo.Edges[1].Paths = []topology.Path{{Name: "p", Links: []unit.LinkID{5}}, {Name: "q", Links: []unit.LinkID{0}}}
	topo.Edges[2].Paths, topo.Edges[2].API = nil, "b:2"
	next, diff, err := placement.Change(old, topo, 2)
	want := `change setting max_ttl: 1h -> 30m
change link core: capacity 1Tbps -> 400Gbps
remove link up-e5: its reservations run to their end
add    link up-e6: 1Gbps
change edge e3: api address none -> b:2
remove path e3/p
change path e4/p: up-e4, core -> up-e4
add    path e4/q: core
remove edge e5: admits nothing more, and drains until it is retired
add    edge e6: in region r2
add    path e6/p: up-e6, core
add    steward r2-s1: on `
	if err != nil || !strings.HasPrefix(diff.String(), want) {
		t.Fatalf("got %v\n%s\nwant\n%s", err, diff, want)
	}
	if next.Reach != time.Hour+time.Minute || !slices.Equal(next.Links[0].Former, []unit.NodeID{3, 5}) {
		t.Errorf("reach is %v, and the core's former sharers are %v", next.Reach, next.Links[0].Former)
	}
}

func TestRetiring(t *testing.T) {
	topo := regions(3)
	topo.Edges[2].Peer = "c:1"
	first := placement.Found(topo, "c")
	if _, err := placement.Retire(first, 2); err == nil {
		t.Error("an active edge was retired")
	}
	draining := must((placement.Survey{}).Drain(first, 2, 2))(t)
	if must((placement.Survey{}).Drain(draining, 2, 3))(t) != draining || len(draining.Nodes[2].Backups) != 2 {
		t.Error("draining twice made a new plan, or a draining edge lost its backups")
	}
	if back, _, err := placement.Change(draining, topo, 3); err != nil || len(back.Nodes) != 3 || !reflect.DeepEqual(back.Links, first.Links) {
		t.Errorf("putting the edge back gave %+v, %v", back, err)
	}
	for _, clash := range []topology.Edge{{ID: "E2", Region: "r0"}, {ID: "new", Region: "r0", Peer: "c:1"}} {
		other := placement.Topology(draining)
		other.Edges = append(other.Edges, clash)
		if _, _, err := placement.Change(draining, other, 3); err == nil || !strings.Contains(err.Error(), "not retired") {
			t.Errorf("adding %v gave %v", clash, err)
		}
	}

	retired := must(placement.Retire(draining, 2))(t)
	if must(placement.Retire(retired, 2))(t) != retired || retired.Links[0].Former != nil {
		t.Error("retiring twice made a new plan, or a retired edge is still a former sharer")
	}
	again, _, err := placement.Change(retired, topo, 4)
	if id, _ := placement.NodeNamed(again, "e2"); err != nil || id != 3 || again.Nodes[2].State != plan.Retired {
		t.Errorf("using the name again gave %+v, %v", again, err)
	}

	if _, err := (placement.Survey{}).Drain(placement.Found(regions(1), "c"), 0, 2); err == nil {
		t.Error("the last edge was drained")
	}
	topo.Edges = []topology.Edge{{ID: "other", Region: "r0"}}
	if _, _, err := placement.Change(first, topo, 2); err == nil {
		t.Error("every edge was replaced at once")
	}
}

func TestRefound(t *testing.T) {
	old := placement.Found(regions(6, 3), "c")
	const steward = 1
	dead := old.Stewards[steward].Founders[:3]
	old.Stewards[steward].FoundedAt = 10 // later than the clock that orders the next generation
	next := must(placement.Refound(old, steward, dead, 5))(t)
	s := next.Stewards[steward]
	if next.Version != 2 || s.Generation != 1 || s.FoundedAt <= 10 || len(s.Founders) != 5 ||
		!distinct(slices.Concat(s.Founders, dead)) || countIn(next, s.Founders, "r0") != 3 {
		t.Errorf("with %v dead, got %+v", dead, s)
	}
	if diff := placement.Compare(old, next); len(diff) != 1 || !strings.Contains(diff.String(), "refounded") {
		t.Errorf("got %v", diff)
	}
	if _, err := placement.Refound(old, steward, active(old), 20); err == nil {
		t.Error("a steward was founded on dead nodes")
	}
}

// randomTopology draws from a fixed stock of names, so that links and edges leave and come back.
func randomTopology(r *rand.Rand) *topology.Topology {
	t := &topology.Topology{MaxTTL: time.Duration(1+r.IntN(3)) * time.Hour, Lease: time.Minute}
	for _, i := range r.Perm(200)[:1+r.IntN(60)] {
		t.Links = append(t.Links, topology.Link{ID: fmt.Sprint("l", i), Capacity: unit.Kbps(1 + r.IntN(2))})
	}
	for _, i := range append(r.Perm(19)[:r.IntN(20)], 19) {
		e := topology.Edge{ID: fmt.Sprint("e", i), Region: fmt.Sprint("r", i%3)}
		for p := range r.IntN(6) {
			path := topology.Path{Name: fmt.Sprint("p", p)}
			for _, l := range r.Perm(len(t.Links))[:1+r.IntN(min(4, len(t.Links)))] {
				path.Links = append(path.Links, unit.LinkID(l))
			}
			e.Paths = append(e.Paths, path)
		}
		t.Edges = append(t.Edges, e)
	}
	return t
}

func TestRandomChangesKeepWhatMustBeStable(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		old := placement.Found(randomTopology(r), "c")
		for range 15 {
			before, topo := must(json.Marshal(old))(t), randomTopology(r)
			next, _, err := placement.Change(old, topo, 2)
			if err != nil {
				t.Fatal(err)
			}
			checkSuccessor(t, old, next)
			checkNeighbours(t, next)
			for _, same := range []*topology.Topology{topo, placement.Topology(next)} {
				if again, diff, _ := placement.Change(next, same, 3); again != next {
					t.Fatalf("seed %d: applying again changed\n%s", seed, diff)
				}
			}
			if id := unit.NodeID(r.IntN(len(next.Nodes))); next.Nodes[id].State == plan.Draining {
				next = must(placement.Retire(next, id))(t)
			}
			if !slices.Equal(before, must(json.Marshal(old))(t)) {
				t.Fatalf("seed %d: the old plan was modified", seed)
			}
			old = next
		}
	}
}

func checkSuccessor(t *testing.T, old, next *plan.Plan) {
	t.Helper()
	if next.Version != old.Version+1 || next.Reach != max(old.Reach, old.MaxTTL+old.Lease) || !reflect.DeepEqual(next.Stewards[:len(old.Stewards)], old.Stewards) {
		t.Fatalf("%+v follows %+v", next, old)
	}
	if err := next.Follows(old); err != nil {
		t.Fatal(err)
	}
	for _, s := range next.Stewards[len(old.Stewards):] {
		if len(s.Founders) == 0 || int(slices.Max(s.Founders)) >= len(old.Nodes) {
			t.Fatalf("%+v is not founded on running nodes", s)
		}
	}
	for id, was := range old.Links {
		is := next.Links[id]
		if (was.Forgotten() || is.Reuses > was.Reuses) && len(was.Holders()) == 0 && is.Steward == was.Steward {
			continue // Nothing was ever held on it, so its number may be used again.
		}
		ever := slices.Concat(is.Sharers, is.Former)
		lost := slices.ContainsFunc(slices.Concat(was.Sharers, was.Former), func(n unit.NodeID) bool { return !slices.Contains(ever, n) })
		if is.Name != was.Name || is.Steward != was.Steward || lost || !distinct(ever) || !slices.IsSorted(is.Sharers) || !slices.IsSorted(is.Former) {
			t.Fatalf("link %+v became %+v", was, is)
		}
	}
	for id, was := range old.Nodes {
		is := next.Nodes[id]
		if is.Name != was.Name || (was.State == plan.Retired) != (is.State == plan.Retired) || is.State != plan.Active && is.Paths != nil {
			t.Fatalf("node %+v became %+v", was, is)
		}
		stayed := len(slices.DeleteFunc(slices.Clone(was.Backups), func(b unit.NodeID) bool { return !slices.Contains(is.Backups, b) }))
		left := len(slices.DeleteFunc(slices.Clone(was.Backups), func(b unit.NodeID) bool { return next.Nodes[b].State != plan.Active })) - stayed
		newOutside := slices.DeleteFunc(slices.Clone(is.Backups), func(b unit.NodeID) bool { return slices.Contains(was.Backups, b) || next.Nodes[b].Region == is.Region })
		for _, b := range was.Backups {
			movedOut := next.Nodes[b].Region == is.Region && !slices.Contains(is.Backups, b) && left <= len(newOutside)
			if (next.Nodes[b].State == plan.Active && !movedOut) != slices.Contains(is.Backups, b) {
				t.Fatalf("the backups of %s went from %v to %v", is.Name, was.Backups, is.Backups)
			}
		}
	}
}
