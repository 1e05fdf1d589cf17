package operator

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"

	"headroom/internal/config/placement"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func TestStatusTellsOfAnOrderThatStandsAndACopyThatIsUnread(t *testing.T) {
	_, p := newFleet(t)
	refounding := []view.Fence{{}}
	for want, edge := range map[string]view.Edge{
		"drop the restored reservations with 'headroom fence end e0'": {Fences: refounding, EndingFences: true},
		"A backup's copy is still unread":                             {Fences: refounding, DoubtUntil: 1, Unread: []unit.NodeID{1}},
	} {
		edges := make([]standing, len(p.Nodes))
		edges[0] = standing{accounts: 1, awaited: true}
		edges[0].hearDoubt(&edge)
		if got := advice(describeCluster(p, 0, nil, nil, edges)); !strings.Contains(got, want) {
			t.Errorf("want %q, and it says:\n%s", want, got)
		}
	}
}

func (c fakeCore) Bequests(id unit.StewardID) (forfeits, runs []lineage.LastRun) {
	for _, e := range c.stewards[id].Edges {
		runs = append(runs, lineage.LastRun{Node: e.Node, Mark: e.Heard})
	}
	return c.stewards[id].Forfeits, runs
}

func (c fakeCore) InheritForfeits(id unit.StewardID, forfeits, runs []lineage.LastRun) {
	books := c.stewards[id]
	books.Forfeits, books.Edges = forfeits, nil
	for _, run := range runs {
		books.Edges = append(books.Edges, view.Standing{Node: run.Node, Heard: run.Mark})
	}
	c.stewards[id] = books
}

func TestFoundersAreToldOfTheForfeitsThatASurvivingReplicaKnowsOf(t *testing.T) {
	atDesk(t, func(d *desk) {
		known := []lineage.LastRun{{Node: 1, Mark: unit.Mark{Run: 7}}}
		d.leader.stewards[d.steward] = view.Steward{Forfeits: known, Edges: []view.Standing{{Node: 1, Heard: known[0].Mark}}}
		next := must(placement.Refound(d.plan, d.steward, d.plan.Stewards[d.steward].Founders, 3))
		d.expect("the refounding", codes.OK, d.propose(next, plan.SupportedFeatures))
		for _, id := range next.Stewards[d.steward].Founders {
			if told, runs := (fakeCore{d.nodes[id]}).Bequests(d.steward); !slices.Equal(told, known) || !slices.Equal(runs, known) {
				d.Errorf("founder %d is told of %v, and of the runs %v", id, told, runs)
			}
		}
	})
}
