package node

import (
	"strings"
	"testing"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
)

func TestANodeDoesNotStartOnAPlanOfLaterFeatures(t *testing.T) {
	first := &plan.Plan{Cluster: "c", Version: 1, Stewards: []plan.Steward{{}}}
	for features, refused := range map[plan.Features]bool{0: false, plan.SupportedFeatures: false, plan.SupportedFeatures + 1: true} {
		later := *first
		later.Version, later.Features = 2, features
		stored := disk.Contents{Frames: []disk.Frame{{Data: append([]byte{planFormat}, wire.Marshal(&later)...)}}}
		_, fromLog := newestPlan(first, stored)
		_, fromFolder := newestPlan(&later, disk.Contents{})
		for _, err := range []error{fromLog, fromFolder} {
			if (err != nil) != refused || refused && !strings.Contains(err.Error(), "feature version") {
				t.Errorf("feature version %d gave %v", features, err)
			}
		}
	}
}
