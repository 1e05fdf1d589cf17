package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// The only steward machine is cloned, and the clone takes an apply that no edge can save. The original then boots, and wins as the later start.
func TestKnownIssueAnApplyThatNoEdgeSavedGoesWithASupersededClone(t *testing.T) {
	knownBreach(t, func() *topology.Topology { return oneLinkWith(1) }, check.OverGranted, func(s *stage, disksAreFull bool) {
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
		s.StartOn(original)
		s.within(time.Minute, "the clone is superseded", func() bool { return !clone.Up() })
		for _, edge := range edges {
			s.Machines[edge].Kill()
			s.Machines[edge].Disk.SetHealth(world.Healthy)
		}
		s.startAll(edges...)
		s.promise(!s.admitsMost(rival), check.Overbooked, "the link has its old capacity")
	})
}
