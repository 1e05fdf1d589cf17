package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/lab/sim/world"
)

// Evidence against a log outranks trust, so not even a trusted disk is spared.
func TestKnownIssueAStopOnFullDisksIsFenced(t *testing.T) {
	knownIssue(t, firstEdges(1, plan.TrustAlways)(), func(s *stage) bool {
		const edge = 0
		s.obtain(time.Second, "an admit", edge, s.request("out", 1, time.Hour))
		machine := s.Machines[edge]
		machine.Disk.SetHealth(world.Full)
		machine.Stop(nil)
		s.Run(10 * time.Second)
		machine.Kill()
		machine.Disk.SetHealth(world.Healthy)
		s.Start(edge)
		s.Run(5 * time.Second)
		return s.Status(edge).GetProof() == recovery.NoProof.String()
	})
}
