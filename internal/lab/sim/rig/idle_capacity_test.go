package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// In these stories a request is refused although there is room for it, since nobody can prove that. All are expected to fail.

func TestKnownIssueATrustedDiskThatIsPutBackWhileCutOffRejectsALiveID(t *testing.T) {
	knownBreach(t, withOneMachine, refused, func(s *stage, goesBack bool) {
		putBack := s.snapshot(holder)
		booked := s.bookMost()
		s.Run(2 * time.Second)
		if s.Isolate([]unit.NodeID{holder}); goesBack {
			putBack()
		}
		s.Machines[holder].PowerOff()
		s.Start(holder)
		s.Run(5 * time.Second)
		s.promise(s.ask(holder, booked).Outcome != call.Rejected, refused, "the repeat of a live Reserve is rejected")
	})
}

func TestKnownIssueOneLostDiskStopsAStewardOfTwo(t *testing.T) {
	knownBreach(t, firstEdges(2, plan.TrustAlways), refused, func(s *stage, lost bool) {
		if s.Machines[rival].PowerOff(); lost {
			s.Machines[rival].Disk.Wipe()
			s.Check.Excuse(rival)
		}
		s.Start(rival)
		s.Run(2 * time.Minute)
		s.promise(s.admitsMost(holder), refused, "the other edge gets no quota of an empty link")
	})
}

func TestKnownIssueThreeRebootedMembersOfFiveWaitForAFourth(t *testing.T) {
	knownBreach(t, func() *topology.Topology { return oneLinkWith(5) }, refused, func(s *stage, twoAreDark bool) {
		members := s.Plan().Hosts()
		for _, id := range members {
			s.Machines[id].PowerOff()
		}
		if s.startAll(members[:3]...); !twoAreDark {
			s.Start(members[3])
		}
		s.Run(time.Minute)
		s.promise(s.admitsMost(holder), refused, "a majority with whole disks grants nothing")
	})
}

func TestKnownIssueARebootedEdgeWaitsForABackup(t *testing.T) {
	knownBreach(t, eveningNetwork(plan.TrustAlways), refused, func(s *stage, bothAreDark bool) {
		edge := s.outsider()
		backups := s.Plan().Nodes[edge].Backups
		s.viewers(edge, 1)
		for _, id := range []unit.NodeID{edge, backups[0], backups[1]} {
			s.Machines[id].PowerOff()
		}
		if s.Start(edge); !bothAreDark {
			s.Start(backups[0])
		}
		s.Run(time.Minute)
		s.promise(s.admitsMost(edge), refused, "an edge with a whole, trusted disk admits nothing")
	})
}

func TestKnownIssueADeadEdgesSlackIsRefusedToOthers(t *testing.T) {
	knownBreach(t, withOneMachine, refused, func(s *stage, dies bool) {
		booked := s.bookMost()
		heal := s.Isolate([]unit.NodeID{holder})
		if s.obtain(time.Second, "a release", holder, call.Request{Op: call.Release, ID: booked.ID}); dies {
			s.Machines[holder].PowerOff()
		}
		heal()
		s.Run(time.Minute)
		s.promise(s.admitsMost(rival), refused, "an empty link rejects a minute later")
	})
}

func TestKnownIssueAStewardsBlackoutIsAddedToTheWaitForADeadEdgesQuota(t *testing.T) {
	knownBreach(t, network, refused, func(s *stage, blackout bool) {
		dead := s.bystander()
		s.obtain(time.Second, "an admit", dead, onCore(s, most))
		s.Machines[dead].PowerOff()
		s.Run(time.Second)
		_, horizon := s.held(dead)
		if blackout {
			for _, id := range s.Others(dead) {
				s.Machines[id].PowerOff()
			}
		}
		s.Run(lease)
		s.startAll(s.Others(dead)...)
		s.Run(horizon.Sub(s.Time()) + lease/2)
		quota, _ := s.held(dead)
		s.promise(quota == 0, refused, "the quota is still held 4 s past its horizon")
	})
}

func TestKnownIssueAnEmptiedAndARebootedMachineWaitForEveryEdge(t *testing.T) {
	knownBreach(t, func() *topology.Topology { return oneLinkWith(3) }, refused, func(s *stage, oneIsDead bool) {
		members := s.Plan().Hosts()
		if oneIsDead {
			s.Machines[rival].PowerOff()
		}
		s.Machines[members[0]].PowerOff()
		s.wipe(members[1])
		s.startAll(members[:2]...)
		s.Run(time.Minute)
		s.promise(s.admitsMost(holder), refused, "a steward whose machines all run grants nothing")
	})
}
