package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// To the nodes that return, this looks like a long blackout. Only the ledger's stopwatch keeps the holder's quota.
func TestNodesThatReturnWithFastClocksReclaimNothingFromACutOffEdge(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		s.bookMost()
		s.Isolate([]unit.NodeID{holder})
		s.cutPower(s.Others(holder))
		for _, id := range s.Others(holder) {
			s.Machines[id].Clock.Step = 2 * eveningTTL
		}
		s.startAll(s.Others(holder)...)
		s.within(10*time.Second, "the rival is ready", s.ready(rival))
		s.Run(5 * time.Second)
		if quota, _ := s.held(holder); quota < most {
			s.failf(check.EarlyReclaim, "the ledger holds only %d for it", quota)
		}
	})
}
