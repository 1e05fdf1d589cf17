package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// The disk is the same as if the edge had been idle while it was cut off, and had then lost power.
func TestKnownIssueAnOldImageThatNobodyHeardPastAdmitsAReleasedID(t *testing.T) {
	knownIssue(t, eveningNetwork(plan.TrustNever)(), func(s *stage) bool {
		edge, r := s.outsider(), s.request("out", unit.Mbps, time.Hour)
		heal, putBack := s.stock(edge, 10), s.snapshot(edge)
		s.obtain(time.Second, "an admit", edge, r)
		s.obtain(time.Second, "a release", edge, call.Request{Op: call.Release, ID: r.ID})
		putBack()
		s.Check.Excuse(edge)
		heal()
		s.Start(edge)
		return s.Await(5*time.Second, tick, func() bool { return s.admitsOn(s.Machines[edge], r) })
	})
}
