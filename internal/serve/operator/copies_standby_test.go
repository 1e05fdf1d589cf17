package operator

import (
	"slices"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/codes"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// whileAStandbyLeaves runs a story about a pair whose own node leads alone, and has had word from an export.
func whileAStandbyLeaves(t *testing.T, edgeState plan.NodeState, story func(t *testing.T, own, standby *fakeNode, retire func(want codes.Code, cause string))) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f, p := newFleet(t)
		others := outsiders(p)
		via, own, standby := f.nodes[others[0]], f.nodes[others[1]], f.nodes[others[2]]
		p = must(placement.Survey{}.Drain(p, standby.id, 2))
		p.Nodes = slices.Clone(p.Nodes)
		p.Nodes[own.id].State, p.Nodes[own.id].Standby, p.Nodes[standby.id].StandbyOf = edgeState, &standby.id, &own.id
		own.edge = view.Edge{Plan: p.Version, Stage: view.Serving, EventCursor: lastEvent, Pair: &view.Pair{Leads: true, Alone: true}}
		standby.edge = view.Edge{Plan: p.Version, Stage: view.StandingBy, Obstacle: view.Follows, Pair: &view.Pair{}}
		for _, n := range f.nodes {
			n.plan.Store(p)
		}
		f.seatAll(p)
		own.hearOfExport(t, "billing", "", codes.OK)
		synctest.Wait()
		story(t, own, standby, func(want codes.Code, cause string) {
			t.Helper()
			propose(t, via, "admin", must(placement.Retire(p, standby.id)), want, cause)
		})
	})
}

func TestTheStandbyOfADrainedEdgeStaysWhileItMayHaveTheLastEvents(t *testing.T) {
	whileAStandbyLeaves(t, plan.Draining, func(_ *testing.T, own, standby *fakeNode, retire func(codes.Code, string)) {
		leading := own.edge
		own.edge = standby.edge
		retire(codes.FailedPrecondition, "billing")
		standby.dead = true
		retire(codes.FailedPrecondition, "does not answer")
		own.dead = true
		retire(codes.FailedPrecondition, "does not answer")
		own.dead, own.edge = false, leading
		retire(codes.OK, "")
	})
}

func TestAStandbyStaysWhileItHasEventsThatItsLeaderHasNoRoomFor(t *testing.T) {
	whileAStandbyLeaves(t, plan.Active, func(_ *testing.T, own, standby *fakeNode, retire func(codes.Code, string)) {
		own.edge.EventsAwaited = []unit.NodeID{standby.id}
		retire(codes.FailedPrecondition, "older events")
		own.edge.EventsAwaited = nil
		retire(codes.OK, "")
	})
}

func TestADrainedEdgesStandbyStaysUntilTheExportsHaveWhatOnlyItHasRoomFor(t *testing.T) {
	whileAStandbyLeaves(t, plan.Draining, func(t *testing.T, own, standby *fakeNode, retire func(codes.Code, string)) {
		own.edge.EventsAwaited = []unit.NodeID{standby.id}
		retire(codes.FailedPrecondition, "billing")
		own.hearOfExport(t, "billing", lastEvent, codes.OK)
		retire(codes.OK, "")
	})
}
