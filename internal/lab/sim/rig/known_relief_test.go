package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// The steward takes a limit of zero for a removed link. In the control the limit is 1%.
func TestKnownIssueAClassLimitOfZeroNeverDrains(t *testing.T) {
	knownBreach(t, ranked, check.WrongWay, func(s *stage, zero bool) {
		limit := plan.Whole / 100
		if zero {
			limit = 0
		}
		film := s.admitted(0, "tv", unit.Gbps, "core")
		s.edit(func(net *topology.Topology) {
			net.Links[core].UpTo = []plan.Class{{Name: "tv", UpTo: limit}}
		})
		s.Run(5 * time.Second)
		s.promise(!s.renewsInASecond(0, film), check.WrongWay, "a session over its class's limit is renewed")
	})
}

// Only the steward's word ends its order. In the control the edge still hears the steward.
func TestKnownIssueSessionsGoOnGivingWayAfterTheCapacityIsRestored(t *testing.T) {
	withMachine := func() *topology.Topology {
		net := ranked()
		net.Stewards = []topology.Edge{{ID: "machine"}}
		return net
	}
	knownBreach(t, withMachine, refused, func(s *stage, cut bool) {
		film := s.admitted(0, "tv", 8*unit.Gbps, "core")
		if s.lowerCore(2 * unit.Gbps); s.renewsInASecond(0, film) {
			s.t.Error("it does not give way")
		}
		if cut {
			s.sever([]unit.NodeID{0}, []unit.NodeID{s.leaderOf(core)})
		}
		s.lowerCore(capacity)
		s.within(20*time.Second, "the edge has the change", func() bool { return s.Node(0).Plan().Version == s.Plan().Version })
		s.Run(5 * time.Second)
		s.promise(s.renewsInASecond(0, film), refused, "it is refused on a link that has room")
	})
}
