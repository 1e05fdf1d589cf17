package directory

import (
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
)

func TestARetirementThatRecordedNothingCountsAsAbandonedEvenAfterTheUpgrade(t *testing.T) {
	for features, want := range map[plan.Features]int{plan.FrontDoorFeatures: 1, plan.RepairFeatures: 0} {
		p, err := placement.Retire(&plan.Plan{Features: features, Stewards: make([]plan.Steward, 1), Nodes: []plan.Node{{State: plan.Draining}, {State: plan.Retired, StewardMachine: true}}}, 0)
		if err != nil {
			t.Fatal(err)
		}
		if p.Features = plan.RepairFeatures; len(Of(p).AbandonedEdges) != want {
			t.Errorf("after a retirement at feature version %d, the directory lists %v", features, Of(p).AbandonedEdges)
		}
	}
}
