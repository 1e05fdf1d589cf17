package operator

import (
	"slices"
	"testing"
	"testing/synctest"

	v1 "headroom/api/headroomv1"
)

// withOldPlan returns a node that has yet to hear of the last steward and the last node.
func withOldPlan(t *testing.T) (*fleet, *fakeNode) {
	t.Helper()
	f, p := newFleet(t)
	f.seatAll(p)
	old, n := *p, f.nodes[outsiders(p)[0]]
	old.Version--
	old.Stewards, old.Nodes = p.Stewards[:len(p.Stewards)-1], p.Nodes[:len(p.Nodes)-1]
	n.plan.Store(&old)
	return f, n
}

func TestANodeWithAnOldPlanFindsTheLeaderOfANewSteward(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, n := withOldPlan(t)
		if got, err := n.GetPlan(t.Context(), &v1.GetPlanRequest{Drained: true}); err != nil || len(got.UnheardStewards) > 0 {
			t.Errorf("it has not heard the stewards %v: %v", got.GetUnheardStewards(), err)
		}
	})
}

func TestASurveyByAnOldPlanNamesTheNodesThatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, n := withOldPlan(t)
		f.nodes[59].dead = true
		if got, err := n.GetPlan(t.Context(), &v1.GetPlanRequest{Survey: true}); !slices.Equal(got.GetUnreachable(), []string{"e59"}) {
			t.Errorf("it has not reached %v: %v", got.GetUnreachable(), err)
		}
	})
}
