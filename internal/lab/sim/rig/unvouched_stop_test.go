package rig_test

import (
	"errors"
	"testing"
	"time"

	"headroom/internal/core/edge"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func TestAStopBeforeAnyBackupHasAnsweredSaysToKeepTheFolder(t *testing.T) {
	powerOff := func(s *stage, id unit.NodeID) { s.Machines[id].PowerOff() }
	for name, c := range map[string]struct {
		trust plan.Trust
		end   func(s *stage, id unit.NodeID)
		want  error
	}{
		"after a stop":                     {plan.TrustNever, (*stage).stop, edge.ErrUnbacked},
		"after a trusted disk's outage":    {plan.TrustAlways, powerOff, edge.ErrUnbacked},
		"after an untrusted disk's outage": {plan.TrustNever, powerOff, edge.ErrUnbacked},
		"unless the folder is new":         {plan.TrustNever, (*stage).wipe, nil},
	} {
		t.Run(name, func(t *testing.T) {
			evening(t, c.trust, func(s *stage) {
				id := s.outsider()
				s.stock(id, 3)
				s.viewers(id, 1)
				c.end(s, id)
				for range 2 {
					s.Start(id)
					s.Run(2 * time.Second)
					process := s.Node(id)
					if s.stop(id); !errors.Is(process.Unbacked(), c.want) {
						s.fatalf("the stop says %v, not %v", process.Unbacked(), c.want)
					}
				}
			})
		})
	}
}
