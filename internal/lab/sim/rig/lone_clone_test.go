package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/rig"
)

// attestLoneMachine has an operator vouch, in a second, for a steward machine that is the only one.
func (s *stage) attestLoneMachine() {
	if hosts := s.Plan().Hosts(); len(hosts) == 1 {
		m := s.Machines[hosts[0]]
		s.After(time.Second, func() { m.Do(func() { rig.Vouch(m, false) }) })
	}
}

// The clone reaches most nodes, but not the only one that knows what its original has granted.
func TestALoneMachinesCloneWaitsForEveryNode(t *testing.T) {
	onEitherDisk(t, 1, func(s *stage) {
		machine := s.Plan().Hosts()[0]
		heal := s.Isolate([]unit.NodeID{holder, machine})
		putBack := s.snapshot(machine)
		s.bookMost()
		putBack()
		heal()
		s.Isolate([]unit.NodeID{holder})
		s.Start(machine)
		s.expectNoRoom()
	})
}
