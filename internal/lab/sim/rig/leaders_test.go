package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/steward"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// These stories are about who leads a steward, and what a new leader knows.

// keepsLead demands that for a while the core's steward stays in one term, and returns its leader.
func (s *stage) keepsLead(d time.Duration) unit.NodeID {
	s.t.Helper()
	steward := s.Plan().Links[core].Steward
	leader, before, _ := s.Leader(steward)
	s.Run(d)
	if now, after, _ := s.Leader(steward); after.Term != before.Term {
		s.fatalf("the lead went from n%d in term %d to n%d in term %d", leader, before.Term, now, after.Term)
	}
	return leader
}

func (s *stage) coreVoters() []unit.NodeID {
	_, v, _ := s.Leader(s.Plan().Links[core].Steward)
	return v.Voters
}

// sever cuts some nodes from some others, both ways.
func (s *stage) sever(some, others []unit.NodeID) (heal func()) {
	out, in := s.Cut(some, others), s.Cut(others, some)
	return func() { out(); in() }
}

func TestALeaderThatEdgesCannotReachGivesWayUntilTheyCan(t *testing.T) {
	for name, cut := range map[string]func(s *stage, leader, edges []unit.NodeID) (heal func()){
		"all edges":       func(s *stage, leader, edges []unit.NodeID) func() { return s.sever(leader, edges) },
		"one edge":        func(s *stage, leader, edges []unit.NodeID) func() { return s.sever(leader, edges[:1]) },
		"it hears nobody": func(s *stage, leader, edges []unit.NodeID) func() { return s.Cut(edges, leader) },
		"nobody hears it": func(s *stage, leader, edges []unit.NodeID) func() { return s.Cut(leader, edges) },
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, withMachines(1, 2, 3, 4, 5), 3, func(s *stage) {
				s.Run(5 * time.Second)
				first := s.leaderOf(core)
				heal := cut(s, []unit.NodeID{first}, s.Others(s.coreVoters()...))
				s.refillOfCore(6*time.Second, 0)
				s.Run(2 * time.Second)
				s.Machines[first].Kill()
				s.Start(first)
				if s.keepsLead(30*time.Second) == first {
					s.fatalf("n%d still leads", first)
				}
				heal()
				s.within(10*time.Second, "the first seat leads again", func() bool { return s.unseated() == "" })
			})
		})
	}
}

func TestTheLeadComesToRestAtTheOnlyMemberThatEdgesReach(t *testing.T) {
	scriptOn(t, withMachines(1, 2, 3, 4, 5), 3, func(s *stage) {
		seats := s.Plan().Stewards[s.Plan().Links[core].Steward].Seats
		s.sever(seats[:4], northEdges)
		s.refillOfCore(30*time.Second, 0)
		s.Run(20 * time.Second)
		if leader := s.keepsLead(30 * time.Second); leader != seats[4] {
			s.fatalf("n%d leads, of the seats %v", leader, seats)
		}
	})
}

func TestAnEdgeThatLeadsGivesWayIfTheOtherEdgesCannotReachIt(t *testing.T) {
	script(t, func(s *stage) {
		outsiders := s.Others(s.coreVoters()...)
		s.sever([]unit.NodeID{s.leaderOf(core)}, outsiders)
		s.refillOfCore(8*time.Second, outsiders[0])
	})
}

func TestAnEdgeThatIsCutOffMovesNoLead(t *testing.T) {
	scriptOn(t, withMachines(1, 2, 3, 4, 5), 5, func(s *stage) {
		s.Run(6 * time.Second)
		s.After(10*time.Second, s.sever([]unit.NodeID{0}, s.coreVoters())) // Its peers go on naming the leader.
		s.Cut(s.Others(1), []unit.NodeID{1})
		s.keepsLead(20 * time.Second)
	})
}

func TestAMemberWhoseTimeNobodyConfirmsDoesNotTakeTheLead(t *testing.T) {
	scriptOn(t, withMachines(1, 2, 3, 4, 5), 3, func(s *stage) {
		first := s.leaderOf(core)
		s.Machines[first].PowerOff()
		s.Run(6 * time.Second)
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
			isPong := func(m wire.Message) bool { _, ok := m.(*wire.Pong); return ok }
			return to == first && slices.ContainsFunc(wire.Parts(m), isPong)
		}
		s.Start(first)
		if s.keepsLead(20*time.Second) == first {
			s.fatalf("n%d leads", first)
		}
		s.Net.Blocked = nil
		s.within(10*time.Second, "the first seat leads again", func() bool { return s.unseated() == "" })
	})
}

func TestALeaderNamesTheMemberThatOneEdgeMissesForAsLongAsItDoes(t *testing.T) {
	scriptOn(t, withMachines(1, 2, 3, 4, 5), 2, func(s *stage) {
		s.Run(5 * time.Second)
		first := []unit.NodeID{s.leaderOf(core)}
		names := func(want []unit.NodeID) func() bool {
			return func() bool {
				_, v, found := s.Leader(s.Plan().Links[core].Steward)
				return found && slices.Equal(v.Missed, want)
			}
		}
		heal := s.sever(first, []unit.NodeID{0})
		s.refillOfCore(6*time.Second, 0)
		s.Run(10 * time.Second)
		s.within(time.Second, "the new leader names the old one", names(first))
		heal()
		s.within(5*time.Second, "it names nobody", names(nil))
	})
}

// Status, and the reuse of a removed link's number, go by what the edges say of themselves.
func TestANewLeaderKnowsTheConditionOfEveryEdgeThatIsInTouch(t *testing.T) {
	scriptOn(t, eveningNetwork(plan.TrustNever), 3, func(s *stage) {
		s.Run(5 * time.Second)
		s.Machines[s.leaderOf(core)].Kill()
		s.Run(3 * time.Second)
		_, books, _ := s.Leader(s.Plan().Links[core].Steward)
		inTouch := 0
		for _, e := range books.Edges {
			if e.Silent {
				continue
			}
			if inTouch++; e.Condition.Plan != s.Plan().Rank() {
				t.Errorf("of edge %d it knows: %+v", e.Node, e.Condition)
			}
		}
		if inTouch == 0 {
			t.Error("no edge is in touch with a new leader")
		}
	})
}

func TestADeposedLeadersWordOnALinkIsNeitherConfirmedNorSpread(t *testing.T) {
	script(t, func(s *stage) {
		declare := func(leader unit.NodeID, down bool) (committed bool) {
			var confirmation steward.Confirmation
			s.Machines[leader].Do(func() {
				if err := s.Node(leader).SetLinkDown(core, down); err != nil {
					s.t.Error(err)
				}
				confirmation, _ = s.Node(leader).Confirm(s.Plan().Links[core].Steward)
			})
			s.within(5*time.Second, "the order has an outcome", func() (deposed bool) {
				if confirmation != nil {
					committed, deposed = confirmation()
				}
				return committed || deposed
			})
			return committed
		}
		s.Check.LinkCut(core)
		old := s.leaderOf(core)
		if !declare(old, true) {
			s.fatalf("a leader in office confirmed nothing")
		}
		s.Run(time.Second)
		heal := s.sever([]unit.NodeID{old}, slices.DeleteFunc(s.coreVoters(), func(id unit.NodeID) bool { return id == old }))
		if declare(old, false) {
			s.fatalf("a leader without its members confirmed an order")
		}
		heal()
		s.Run(5 * time.Second)
		if !s.Books(core).Down {
			s.fatalf("an order that was never committed has brought the link up")
		}
	})
}

func TestTheLeadGoesStraightToTheOnlyMemberThatAnEdgeReaches(t *testing.T) {
	scriptOn(t, withMachines(1, 2, 3, 4, 5), 5, func(s *stage) {
		s.Run(5 * time.Second)
		s.sever(s.Plan().Stewards[s.Plan().Links[core].Steward].Seats[:4], []unit.NodeID{0})
		s.refillOfCore(6*time.Second, 0)
	})
}
