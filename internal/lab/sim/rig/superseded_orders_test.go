package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// applyThroughAClone has a clone of the only steward machine halve the link, and then boots the original, which wins as the later start.
// It reports whether the link has its old capacity.
func (s *stage) applyThroughAClone(disksAreFull, cloneRunsOn bool) (lost bool) {
	id := s.Plan().Hosts()[0]
	original, edges := s.Machines[id], s.Others(id)
	original.PowerOff()
	clone := s.Replace(id)
	clone.Disk.RollBack(original.Disk.Image())
	s.Start(id)
	s.expectLeader(plan.Arbiter)
	s.Run(time.Second)
	if disksAreFull {
		for _, edge := range edges {
			s.Machines[edge].Disk.SetHealth(world.Full)
		}
	}
	s.edit(func(net *topology.Topology) { net.Links[core].Capacity = capacity / 2 })
	s.Run(time.Second)
	if !cloneRunsOn {
		clone.PowerOff()
	}
	s.StartOn(original)
	s.Run(time.Minute)
	for _, edge := range edges {
		s.Machines[edge].Kill()
		s.Machines[edge].Disk.SetHealth(world.Healthy)
	}
	s.startAll(edges...)
	return s.admitsMost(rival)
}

func TestAnApplyThatNoEdgeSavedOutlastsTheReturnOfAClonesOriginal(t *testing.T) {
	onEitherDisk(t, 1, func(s *stage) {
		if s.applyThroughAClone(true, true) {
			s.failf(check.Overbooked, "the link has its old capacity")
		}
	})
}

// No process or disk that is left knows of the apply, so to all of them this is a reboot.
func TestKnownIssueAnApplyThatNoEdgeSavedGoesWithAMachineThatIsPoweredOff(t *testing.T) {
	knownBreach(t, func() *topology.Topology { return oneLinkWith(1) }, check.OverGranted, func(s *stage, disksAreFull bool) {
		s.promise(!s.applyThroughAClone(disksAreFull, false), check.Overbooked, "the link has its old capacity")
	})
}
