package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// A second guard prevents the harm of breaking each of these rules, so the checker would not see that. These stories test the rules themselves.

// The follower's replica is reported gone, and then comes back in time to acknowledge a removal.
func TestAPairNeverHasOneVoter(t *testing.T) {
	scriptOn(t, oneRegion(2), 3, func(s *stage) {
		leader, follower := s.members(regional)[0], s.members(regional)[1]
		m := s.Machines[follower]
		m.PowerOff()
		image := m.Disk.Image()
		m.Disk.Corrupt(disk.LogID{Kind: disk.Replica, N: uint32(regional)})
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.RaftInvite](m) }
		s.Start(follower)
		s.Run(700 * time.Millisecond)
		s.putBack(follower, image)
		alone := func() bool {
			v, _ := s.Node(leader).Steward(regional, false)
			return len(v.Voters) == 1
		}
		if s.Await(5*time.Second, tick, alone) {
			s.failf(check.LedgersDiffer, "the leader is the only voter, and so would its clone be")
		}
	})
}

// The reservation expires after the refounding, so only the edge's own clock can tell that it has.
func TestAnEdgeWithoutTheTimeWaitsToClaimWhatMayHaveExpired(t *testing.T) {
	script(t, func(s *stage) {
		frozen := s.bystander()
		s.obtain(time.Second, "an admit", frozen, s.request("out", most, 3*time.Second))
		s.Machines[frozen].Suspend()
		s.refound(s.Plan().Links[core].Steward, frozen)
		s.Run(3 * time.Second)

		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			if c, ok := m.(*wire.CheckIn); ok && from == frozen && c.Group.Generation > 0 {
				s.Check.Fail(check.EarlyReclaim, "it claims %+v", c.Claims)
			}
			return to == frozen && is[*wire.Pong](m)
		}
		s.Machines[frozen].Resume()
		s.Run(2 * time.Second)
		s.Net.Blocked = nil
		s.within(2*time.Second, "it checks in", s.ready(frozen))
	})
}

func TestARetiredEdgeDoesNotTakeItselfForAClusterOfOne(t *testing.T) {
	script(t, func(s *stage) {
		edge := s.bystander()
		s.Machines[edge].Suspend()
		draining, err := placement.Survey{}.Drain(s.Plan(), edge, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(draining)
		s.Run(maxTTL + lease + 2*time.Second)
		retired, err := placement.Retire(s.Plan(), edge)
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(retired)
		s.Run(time.Second)
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == edge && is[*wire.Pong](m) }
		s.Machines[edge].Resume()
		s.within(time.Second, "it learns that it is retired", func() bool { return s.Node(edge).Plan().Version == retired.Version })
		if s.Run(time.Second); s.Check.Edge(edge).Clock.Trusted {
			s.failf(check.Revived, "it trusts a time that no peer has confirmed since it was frozen")
		}
	})
}
