package placement_test

import (
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
)

func TestTheRoleExportBeginsWithFeatureVersion8(t *testing.T) {
	for features, begun := range map[plan.Features]bool{plan.BaseFeatures: false, plan.GrowthFeatures: true} {
		p := &plan.Plan{Features: features}
		if _, err := placement.AddToken(p, plan.Token{Name: "billing", Role: plan.RoleExport, Digest: "d"}); (err == nil) != begun {
			t.Errorf("at version %d, adding such a token gives %v", features, err)
		}
		if p.AwaitsExportsOf(plan.Token{Name: "billing", Role: plan.RoleRead}) == begun {
			t.Errorf("at version %d, a read token's export is awaited: %v", features, !begun)
		}
	}
}
