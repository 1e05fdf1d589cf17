package operator

import (
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func TestStatusNamesARunningMemberThatSomeEdgesMiss(t *testing.T) {
	for _, dead := range []bool{false, true} {
		atDesk(t, func(d *desk) {
			member := d.plan.Stewards[d.steward].Founders[1]
			d.nodes[member].dead = dead
			d.seat(d.leader.id, view.Steward{Steward: d.steward, Missed: []unit.NodeID{member}})
			text := advice(must(d.via.GetCluster(t.Context(), &v1.GetClusterRequest{})))
			if named := strings.Contains(text, "others lead where they can: "+nodeName(d.plan, member)+"."); named == dead {
				t.Errorf("the member is dead: %v, and status says: %s", dead, text)
			}
		})
	}
}
