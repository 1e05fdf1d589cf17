package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

func TestQuotaOnItsWayBetweenStewardsIsALeakOnlyIfItStops(t *testing.T) {
	t.Parallel()
	fill := func(stops bool) *check.Violation {
		net := busyNetwork()
		net.MaxTTL = time.Hour
		s := stageOn(t, net, 1)
		return s.Play(func() {
			s.begin()
			s.obtain(15*time.Second, "nearly all of the core", 7, s.request("out", s.Plan().Links[core].Capacity*99/100, quarterHour))
			s.redeal(northSteward)
			s.within(5*time.Second, "the edge is in mid-move", func() bool { return s.holdsFrom(7, northSteward) })
			s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
				loans, ok := m.(*wire.Loans)
				return stops && ok && loans.From.Steward == coreSteward
			}
			s.FillEveryLink(2 * time.Second)
		})
	}
	if v := fill(false); v != nil {
		t.Errorf("a slow move ends in %v", v)
	}
	if v := fill(true); v == nil || v.Name != check.Leaked {
		t.Errorf("a loan that never arrives ends in %v, want a leak", v)
	}
}
