package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func TestEdgesReplaceMembersUntilTheStewardMachinesStart(t *testing.T) {
	for _, machines := range [][]int{{1}, {1, 2, 3, 4, 5}} {
		t.Run(fmt.Sprint(len(machines)), func(t *testing.T) { replaceStandIns(t, machines) })
	}
}

func replaceStandIns(t *testing.T, machines []int) {
	scriptOn(t, network, 2, func(s *stage) {
		listed := withMachines(machines...)()
		listed.TrustDisk = plan.TrustAlways
		next, _, err := placement.Change(s.Plan(), listed, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(next)
		s.within(5*time.Second, "the plan is taken", func() bool { return s.Plan().Version == next.Version })
		unstarted := s.Grow()
		var dead []unit.NodeID
		for range 3 {
			leader, _, _ := s.Leader(plan.Arbiter)
			dead = append(dead, leader)
			s.Machines[leader].Kill()
			s.within(time.Minute, "an edge has taken the empty place", func() bool {
				_, v, led := s.Leader(plan.Arbiter)
				return led && len(v.Voters) == plan.Members && !slices.Contains(v.Voters, leader)
			})
		}
		s.startAll(dead...)
		for _, m := range unstarted {
			s.Start(m.ID)
		}
		s.within(time.Minute, "the machines have their seats", func() bool { return s.unseated() == "" })
	})
}
