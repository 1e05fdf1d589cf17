package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// The node cannot tell this power loss from a snapshot that was put back. The checker would object to the old ledger at once.
func TestAClusterOfOneOnlyRenewsWhileItIsInDoubt(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustNever), 3, func(s *stage) {
		ids := s.viewers(holder, 2)
		s.cutPower([]unit.NodeID{holder})
		s.Start(holder)
		s.within(5*time.Second, "it is ready", s.ready(holder))
		s.obtain(time.Second, "a renewal", holder, call.Request{Op: call.Extend, ID: ids[0], TTL: time.Hour})
		fresh, raise := s.request("out", unit.Mbps, time.Hour), call.Request{Op: call.Modify, ID: ids[1], Rate: 100 * unit.Mbps}
		for range 20 {
			s.Run(100 * time.Millisecond)
			if a, b := s.ask(holder, fresh), s.ask(holder, raise); a.Outcome != call.Rejected || b.Outcome != call.Rejected {
				s.failf(check.Overbooked, "a Reserve is answered %+v, and a raise %+v", a, b)
			}
		}
		s.EndFences(holder, true, func(err error) {
			if err != nil {
				s.fatalf("%v", err)
			}
		})
		s.obtain(5*time.Second, "an admit once the fence has ended", holder, fresh)
	})
}
