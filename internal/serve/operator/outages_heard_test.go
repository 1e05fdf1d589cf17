package operator

import (
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func TestAnEdgesOwnWordOnARerouteCountsWhileItsStewardsHaveNoLeader(t *testing.T) {
	p := &plan.Plan{Version: 3, Links: []plan.Link{{Name: "round"}}}
	p.Nodes = []plan.Node{{Name: "e1", Paths: []plan.Path{{Name: "tv", Links: []unit.LinkID{0}}}}}
	p.Detours = []plan.Detour{{Since: plan.Rank{Version: 2}, Paths: []plan.FormerPath{{Name: "tv", Kbps: 1}}}}
	for follows, behind := range map[plan.Version]bool{1: true, 2: false, 3: false} {
		if problems := detourProblems(p, []standing{{own: &view.Edge{Plan: follows}}}); len(problems) > 0 != behind {
			t.Errorf("beside an edge that follows version %d, the problems are %v", follows, problems)
		}
	}
}
