package operator

import (
	"strings"
	"testing"
	"testing/synctest"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/unit"
	"headroom/internal/host/peer"
)

func TestEdgesOnAnotherReleaseAreNotCalledSilent(t *testing.T) {
	for _, left := range []int{1, 45} {
		synctest.Test(t, func(t *testing.T) {
			f, p := newFleet(t)
			f.seatAll(p)
			others := outsiders(p)
			behind := map[unit.NodeID]bool{}
			for _, id := range others[:left] {
				f.nodes[id].refuses, behind[id] = peer.ErrOtherRelease, true
			}
			c := must(f.nodes[others[left]].GetCluster(t.Context(), &v1.GetClusterRequest{}))
			for id, e := range c.Edges {
				if !e.Unasked && behind[unit.NodeID(id)] != (e.Health == v1.Health_HEALTH_OTHER_RELEASE) {
					t.Errorf("%s shows as %v", e.Id, e.Health)
				}
			}
			if text := advice(c); !strings.Contains(text, "Install the same release") || strings.Contains(text, "silent") || strings.Contains(text, "fence end") {
				t.Errorf("with %d left behind, it says:\n%s", left, text)
			}
		})
	}
}
