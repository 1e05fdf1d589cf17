package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// withholdPlans keeps every edge on the plan that it has.
func (s *stage) withholdPlans() (deliver func()) {
	usual := s.Net.Blocked
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		_, isPlan := m.(*wire.NewPlan)
		return isPlan && !s.Plan().Nodes[to].StewardMachine || usual(from, to, m)
	}
	return func() { s.Net.Blocked = usual }
}

// An edge drops its replicas under a plan that leaves the stewards to machines. One that joined first would take a pair's majority with it.
func TestAnEdgeJoinsNoStewardBeforeItHasThePlanThatLetsIt(t *testing.T) {
	for name, missesHandOver := range map[string]bool{"it has the plan before": false, "it has yet to get the plan before": true} {
		t.Run(name, func(t *testing.T) {
			first := func() *topology.Topology { return machinesIn("m", "a") }
			if missesHandOver {
				first = func() *topology.Topology { return edgesIn("abc") }
			}
			scriptOn(t, first, 2, func(s *stage) {
				if missesHandOver {
					s.startAll(s.announce(machinesIn("m", "abc"))...)
					s.within(30*time.Second, "the machines have their seats", func() bool { return s.unseated() == "" })
				}
				deliver := s.withholdPlans()
				if missesHandOver {
					s.enact(placement.Amend(s.Plan(), func(p *plan.Plan) { p.MachinesOnly = true }))
				}
				s.announce(edgesIn("abc"))
				isEdge := func(id unit.NodeID) bool { return !s.Plan().Nodes[id].StewardMachine }
				if s.Await(5*time.Second, tick, func() bool {
					_, v, _ := s.Leader(plan.Arbiter)
					return slices.ContainsFunc(slices.Concat(v.Voters, v.Learners), isEdge)
				}) {
					s.failf(check.Stuck, "an edge has joined under an old plan")
				}
				deliver()
				s.within(time.Minute, "the edges host the stewards", func() bool { return s.unseated() == "" })
			})
		})
	}
}
