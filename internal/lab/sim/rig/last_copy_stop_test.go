package rig_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/edge"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// stopKeeps stops a node, and reports whether it says to keep its folder.
func (s *stage) stopKeeps(id unit.NodeID) bool {
	process := s.Node(id)
	s.stop(id)
	return errors.Is(process.Unbacked(), edge.ErrUnbacked)
}

func TestABackupThatStopsSaysIfItsEdgeIsNotRunning(t *testing.T) {
	for name, c := range map[string]struct {
		before func(s *stage, id unit.NodeID)
		keep   bool
	}{
		"the edge is idle":    {func(s *stage, _ unit.NodeID) { s.Run(time.Minute) }, false},
		"it has stopped":      {(*stage).stop, true},
		"it is dead":          {func(s *stage, id unit.NodeID) { s.Machines[id].PowerOff(); s.Run(15 * time.Second) }, true},
		"it has just died":    {func(s *stage, id unit.NodeID) { s.Machines[id].PowerOff(); s.Run(time.Second) }, true},
		"it has lost power":   {func(s *stage, id unit.NodeID) { s.Machines[id].PowerOff(); s.Start(id); s.Run(time.Minute) }, false},
		"it has a new folder": {func(s *stage, id unit.NodeID) { s.swapDisk(id); s.awaitCaughtUp(id) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				id := s.outsider()
				s.viewers(id, 3)
				s.awaitCaughtUp(id)
				c.before(s, id)
				if keep := s.stopKeeps(s.Plan().Nodes[id].Backups[0]); keep != c.keep {
					s.fatalf("the stop says to keep the folder: %v", keep)
				}
			})
		})
	}
}

func TestTheEdgeOfAClusterOfOneSaysToKeepItsFolder(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustNever), 1, func(s *stage) {
		if s.viewers(0, 1); !s.stopKeeps(0) {
			s.fatalf("it says that a new folder will do")
		}
	})
}

func TestAMemberOfAStewardOfTwoSaysToKeepItsFolder(t *testing.T) {
	for edges, keep := range map[int]bool{2: true, 3: false} {
		t.Run(fmt.Sprint(edges, " edges"), func(t *testing.T) {
			scriptOn(t, firstEdges(edges, plan.TrustNever), 1, func(s *stage) {
				s.viewers(0, 1)
				if s.Run(5 * time.Second); s.stopKeeps(0) != keep {
					s.fatalf("the stop says to keep the folder: %v", !keep)
				}
			})
		})
	}
}

func TestAMemberOfAStewardOfThreeSaysToKeepItsFolderIfAnotherCannotVote(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*world.Machine)
		keep  bool
	}{
		"the others are well":    {func(*world.Machine) {}, false},
		"one is dead":            {(*world.Machine).PowerOff, true},
		"one's disk has stalled": {func(m *world.Machine) { m.Disk.SetHealth(world.Stalled) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, withMachines(1, 2, 3), 1, func(s *stage) {
				s.Run(5 * time.Second)
				members := s.members(s.Plan().Links[core].Steward)
				c.fault(s.Machines[members[0]])
				s.refillOfCore(6*time.Second, 0)
				s.Run(4 * time.Second)
				if s.stopKeeps(members[1]) != c.keep {
					s.fatalf("the stop says to keep the folder: %v", !c.keep)
				}
				s.Machines[members[0]].Disk.SetHealth(world.Healthy)
			})
		})
	}
}

func TestAShipmentFromBeforeAStopDoesNotShowThatItsEdgeRuns(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		id := s.outsider()
		keeper := s.Plan().Nodes[id].Backups[0]
		s.awaitCaughtUp(id)
		line := s.narrow(1_000_000, func(from, to unit.NodeID) bool { return from == id && to == keeper })
		line.freeAt = s.Now() + time.Second
		s.viewers(id, 1)
		s.Run(200 * time.Millisecond)
		if s.Machines[id].PowerOff(); line.carried == 0 || !s.stopKeeps(keeper) {
			s.fatalf("after %d late bytes, the stop says that a new folder will do", line.carried)
		}
	})
}

func TestAShipmentThatEndsALongSilenceDuringAStopDoesNotShowThatItsEdgeRuns(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		id := s.outsider()
		keeper := s.Plan().Nodes[id].Backups[0]
		s.awaitCaughtUp(id)
		line := s.narrow(1_000_000, func(from, to unit.NodeID) bool { return from == id && to == keeper })
		line.freeAt = s.Now() + 12*time.Second
		s.viewers(id, 1)
		s.Run(12*time.Second - time.Millisecond)
		if s.Machines[id].PowerOff(); line.carried == 0 || !s.stopKeeps(keeper) {
			s.fatalf("after %d late bytes, the stop says that a new folder will do", line.carried)
		}
	})
}
