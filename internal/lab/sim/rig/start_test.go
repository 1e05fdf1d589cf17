package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

// A round trip takes about 5 ms here. These limits leave room for the round trips that a start
// needs, and none for a timer.

func (s *stage) crashAll() {
	for _, m := range s.Machines {
		m.Crash(powerLoss)
	}
	s.Run(time.Second)
}

func (s *stage) ready(edges ...unit.NodeID) func() bool {
	return func() bool {
		return !slices.ContainsFunc(edges, func(id unit.NodeID) bool { return !s.Node(id).Edge().Ready })
	}
}

func TestAColdStartWaitsForNoTimer(t *testing.T) {
	script(t, func(s *stage) {
		busy := s.demand("home", s.Others()...)
		s.Run(time.Second)
		busy.stopped = true
		s.crashAll()
		for _, id := range s.Others() {
			s.Start(id)
		}
		s.within(60*time.Millisecond, "every edge can admit", s.ready(s.Others()...))
	})
}

func TestAnEdgeThatStartedFirstDoesNotSleepThroughTheOthersStart(t *testing.T) {
	script(t, func(s *stage) {
		first := s.bystander()
		s.crashAll()
		s.Start(first)
		s.Run(1200 * time.Millisecond) // by now it asks only every 400 ms or more
		for _, id := range s.Others(first) {
			s.Start(id)
		}
		s.within(60*time.Millisecond, "it can admit", s.ready(first))
	})
}

func TestAColdStartDoesNotWaitLongForADeadMember(t *testing.T) {
	script(t, func(s *stage) {
		dead := s.leaderOf(core)
		s.crashAll()
		for _, id := range s.Others(dead) {
			s.Start(id)
		}
		s.within(120*time.Millisecond, "the core has a leader", func() bool {
			_, _, found := s.Leader(s.Plan().Links[core].Steward)
			return found
		})
	})
}

func TestARestartedEdgeFindsTheLeaderThroughItsPeers(t *testing.T) {
	script(t, func(s *stage) {
		guess := s.Plan().Stewards[s.Plan().Links[core].Steward].Founders[0]
		edge := s.bystander()
		for slices.Contains(s.Plan().Nodes[edge].Backups, guess) || edge == guess {
			edge = (edge + 1) % unit.NodeID(len(s.Machines))
		}
		s.Machines[guess].Crash(powerLoss)
		s.Run(2 * time.Second)
		s.Machines[edge].Crash(powerLoss)
		s.Start(edge)
		s.within(45*time.Millisecond, "it can admit", s.ready(edge))
	})
}
