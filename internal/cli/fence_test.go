package cli

import (
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
)

func TestTheRefoundingFenceIsExplainedOnlyIfItIsListed(t *testing.T) {
	for name, want := range map[string]bool{"refounding": true, "e5cf3d82d33e8191": false} {
		said := statementFor([]frozen{{dead: &v1.EdgeSummary{}}, {running: &v1.GetEdgeResponse{Fences: []*v1.Fence{{Name: name}}}}})
		if strings.Contains(said, "refounding") != want {
			t.Errorf("of the fence %s it says:\n%s", name, said)
		}
	}
}
