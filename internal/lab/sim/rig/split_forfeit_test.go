package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

func TestLateWordOfAForfeitEndsNothingThatALinksDealerHasGrantedSince(t *testing.T) {
	scriptOn(t, busyNetwork, 2, func(s *stage) {
		const edge unit.NodeID = 0
		for _, dealer := range []unit.StewardID{southSteward, coreSteward} {
			s.redeal(dealer)
			s.Run(3 * time.Second)
		}
		old, fresh := s.request("out", unit.Mbps, maxTTL), s.request("out", unit.Mbps, maxTTL)
		s.obtain(time.Second, "an admit", edge, old)
		s.Machines[edge].PowerOff()
		s.within(10*time.Second, "every steward has freed the quota", func() bool {
			s.Forfeit(edge, func() {})
			s.Run(time.Second)
			return !slices.ContainsFunc([]unit.StewardID{coreSteward, northSteward, southSteward}, func(id unit.StewardID) bool { return len(s.Check.Ledger(id).Forfeits) == 0 })
		})
		s.loseParts(func(_, to unit.NodeID, m wire.Message) bool {
			standing, ok := m.(*wire.Standing)
			return ok && to == edge && standing.Group.Steward == southSteward
		})
		s.Start(edge)
		s.Run(3 * time.Second)
		s.obtain(time.Second, "an admit on the dealer's quota", edge, fresh)
		s.Net.Blocked = nil
		s.within(5*time.Second, "the former dealer has told the edge", func() bool { return len(s.Check.Ledger(southSteward).Forfeits) == 0 })
		s.promise(s.get(edge, fresh.ID).Outcome == call.OK, check.Lost, "the later admit has ended")
		s.promise(s.get(edge, old.ID).Outcome != call.OK, check.Revived, "the forfeited admit is live")
	})
}
