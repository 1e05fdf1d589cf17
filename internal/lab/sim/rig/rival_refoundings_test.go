package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Both orders are made within one second, by commands that each miss the other's machine.
func TestTwoRefoundingsInOneSecondLeaveOnePlan(t *testing.T) {
	for name, between := range map[string]func(s *stage, shared []unit.NodeID){
		"at once": func(*stage, []unit.NodeID) {},
		"across a restart": func(s *stage, shared []unit.NodeID) {
			s.Run(20 * time.Millisecond)
			for _, id := range shared {
				s.Machines[id].Kill()
				s.Start(id)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			forgetful(t, 5, func(s *stage) {
				old, now, machines := s.Plan(), s.Time(), s.Plan().Hosts()
				takers, lost := machines[:2], machines[2:]
				for _, id := range lost {
					s.Machines[id].PowerOff()
				}
				var orders []func()
				for i, taker := range takers {
					away := append([]unit.NodeID{takers[1-i]}, lost...)
					next, err := placement.Refound(old, plan.Arbiter, away, now+unit.Time(i))
					if err != nil {
						s.fatalf("%v", err)
					}
					if s.Promise(next, s.Others(away...)) && s.OrderFounders(next) {
						orders = append(orders, func() { s.Machines[taker].Do(func() { _ = s.Node(taker).ProposePlan(s.Sign(next)) }) })
					}
					between(s, s.Others(machines...))
				}
				for _, order := range orders {
					order()
				}
				s.Run(5 * time.Second)
				for _, id := range s.Others(lost...) {
					if p := s.Node(id).Plan(); !p.Refounds(old, plan.Arbiter) || p.Seal != s.Plan().Seal {
						s.fatalf("n%d has another plan, of rank %v", id, p.Rank())
					}
				}
			})
		})
	}
}

// A node that has the plan needs no promise to remember.
func TestNoNodePromisesTheGenerationThatItHas(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		s.refound(plan.Arbiter)
		if s.Promise(s.Plan(), s.Others()[:1]) {
			s.fatalf("it is promised")
		}
	})
}

// No node is asked by both orders, so each operator's word is false.
func TestKnownIssueRefoundingsOnBothSidesOfAPartitionLeaveTwoPlans(t *testing.T) {
	forgetful(t, 5, func(s *stage) {
		old, now, machines := s.Plan(), s.Time(), s.Plan().Hosts()
		for _, id := range machines[2:] {
			s.Machines[id].PowerOff()
		}
		sides := [][]unit.NodeID{append([]unit.NodeID{machines[0]}, s.Others(machines...)...), {machines[1]}}
		s.Cut(sides[0], sides[1])
		for _, side := range sides {
			next, err := placement.Refound(old, plan.Arbiter, s.Others(side...), now)
			if err != nil || !s.Promise(next, side) {
				s.fatalf("the order is refused: %v", err)
			}
			s.Machines[side[0]].Do(func() { _ = s.Node(side[0]).ProposePlan(s.Sign(next)) })
		}
		s.Run(time.Second)
		a, b := s.Node(machines[0]).Plan(), s.Node(machines[1]).Plan()
		s.knownIssue(a.Rank() == b.Rank() && a.Seal != b.Seal, "two plans have one rank")
	})
}
