package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// A machine that has been replaced also gets the leader's messages, and says that it has no such replica.
func TestAMemberIsNotRemovedOnTheWordOfAMachineThatNeverHeldIt(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		leader, before, _ := s.Leader(plan.Arbiter)
		member := slices.DeleteFunc(slices.Clone(before.Voters), func(id unit.NodeID) bool { return id == leader })[0]
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
			if raft, ok := m.(*wire.Raft); ok && to == member {
				route := raft.Route
				route.From, route.To = route.To, route.From
				s.After(0, func() {
					s.Machines[leader].Do(func() { s.Node(leader).Receive(member, &wire.RaftGone{Route: route}) })
				})
			}
			return false
		}
		s.Run(5 * time.Second)
		if _, after, _ := s.Leader(plan.Arbiter); after.Roster != before.Roster {
			s.failf(check.Stuck, "a member that answers was removed: the members were last changed by entry %d", after.Roster)
		}
	})
}
