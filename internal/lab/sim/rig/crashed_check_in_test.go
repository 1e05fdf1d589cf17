package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestACrashDuringACheckInLeavesNoHorizonInThePast(t *testing.T) {
	script(t, func(s *stage) {
		edge := s.bystander(s.leaderOf(core), s.leaderOf(north), s.leaderOf(south))
		m, other, asked := s.Machines[edge], s.Plan().Links[core].Steward, false
		s.Run(2 * (maxTTL + lease)) // A horizon that is counted from the machine's boot is over by now.
		m.Stop(func() {})
		s.within(10*time.Second, "it stops", func() bool { return !m.Up() })

		// The edge's check-in at its second steward arrives. Its next process only hears that steward.
		s.Net.Blocked = func(from, _ unit.NodeID, sent wire.Message) bool {
			return from == edge && slices.ContainsFunc(wire.Parts(sent), func(part wire.Message) bool {
				switch part := part.(type) {
				case *wire.CheckIn:
					late := asked
					asked = asked || part.Group.Steward == other
					return late
				case *wire.Report:
					return part.Group.Steward == other
				}
				return false
			})
		}
		s.StartOn(m)
		s.within(10*time.Second, "it checks in", func() bool { return asked })
		m.Kill()
		s.StartOn(m)
		s.Run(time.Second)
		for _, a := range s.Check.Edge(edge).Accounts {
			if a.CheckedIn && a.Horizon < s.Time() {
				s.fatalf("it is checked in with a horizon that passed %v ago", s.Time().Sub(a.Horizon))
			}
		}

		s.Net.Blocked = nil
		s.obtain(2*time.Second, "an admit on both stewards' links", edge, s.request("out", unit.Mbps, maxTTL))
	})
}
