package directory

import (
	"testing"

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
