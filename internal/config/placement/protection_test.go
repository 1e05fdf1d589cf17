package placement_test

import (
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// One apply can forget a link that was down, and give its number to another. The edge would take that one to be down.
func TestADetourCarriesNoStateOfAnEarlierLinkWithTheSameNumber(t *testing.T) {
	const working, reused, protection unit.LinkID = 0, 1, 2
	planOver := func(version plan.Version, link unit.LinkID, reuses uint32) *plan.Plan {
		return &plan.Plan{
			Version: version, Features: plan.GrowthFeatures, Stewards: make([]plan.Steward, 1),
			Nodes: []plan.Node{{Paths: []plan.Path{{Name: "p", Links: []unit.LinkID{link}, Protect: []unit.LinkID{protection}}}}},
			Links: []plan.Link{{Capacity: 100}, {Capacity: 100, Reuses: reuses}, {Capacity: 100}},
		}
	}
	books := placement.Books{{Plan: 1, Links: []view.Link{
		{Link: working, Holders: []view.Holder{{Quota: 40}}}, {Link: reused, Down: true, DeclaredAt: 5}, {Link: protection},
	}}}
	for reuses, taken := range []unit.LinkID{protection, reused} {
		next := planOver(2, reused, uint32(reuses))
		placement.CopyCharges(planOver(1, working, 0), next, books)
		if kept := next.Uncounted(0, plan.Rank{}); len(kept) != 1 || kept[taken] != 40 {
			t.Errorf("after %d reuses, %v is kept, by the states %+v", reuses, kept, next.Detours[0].States)
		}
	}
}

// The upgrade from 0.8.0 could not say so, since that release had to read its plan.
func TestAnUpgradeLetsAClusterWithProtectListsKeepRoom(t *testing.T) {
	for from, keeps := range map[plan.Features]bool{plan.BaseFeatures: false, plan.GrowthFeatures: true} {
		old := &plan.Plan{Features: from, Nodes: []plan.Node{{Paths: []plan.Path{{Name: "p", Links: []unit.LinkID{0}, Protect: []unit.LinkID{1}}}}}}
		if next := placement.Upgrade(old, plan.MendedFeatures); next.KeepsDetours != keeps || next.Features != plan.MendedFeatures {
			t.Errorf("from version %d, the plan is %+v", from, next)
		}
	}
}
