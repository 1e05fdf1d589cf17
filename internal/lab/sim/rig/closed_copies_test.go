package rig_test

import (
	"errors"
	"testing"

	"headroom/internal/core/edge"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// These stories are about what a stop says of its backups.

func TestAStopSaysIfNoBackupHasItsClose(t *testing.T) {
	powerOff := func(s *stage, keeper unit.NodeID) { s.Machines[keeper].PowerOff() }
	stall := func(s *stage, keeper unit.NodeID) { s.Machines[keeper].Disk.SetHealth(world.Stalled) }
	for name, c := range map[string]struct {
		fault   func(s *stage, keeper unit.NodeID)
		keepers int
		want    error
	}{
		"both are sound":       {},
		"one is down":          {powerOff, 1, nil},
		"one syncs nothing":    {stall, 1, nil},
		"both are down":        {powerOff, 2, edge.ErrUnbacked},
		"neither syncs a byte": {stall, 2, edge.ErrUnbacked},
	} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				id := s.outsider()
				s.viewers(id, 3)
				s.awaitCaughtUp(id)
				for _, keeper := range s.Plan().Nodes[id].Backups[:c.keepers] {
					c.fault(s, keeper)
				}
				process := s.Node(id)
				if s.stop(id); !errors.Is(process.Unbacked(), c.want) {
					s.fatalf("the stop says %v, not %v", process.Unbacked(), c.want)
				}
			})
		})
	}
}
