package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// This is expected to fail. Under a plan with no seal, a thief with the other edge's key could say the same.
func TestKnownIssueAnEdgeOfTwoThatMissedTheMachinesRemovalStaysBehind(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		edges    string
		version  plan.Features
		reissued bool
		stuck    bool
	}{
		"as it is":          {edges: "aa", version: plan.BaseFeatures, stuck: true},
		"with a new folder": {edges: "aa", version: plan.BaseFeatures, reissued: true},
		"with a third edge": {edges: "aaa", version: plan.BaseFeatures},
		"with a seal":       {edges: "aa", version: plan.GrowthFeatures},
	} {
		net := edgesIn(c.edges)
		net.Stewards = []topology.Edge{{ID: "machine", Region: "a"}}
		s := stageOn(t, net, 1)
		s.FoundAt(c.version)
		v := s.Play(func() {
			s.begin()
			const away = unit.NodeID(0)
			machine := s.Plan().Hosts()[0]
			s.Machines[away].PowerOff()
			s.announce(edgesIn(c.edges))
			s.Run(5 * time.Second)
			s.Machines[machine].PowerOff()
			if c.reissued {
				s.Reissue(away)
			}
			s.Start(away)
			s.Run(outlastsJury)
			s.promise(s.Node(away).Plan().Rank() == s.Plan().Rank(), check.Stuck, "the edge has not taken the plan")
		})
		if stuck := v != nil; stuck != c.stuck || stuck && v.Name != check.Stuck {
			t.Errorf("%s: the story ends in %v", name, v)
		}
	}
}
