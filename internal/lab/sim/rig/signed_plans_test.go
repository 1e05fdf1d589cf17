package rig_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
)

// In these stories a thief has the keys of any nodes, and no admin's. The cluster fails a story in which a node takes a forged plan.

func withAndWithoutMachines(t *testing.T, story func(s *stage)) {
	t.Parallel()
	t.Run("no machines", func(t *testing.T) { scriptOn(t, network, 1, story) })
	t.Run("machines", func(t *testing.T) { scriptOn(t, withMachines(1, 2, 3), 1, story) })
}

// offerFromAll has every node offer every other some plans.
func (s *stage) offerFromAll(offers []*wire.NewPlan) {
	for _, to := range s.Others() {
		s.Machines[to].Do(func() {
			for _, from := range s.Others(to) {
				for _, m := range offers {
					s.Node(to).Receive(from, m)
				}
			}
		})
	}
	s.Run(10 * time.Millisecond)
}

func (s *stage) awaitEverywhere(next *plan.Plan) {
	s.t.Helper()
	s.within(10*time.Second, "every node has the plan", func() bool {
		return !slices.ContainsFunc(s.Others(), func(id unit.NodeID) bool { return s.Node(id).Plan().Rank() != next.Rank() })
	})
}

func (s *stage) enactEverywhere(next *plan.Plan, err error) {
	s.t.Helper()
	if err != nil {
		s.fatalf("%v", err)
	}
	s.enact(next)
	s.awaitEverywhere(next)
}

var addedToken = plan.Token{Name: "added", Role: plan.RoleAdmin, Digest: strings.Repeat("0", 64)}

func TestNoNodesKeysChangeThePlan(t *testing.T) {
	withAndWithoutMachines(t, func(s *stage) {
		s.enactEverywhere(placement.Amend(s.Plan(), rig.ReplaceAdmin), nil)
		for kind := range rig.Forgeries {
			s.offerFromAll(rig.Forge(s.Plan(), kind))
		}
		s.enactEverywhere(placement.AddToken(s.Plan(), addedToken)) // Many forgeries had its rank.
	})
}

func TestARevokedTokenDoesNotReturnUnderALaterVersion(t *testing.T) {
	withAndWithoutMachines(t, func(s *stage) {
		s.enactEverywhere(placement.AddToken(s.Plan(), addedToken))
		earlier := s.Plan()
		s.enactEverywhere(placement.RevokeToken(s.Plan(), addedToken.Name))
		s.offerFromAll(rig.Replay(s.Plan(), earlier))
	})
}

// Only the node that is asked checks the admin token of a refounding, so its peers once took such a plan on its word.
func TestARefoundingThatNoAdminHasSignedIsRefusedWhereItIsProposed(t *testing.T) {
	script(t, func(s *stage) {
		next, err := placement.Refound(s.Plan(), plan.Arbiter, nil, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		next.Tokens = []plan.Token{addedToken}
		edge := holder
		s.Machines[edge].Do(func() { err = s.Node(edge).ProposePlan(next) })
		if s.Run(time.Second); err == nil || len(s.Plan().Tokens) > 0 {
			s.fatalf("the plan was taken: %v", err)
		}
	})
}

func TestANodeThatMissedSeveralAdminsFollowsTheLast(t *testing.T) {
	withAndWithoutMachines(t, func(s *stage) {
		edge := holder
		s.wipe(edge)
		for range 3 {
			s.enact(placement.Amend(s.Plan(), rig.ReplaceAdmin))
			s.Run(time.Second)
		}
		s.Start(edge)
		s.awaitEverywhere(s.Plan())
	})
}

// A refounding's seal does not cover the cluster's own part, so only a jury can give that plan to a machine.
func TestSilentJurorsAreReplaced(t *testing.T) {
	many := func() *topology.Topology {
		net := machinesIn("m", "a")
		net.Edges = edgesIn(strings.Repeat("a", 18)).Edges
		return net
	}
	scriptOn(t, many, 1, func(s *stage) {
		machine := s.Plan().Hosts()[0]
		s.refound(plan.Arbiter)
		s.awaitEverywhere(s.Plan())
		s.wipe(machine)
		for id := unit.NodeID(0); id < 18; id += 2 {
			s.Machines[id].PowerOff()
		}
		s.Start(machine)
		s.within(outlastsJury, "the machine has the plan", func() bool { return s.Node(machine).Plan().Rank() == s.Plan().Rank() })
	})
}

// This is expected to fail. The node's folder names no key, so it cannot tell a thief's plan from the first that was signed.
func TestKnownIssueANodeWithAPlanFromBeforeSigningTakesAThiefs(t *testing.T) {
	t.Parallel()
	for _, reissued := range []bool{true, false} {
		s := stageOn(t, network(), 1)
		s.FoundAt(plan.BaseFeatures)
		v := s.Play(func() {
			s.begin()
			s.enactEverywhere(placement.Amend(s.Plan(), func(p *plan.Plan) { p.Features = plan.GrowthFeatures }), nil)
			edge := holder
			if s.wipe(edge); reissued {
				s.Reissue(edge)
			}
			s.Isolate([]unit.NodeID{edge})
			s.Start(edge)
			s.offerFromAll(rig.Forge(s.Plan(), 0))
			s.Run(time.Second)
		})
		if reissued && v != nil || !reissued && (v == nil || v.Name != rig.Forged) {
			t.Errorf("with a new folder (%t) the story ends in %v", reissued, v)
		}
	}
}

// This is expected to fail. Without steward machines any edge may be the one that has a later plan.
func TestKnownIssueAnEdgesKeyHasOthersAwaitAPlanThatDoesNotExist(t *testing.T) {
	knownBreach(t, network, check.Stuck, func(s *stage, lies bool) {
		named := s.Plan().Rank()
		if lies {
			named.Version += 1000
		}
		s.forge(&wire.Ping{Plan: named})
		s.Run(outlastsJury)
		s.promise(!s.Check.Edge(holder).PlanBehind, check.Stuck, "the edge believes that it is behind")
	})
}

// This is expected to fail. A minority of edges can give the machines a plan that an admin has signed as it is, but not a reroute.
func TestKnownIssueMachinesThatArePutBackAwaitARerouteThatOnlyAFewEdgesHave(t *testing.T) {
	sixEdges := func() *topology.Topology {
		return hubsWith("{id: east}", "{id: east, edge: true, region: east}", "{id: west}", "{id: west, edge: true, region: west}")
	}
	knownBreach(t, sixEdges, check.Stuck, func(s *stage, reroutes bool) {
		older := s.Others(0, 1)
		putBack := s.snapshot(older...)
		if reroutes {
			s.orderOutage("EAST", false)
		} else {
			s.enactEverywhere(placement.AddToken(s.Plan(), addedToken))
		}
		s.awaitEverywhere(s.Plan())
		putBack()
		for _, id := range older {
			s.Machines[id].Disk.PutBack = true
			s.Start(id)
		}
		s.Run(2 * outlastsJury)
		behind := slices.ContainsFunc(s.Plan().Hosts(), func(id unit.NodeID) bool { return s.Check.Edge(id).PlanBehind })
		s.promise(!behind, check.Stuck, "a machine is behind, and so refuses every token")
	})
}
