package directory

import (
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
)

func TestARetirementThatRecordedNothingCountsAsAbandonedEvenAfterTheUpgrade(t *testing.T) {
	for recorded, want := range map[bool]int{false: 1, true: 0} {
		p, err := placement.Retire(&plan.Plan{Stewards: make([]plan.Steward, 1), Nodes: []plan.Node{{State: plan.Draining}, {State: plan.Retired, StewardMachine: true}}}, 0)
		if err != nil {
			t.Fatal(err)
		}
		if p.Nodes[0].AwaitedOthers = p.Nodes[0].AwaitedOthers && recorded; len(Of(p).AbandonedEdges) != want {
			t.Errorf("after a retirement that was recorded (%t), the directory lists %v", recorded, Of(p).AbandonedEdges)
		}
	}
}

// A directory has no place for how many of a plan's versions were reroutes, which a rank counts apart.
func TestACallerGetsEveryVersionHoweverManyReroutesThereHaveBeen(t *testing.T) {
	p := &plan.Plan{Stewards: make([]plan.Steward, 1)}
	s := Service{Plan: func() *plan.Plan { return p }, Pause: func() {}}
	ask := func(have plan.Version) *v1.Directory {
		answer, err := s.GetDirectory(t.Context(), &v1.GetDirectoryRequest{Version: uint32(have)})
		if err != nil {
			t.Fatal(err)
		}
		return answer.Directory
	}
	for _, signed := range []bool{true, false, false, false, true, true} {
		if p = placement.Amend(p, func(*plan.Plan) {}); signed {
			p.Seal.Number++
		}
		switch given := ask(p.Version - 1); {
		case given.GetVersion() != uint32(p.Version):
			t.Errorf("the caller does not get version %d", p.Version)
		case ask(0) != given:
			t.Errorf("version %d is worked out again for each caller", p.Version)
		case ask(p.Version) != nil:
			t.Errorf("version %d is sent to a caller that has it", p.Version)
		}
	}
}
