package operator

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"headroom/internal/config/placement"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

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
		d.expect("the refounding", codes.OK, d.propose(next))
		for _, id := range next.Stewards[d.steward].Founders {
			if told, runs := (fakeCore{d.nodes[id]}).Bequests(d.steward); !slices.Equal(told, known) || !slices.Equal(runs, known) {
				d.Errorf("founder %d is told of %v, and of the runs %v", id, told, runs)
			}
		}
	})
}
