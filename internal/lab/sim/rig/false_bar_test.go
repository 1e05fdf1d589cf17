package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// The machine cannot tell a made-up bar from a clone's, and so waits to hear from every node.
func TestKnownIssueAnEdgesKeyStopsTheOnlyStewardMachine(t *testing.T) {
	knownBreach(t, withOneMachine, check.Stuck, func(s *stage, lies bool) {
		machine := s.Plan().Hosts()[0]
		if s.Machines[rival].Pause(); lies {
			s.Machines[machine].Do(func() { s.Node(machine).Receive(rival, &wire.Barred{Term: 1 << 40}) })
		}
		s.Run(10 * time.Second)
		r := s.request("out", capacity/2, time.Second)
		r.Wait = time.Second / 2
		s.promise(s.ask(holder, r).Outcome == call.OK, check.Stuck, "the edge gets no new quota")
	})
}
