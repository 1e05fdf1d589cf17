package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/steward"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestARefoundedStewardTakesUpTheStatesThatItsFoundersWereGiven(t *testing.T) {
	script(t, func(s *stage) {
		id := s.Plan().Links[core].Steward
		s.Check.LinkCut(core)
		for _, m := range s.Machines {
			m.Do(func() { s.Node(m.ID).InheritLinkStates(id, []wire.LinkState{{Link: core, Down: true, At: s.Time()}}) })
		}
		s.refound(id)
		s.within(5*time.Second, "the edges hear that the link is down", func() bool { return s.Books(core).Down && s.Share(0, core).Down })
	})
}

func TestFoundersThatLosePowerBeforeTheirFirstElectionKeepWhatTheyWereGiven(t *testing.T) {
	script(t, func(s *stage) {
		id := s.Plan().Links[north].Steward
		forfeit := lineage.LastRun{Node: 0, Mark: s.Check.Edge(0).Saved}
		next, err := placement.Refound(s.Plan(), id, append(s.members(plan.Arbiter), 0), s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		founders := next.Stewards[id].Founders
		s.Machines[0].PowerOff()
		s.Check.LinkCut(north)
		for _, founder := range founders {
			s.Machines[founder].Do(func() {
				s.Node(founder).InheritLinkStates(id, []wire.LinkState{{Link: north, Down: true, At: s.Time()}})
				s.Node(founder).InheritForfeits(id, []lineage.LastRun{forfeit}, nil)
			})
		}
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.RaftProbe](m) }
		s.propose(next)
		s.Run(1500 * time.Millisecond)
		if s.Check.Ledger(id).Generation > 0 {
			s.fatalf("the steward has had its first election")
		}
		s.cutPower(founders)
		s.Net.Blocked = nil
		s.startAll(founders...)
		s.within(5*time.Second, "the new books have both words", func() bool {
			books := s.Check.Ledger(id)
			return books.Generation > 0 && s.Books(north).Down && slices.Contains(books.Forfeits, forfeit)
		})
	})
}

func TestMostMembersKnowAConfirmedOrderAfterARestartWithNoLeader(t *testing.T) {
	scriptOn(t, withMachines(1, 2, 3), 1, func(s *stage) {
		s.Run(5 * time.Second)
		id, leader := s.Plan().Links[core].Steward, s.leaderOf(core)
		members := s.members(id)
		var confirmed steward.Confirmation
		s.SetLinkDown(core, true)
		s.Machines[leader].Do(func() { confirmed, _ = s.Node(leader).Confirm(id) })
		s.within(time.Second, "the order is confirmed", func() (done bool) {
			s.Machines[leader].Do(func() { done, _ = confirmed() })
			return done
		})
		s.Net.Blocked = func(_, _ unit.NodeID, _ wire.Message) bool { return true }
		s.cutPower(members)
		knowing := 0
		for _, m := range members {
			s.Start(m)
			s.Run(100 * time.Millisecond)
			if slices.ContainsFunc(s.Node(m).LinkStates(id), func(l wire.LinkState) bool { return l.Link == core && l.Down }) {
				knowing++
			}
		}
		if 2*knowing <= len(members) {
			s.fatalf("%d of %d members could tell a refounding", knowing, len(members))
		}
		s.Net.Blocked = nil
	})
}
