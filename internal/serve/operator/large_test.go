package operator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// regionsInTurn has edges whose regions take turns, with a link for each region and none that crosses one.
func regionsInTurn(edges, regions, machines int) *topology.Topology {
	text := "max_ttl: 1h\nlinks:\n"
	for r := range regions {
		text += fmt.Sprintf("- {id: l%d, capacity: 1Gbps}\n", r)
	}
	text += "edges:\n"
	for i := range edges {
		text += fmt.Sprintf("- {id: e%d, region: r%d, paths: {p: [l%[2]d]}}\n", i, i%regions)
	}
	if machines > 0 {
		text += "stewards:\n"
	}
	for i := range machines {
		text += fmt.Sprintf("- {id: m%d, region: site%[1]d}\n", i)
	}
	return must(topology.Parse("test", []byte(text)))
}

func fleetOf(p *plan.Plan) *fleet {
	f := &fleet{}
	for i := range p.Nodes {
		n := &fakeNode{fleet: f, id: unit.NodeID(i), stewards: map[unit.StewardID]view.Steward{}}
		n.edge = view.Edge{Node: n.id, Ready: true, Clock: view.Clock{Trusted: true}}
		n.plan.Store(p)
		n.Service = NewService(n, tokenOfItsRole)
		f.nodes = append(f.nodes, n)
	}
	return f
}

func TestAStewardIsFoundWhereverItHasMoved(t *testing.T) {
	for _, machines := range []int{0, 5} {
		synctest.Test(t, func(t *testing.T) {
			p, _, err := placement.Change(placement.Found(regionsInTurn(200, 4, 0), "test"), regionsInTurn(200, 4, machines), 1)
			if err != nil {
				t.Fatal(err)
			}
			f, others := fleetOf(p), outsiders(p)
			for id := range p.Stewards {
				f.seat(others[len(others)-1], view.Steward{Steward: unit.StewardID(id)})
			}
			for _, asker := range others[:5] {
				if text := advice(must(f.nodes[asker].GetCluster(t.Context(), &v1.GetClusterRequest{}))); text != "" {
					t.Fatalf("with %d steward machines, a healthy cluster says:\n%s", machines, text)
				}
			}
		})
	}
}

func TestEdgesThatHandedAStewardOverHaveLostNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _, _ := placement.Change(placement.Found(regionsInTurn(12, 1, 0), "test"), regionsInTurn(12, 1, 5), 1)
		c := must(fleetOf(p).nodes[0].GetCluster(t.Context(), &v1.GetClusterRequest{}))
		if len(c.Stewards[0].Lost) > 0 || !strings.Contains(advice(c), "No replica is left") {
			t.Error(advice(c))
		}
	})
}

func TestOnlyASideWithAtMostHalfIsCutOff(t *testing.T) {
	for _, c := range []struct {
		edges, regions int
		west           func(i int) bool
	}{
		{75, 3, func(i int) bool { return i%3 == 0 }},
		{100, 4, func(i int) bool { return i%4 == 0 }},
		{100, 2, func(i int) bool { return i%2 == 0 }},
		{75, 1, func(i int) bool { return i%3 == 0 }},
		{101, 1, func(i int) bool { return i < 50 }},
	} {
		for _, asker := range []int{0, c.edges - 1} {
			synctest.Test(t, func(t *testing.T) {
				f, reached := fleetOf(placement.Found(regionsInTurn(c.edges, c.regions, 0), "test")), 0
				for i, n := range f.nodes {
					if n.dead = c.west(i) != c.west(asker); !n.dead {
						reached++
					}
				}
				if got := must(f.nodes[asker].GetCluster(t.Context(), &v1.GetClusterRequest{})); got.CutOff != (2*reached <= c.edges) {
					t.Errorf("e%d reaches %d of %d in %d regions, and cut off is %v", asker, reached, c.edges, c.regions, got.CutOff)
				}
			})
		}
	}
}

// seatWith gives every steward a leader on the last host, and an account for each edge that shares its links.
func (f *fleet) seatWith(p *plan.Plan, account func(unit.NodeID) view.Standing) {
	for id := range p.Stewards {
		books := view.Steward{Steward: unit.StewardID(id)}
		for _, node := range sharers(p, books.Steward) {
			e := account(node)
			e.Node = node
			books.Edges = append(books.Edges, e)
		}
		f.seat(slices.Max(p.Hosts()), books)
	}
}

func TestAWaitingEdgeIsSeenBehindManyDarkOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := placement.Found(regionsInTurn(200, 1, 0), "test")
		f := fleetOf(p)
		f.seatWith(p, func(id unit.NodeID) view.Standing { return view.Standing{Quota: 1, Silent: id <= 80} })
		for _, n := range f.nodes[:80] {
			n.dead = true
		}
		f.nodes[80].edge.Ready, f.nodes[80].edge.Awaited = false, p.Nodes[80].Backups
		if text := advice(must(f.nodes[199].GetCluster(t.Context(), &v1.GetClusterRequest{}))); !strings.Contains(text, "'headroom attest e80'") {
			t.Error(text)
		}
		if e := must(f.nodes[199].GetEdge(t.Context(), &v1.GetEdgeRequest{Id: "e80"})); len(e.AwaitedBackups) != 2 {
			t.Errorf("it awaits %v", e.AwaitedBackups)
		}
	})
}

func TestADrainingEdgeThatIsDeadKeepsItsRemedy(t *testing.T) {
	for _, quota := range []unit.Kbps{0, 800} {
		synctest.Test(t, func(t *testing.T) {
			p := placement.Found(regionsInTurn(4, 1, 0), "test")
			p.Nodes[0].State = plan.Draining
			f := fleetOf(p)
			f.seatWith(p, func(id unit.NodeID) view.Standing { return view.Standing{Quota: quota, Silent: id == 0} })
			f.nodes[0].dead = true
			c := must(f.nodes[3].GetCluster(t.Context(), &v1.GetClusterRequest{}))
			if text := advice(c); strings.Contains(text, "'headroom fence end e0'") != (quota > 0) || !strings.Contains(text, "'headroom retire e0'") || len(c.Edges) != 4 {
				t.Errorf("with %d held, it lists %d edges and says:\n%s", quota, len(c.Edges), text)
			}
		})
	}
}

func TestAnAccountThatIsLeftOverSaysNothingOfAnEdge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := placement.Found(regionsInTurn(4, 2, 0), "test")
		f := fleetOf(p)
		f.seatWith(p, func(unit.NodeID) view.Standing { return view.Standing{Quota: 1} })
		other := unit.StewardID(slices.IndexFunc(p.Stewards, func(s plan.Steward) bool { return s.Name == "r1-s1" }))
		books := f.nodes[3].stewards[other]
		books.Edges = append(books.Edges, view.Standing{Node: 0, Silent: true})
		f.seat(3, books)
		if text := advice(must(f.nodes[3].GetCluster(t.Context(), &v1.GetClusterRequest{}))); text != "" {
			t.Error(text)
		}
	})
}

func TestAdviceTellsANodeFromAStewardOfItsName(t *testing.T) {
	c := &v1.GetClusterResponse{
		Stewards: []*v1.Steward{{Id: "core-s1", Voters: []string{"a"}, Waiting: []string{"a"}}},
		Edges:    []*v1.EdgeSummary{{Id: "core-s1", AwaitedBackups: []string{"b"}}},
	}
	c.Problems = findProblems(c)
	if text := advice(c); !strings.Contains(text, "attest edge:core-s1'") || !strings.Contains(text, "attest steward:core-s1'") {
		t.Error(text)
	}
}
