package nodedir

import (
	"slices"
	"testing"

	"headroom/internal/core/plan"
)

func TestAFolderFollowsARefoundingToALowerVersion(t *testing.T) {
	c := found(t)
	undone, refounded := *c.Plan, *c.Plan
	undone.Version, undone.Nodes = 5, []plan.Node{named("a"), named("b"), named("c")}
	refounded.Version, refounded.Stewards = 2, []plan.Steward{{Generation: 1, FoundedAt: 9}}
	must(c.Adopt(&undone))
	must(c.Adopt(&refounded))
	must(c.Adopt(&undone))
	if got := must(OpenCluster(c.Dir)).Plan.Rank(); got != refounded.Rank() {
		t.Fatalf("the folder has %+v", got)
	}
	grown := refounded
	grown.Version, grown.Nodes = 3, undone.Nodes
	if made := must(c.Adopt(&grown)); !slices.Equal(made, []string{c.NodeDir(2)}) {
		t.Fatalf("it made %v", made)
	}
	if got := must(loadPlan(c.NodeDir(2), grown.Cluster)).Rank(); got != grown.Rank() {
		t.Errorf("the node that was added again would start from %+v", got)
	}
}
