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

// A half of a pair answers the command while it waits for the other half, and so does an edge that waits for its backups.
func TestAnApplySparesNoEdgeThatAnswersButHasNoRun(t *testing.T) {
	const edge, standby unit.NodeID = 0, 1
	for name, c := range map[string]struct {
		unreachable  []string
		missed, kept bool
	}{
		"it is in touch":              {},
		"it does not answer":          {unreachable: []string{"e"}, kept: true},
		"its standby does not answer": {unreachable: []string{"b"}, kept: true},
		"a steward has missed it":     {missed: true, kept: true},
	} {
		next := &plan.Plan{
			Version: 2, Features: plan.GrowthFeatures, Detours: []plan.Detour{{Node: edge, Since: plan.Rank{Version: 2}}},
			Nodes: []plan.Node{{Name: "e", Standby: new(standby)}, {Name: "b", StandbyOf: new(edge)}},
		}
		books := placement.Books{nil, {Edges: []view.Standing{{Node: edge, Silent: c.missed}}}, {Edges: []view.Standing{{Node: edge}}}}
		if placement.SpareThoseInTouch(next, books, c.unreachable); (len(next.Detours) > 0) != c.kept {
			t.Errorf("%s, and the plan has %+v", name, next.Detours)
		}
	}
}
