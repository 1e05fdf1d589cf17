package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// In these stories a bare majority of trusted members decides what to do with what it has heard.

// loseRaft loses the replicas' messages that meet a condition, with whatever is bundled with them.
func (s *stage) loseRaft(which func(from, to unit.NodeID, m wire.RaftMessage) bool) {
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		parts := []wire.Message{m}
		if bundle, ok := m.(*wire.Bundle); ok {
			parts = bundle.Parts
		}
		return slices.ContainsFunc(parts, func(part wire.Message) bool {
			routed, ok := part.(wire.RaftMessage)
			return ok && which(from, to, routed)
		})
	}
}

// coreMembers returns the leader of the core's steward, and its other voters.
func (s *stage) coreMembers() (leader unit.NodeID, followers []unit.NodeID) {
	leader, v, _ := s.Leader(s.Plan().Links[core].Steward)
	return leader, slices.DeleteFunc(slices.Clone(v.Voters), func(id unit.NodeID) bool { return id == leader })
}

func TestABareMajorityDoesNotWaitForAnEntryThatOnlyADarkLeaderHas(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		leader, followers := s.coreMembers()
		s.loseRaft(func(_, _ unit.NodeID, m wire.RaftMessage) bool {
			raft, ok := m.(*wire.Raft)
			return ok && len(raft.Entries) > 0
		})
		r := s.request("out", most, time.Hour)
		s.ask(holder, r)
		s.Run(20 * tick)
		s.Machines[followers[0]].PowerOff()
		s.Start(followers[0])
		s.Run(100 * tick)
		s.Machines[leader].PowerOff()
		s.Run(10 * tick)
		s.Net.Blocked = nil
		s.obtain(4*time.Second, "the other two grant", holder, r)
	})
}

// The member's disk is trusted, and goes back all the same.
func TestAMemberThatHasHeardOfALaterTermHelpsNoDeposedLeader(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		deposed, followers := s.coreMembers()
		forgets, knows := followers[0], followers[1]
		s.Machines[deposed].Pause()
		s.Run(10 * tick)
		putBack := s.snapshot(forgets)
		s.Net.Blocked = func(_, to unit.NodeID, _ wire.Message) bool { return to == deposed }
		s.bookMost()
		putBack()
		s.loseRaft(func(_, to unit.NodeID, m wire.RaftMessage) bool { return to == deposed || is[*wire.Raft](m) })
		s.Run(10 * tick)
		s.Start(forgets)
		s.Run(2 * time.Second)
		s.Machines[knows].PowerOff()
		s.Run(10 * tick)
		s.Net.Blocked = nil
		s.Machines[deposed].Resume()
		s.expectNoRoom()
	})
}

// No edge's answer reaches the members, so only what the member's own edge hears from its home shows that its disk went back.
func TestAMemberWhoseEdgeIsContradictedMakesNoMajorityWithThoseThatLag(t *testing.T) {
	script(t, func(s *stage) {
		steward := s.Plan().Links[core].Steward
		leader, followers := s.coreMembers()
		forgets, lagging, knowing := followers[0], followers[2:], []unit.NodeID{leader, followers[1]}
		silence := func(members []unit.NodeID) {
			s.loseRaft(func(from, to unit.NodeID, m wire.RaftMessage) bool {
				return m.Routing().Steward == steward && (slices.Contains(members, from) || slices.Contains(members, to) || is[*wire.RaftTestimony](m))
			})
		}
		silence(lagging)
		putBack := s.snapshot(forgets)
		s.obtain(2*time.Second, "most of the link is booked", forgets, s.request("out", most, maxTTL))
		s.Run(200 * tick)
		putBack()
		silence(knowing)
		s.Run(10 * tick)
		s.Start(forgets)
		leads := func(id unit.NodeID) bool { v, _ := s.Node(id).Steward(steward, false); return v.Leading }
		// Such a leader may last only until the edge's first message.
		if s.Await(4*time.Second, tick, func() bool { return leads(forgets) || slices.ContainsFunc(lagging, leads) }) {
			s.failf(check.LedgersDiffer, "a member leads without the last grant")
		}
		s.Net.Blocked = nil
		s.expectLeader(steward)
	})
}

func TestOneRebootedMemberOfFiveGoesOnWhileTwoAreDark(t *testing.T) {
	forgetful(t, 5, func(s *stage) {
		members := s.Plan().Hosts()
		s.cutPower(members[3:])
		s.Run(time.Minute)
		s.Machines[members[0]].PowerOff()
		s.Start(members[0])
		s.obtain(3*time.Second, "a majority with trusted disks grants", holder, s.request("out", most, time.Hour))
	})
}

func TestAnEdgeServesWithinThreeSecondsOfABlackoutThatLeavesABareMajority(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(machines), func(t *testing.T) {
			forgetful(t, machines, func(s *stage) {
				booked := s.bookMost()
				s.cutPower(s.Others())
				s.startAll(append(s.Plan().Hosts()[machines/2:], holder, rival)...)
				s.attestLoneMachine()
				s.within(3*time.Second, "the holder is ready", s.ready(holder))
				s.expectOrdinary(holder, []string{booked.ID})
				s.expectNoRoom()
			})
		})
	}
}
