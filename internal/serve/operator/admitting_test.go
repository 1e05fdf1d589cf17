package operator

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func TestAnEdgeThatAdmitsNothingIsToldFromOneThatIsWellAndGetsOneRemedy(t *testing.T) {
	fenced := func(paths int) view.Standing {
		return view.Standing{Fenced: true, Condition: view.Condition{Release: "v1", InDoubt: true, Paths: 2, FencedPaths: paths}}
	}
	unheard := view.Standing{Quota: 1, Silent: true}
	for name, c := range map[string]struct {
		edge      view.Edge
		account   view.Standing
		hindrance Hindrance
		remedy    string
	}{
		"well":                   {view.Edge{Ready: true, Paths: 2}, view.Standing{}, Unhindered, ""},
		"waits for home":         {view.Edge{Obstacle: view.AwaitsHome}, unheard, ByHome, "mend the network between them and the members of r0-s1"},
		"waits for a backup":     {view.Edge{Obstacle: view.AwaitsBackups, Awaited: []unit.NodeID{1}}, unheard, ByBackups, "'headroom attest e0'"},
		"overdrawn everywhere":   {view.Edge{Ready: true, InDoubt: true, Paths: 2, FencedPaths: 2}, fenced(2), ByFence, "'headroom fence end e0'"},
		"has room on one path":   {view.Edge{Ready: true, InDoubt: true, Paths: 2, FencedPaths: 1}, fenced(1), Unhindered, "'headroom fence end e0'"},
		"has outlived its quota": {view.Edge{Ready: true, Paths: 2, BarredPaths: 2}, unheard, BySteward, "Mend the network"},
		"is out of memory":       {view.Edge{Ready: true, MemoryFull: true}, view.Standing{Condition: view.Condition{Release: "v1", MemoryFull: true}}, ByMemory, "more memory"},
		"has its order already":  {view.Edge{Ready: true, InDoubt: true, EndingFences: true, Fences: []view.Fence{{}}}, fenced(0), Unhindered, "Give it a leader"},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := placement.Found(regionsInTurn(4, 1, 0), "test")
			f := fleetOf(p)
			f.seatWith(p, func(id unit.NodeID) view.Standing { return map[unit.NodeID]view.Standing{0: c.account}[id] })
			c.edge.Clock.Trusted = true
			f.nodes[0].edge = c.edge

			hindered := c.hindrance != Unhindered
			own := must(f.nodes[3].GetEdge(t.Context(), &v1.GetEdgeRequest{Id: "e0"}))
			if got := HindranceOf(&c.edge); got != c.hindrance || (own.WhyItAdmitsNothing != "") != hindered {
				t.Errorf("%s: its hindrance is %q, and it says %q", name, got, own.WhyItAdmitsNothing)
			}
			all := must(f.nodes[3].GetCluster(t.Context(), &v1.GetClusterRequest{}))
			e, well := all.Edges[0], c.remedy == ""
			if e.AdmitsNothing != hindered || (e.Health == v1.Health_HEALTH_OK) != well || len(all.Problems) > 1 || !strings.Contains(advice(all), c.remedy) {
				t.Errorf("%s: it is shown as %v, with the advice:\n%s", name, e, advice(all))
			}
		})
	}
}

func TestADrainingNodeThatStillVotesIsMissed(t *testing.T) {
	p := placement.Found(regionsInTurn(4, 1, 3), "test")
	machine := p.Hosts()[0]
	p.Nodes[machine].State = plan.Draining
	nodes := make([]standing, len(p.Nodes))
	nodes[machine].asked = true
	c := &v1.GetClusterResponse{Stewards: []*v1.Steward{{Leader: "another", Voters: []string{nodeName(p, machine)}}}}
	for _, id := range p.Unretired() {
		c.Edges = append(c.Edges, nodes[id].describe(p, id, time.Time{}))
	}
	c.Problems = findProblems(withFaultsOfDraining(c, p, nodes))
	if said := advice(c); !strings.Contains(said, "Power up or reconnect") {
		t.Errorf("it says:\n%s", said)
	}
}

func TestGivingUpABackupSaysNothingOfTheEdgesOwnDisk(t *testing.T) {
	f, _ := newFleet(t)
	must(f.nodes[0].Attest(WithToken(t.Context(), "admin"), &v1.AttestRequest{Edge: "e1", GiveUpBackups: []string{"e2"}}))
	if n := f.nodes[1]; n.vouches != 0 || !slices.Equal(n.givenUp, []unit.NodeID{2}) {
		t.Errorf("its disk was attested %d times, and it gave up %v", n.vouches, n.givenUp)
	}
}

func TestTheAdviceOnAStalledDiskAllowsForALogThatHasReachedCopySize(t *testing.T) {
	c := &v1.GetClusterResponse{Edges: []*v1.EdgeSummary{{Id: "e0", Health: v1.Health_HEALTH_DISK_STALLED}}}
	c.Problems = findProblems(c)
	if said := advice(c); !strings.Contains(said, "copy_size") || !strings.Contains(said, "'headroom status e0'") {
		t.Errorf("it blames the disk alone:\n%s", said)
	}
}
