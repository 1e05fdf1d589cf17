package operator

import (
	"strings"
	"testing"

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
		if got := advice(describeCluster(p, 0, nil, edges)); !strings.Contains(got, want) {
			t.Errorf("want %q, and it says:\n%s", want, got)
		}
	}
}
