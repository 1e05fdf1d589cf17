package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// In these stories the holder is drained and put to use again, so that a canvass can have gone on without it.

func fiveEdges() *topology.Topology {
	net := oneLinkWith(1)
	for i := len(net.Edges); i < 5; i++ {
		net.Edges = append(net.Edges, topology.Edge{ID: fmt.Sprint("edge-", i), Paths: net.Edges[holder].Paths})
	}
	return net
}

// drainHolder returns how to put it to use again.
func (s *stage) drainHolder() (bringBack func()) {
	listed := placement.Topology(s.Plan()).Edges
	s.edit(func(net *topology.Topology) { net.Edges = net.Edges[1:] })
	s.Run(3 * time.Second)
	return func() {
		s.edit(func(net *topology.Topology) { net.Edges = listed })
		s.Run(3 * time.Second)
	}
}

// cloneWhileHolderDrains leaves the original paused, and the clone out of the holder's reach.
func (s *stage) cloneWhileHolderDrains() (original *world.Machine) {
	defer s.drainHolder()()
	original = s.Machines[s.Plan().Hosts()[0]]
	image := original.Disk.Image()
	original.Pause()
	clone := s.Replace(original.ID)
	clone.Disk.RollBack(image)
	clone.Shuns, original.Shuns = []unit.NodeID{holder}, s.Others(holder)
	s.Start(original.ID)
	s.Run(3 * time.Second)
	return original
}

func TestANodeThatComesBackFromDrainingDoesNotGoByItsOldBar(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"it runs on": false, "it restarts": true} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, fiveEdges, 3, func(s *stage) {
				original := s.cloneWhileHolderDrains()
				if restarts {
					s.Machines[holder].Kill()
				}
				s.strandWith(original, holder)
				s.expectOneGrant(holder)
			})
		})
	}
}

func TestANodeThatComesBackFromDrainingDoesNotVouchForTheOriginal(t *testing.T) {
	scriptOn(t, fiveEdges, 3, func(s *stage) {
		original := s.cloneWhileHolderDrains()
		s.edit(addEdge)
		added := s.Grow()[0].ID
		s.Run(3 * time.Second)
		s.strandWith(original, holder, added)
		s.expectOneGrant(added)
	})
}

func TestANodeThatComesBackFromDrainingNeedsOneOtherOnce(t *testing.T) {
	scriptOn(t, fiveEdges, 3, func(s *stage) {
		bringBack := s.drainHolder()
		for _, id := range s.Others(holder, rival, s.Plan().Hosts()[0]) {
			s.Machines[id].PowerOff()
		}
		bringBack()
		s.obtain(5*time.Second, "an admit", holder, s.request("out", unit.Mbps, time.Hour))

		s.Machines[rival].PowerOff()
		s.Machines[holder].Kill()
		s.Start(holder)
		s.Run(5 * time.Second)
		if !s.Node(holder).Edge().Accounts[0].CheckedIn {
			s.fatalf("it is waiting for %s", s.Node(holder).Edge().Waiting)
		}
		s.obtain(5*time.Second, "a refill", holder, s.request("out", capacity/4, time.Hour))
	})
}

func TestANodeThatMissedItsOwnDrainingDoesNotGoByItsOldBar(t *testing.T) {
	scriptOn(t, fiveEdges, 3, func(s *stage) {
		s.Machines[holder].Unplugged = true
		original := s.cloneWhileHolderDrains()
		s.Machines[holder].Unplugged = false
		s.Machines[holder].Do(func() { s.Node(holder).Receive(rival, &wire.NewPlan{Plan: s.Plan()}) })
		s.strandWith(original, holder)
		s.expectOneGrant(holder)
	})
}
