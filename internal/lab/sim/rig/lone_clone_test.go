package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// cloneLoneMember starts an exact copy of the only steward machine. The holder hears the copy's probes and nothing
// else from it, while the original hears only the holder, and nothing of its successor.
func (s *stage) cloneLoneMember() (original *world.Machine) {
	id := s.Plan().Hosts()[0]
	original = s.Machines[id]
	image := original.Disk.Image()
	original.Pause()
	s.Replace(id).Disk.RollBack(image)
	s.Start(id)
	_, before, _ := s.Leader(plan.Arbiter)
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return from == id && to == holder && !is[*wire.RaftCanvass](m)
	}
	s.within(5*time.Second, "the clone leads", func() bool {
		v, _ := s.Node(id).Steward(plan.Arbiter, false)
		return v.Leading && v.Term > before.Term
	})
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return (from == id || to == id) && m.Class() == wire.ClassBackup
	}
	s.Machines[id].Shuns, original.Shuns = []unit.NodeID{holder}, s.Others(holder)
	original.Resume()
	return original
}

func (s *stage) expectOnlyTheCloneGrants() {
	s.t.Helper()
	s.obtain(2*time.Second, "the clone grants most of the link", rival, s.request("out", most, time.Hour))
	r := s.request("out", most, time.Hour)
	for range 30 {
		if s.Run(100 * time.Millisecond); s.ask(holder, r).Outcome == call.OK {
			s.failf(check.Overbooked, "the original has granted the link too")
		}
	}
}

func TestTheOriginalOfALoneMembersCloneGrantsNothing(t *testing.T) {
	onEitherDisk(t, 1, func(s *stage) {
		s.cloneLoneMember()
		s.expectOnlyTheCloneGrants()
	})
}

func TestAnEdgeBarsTheOriginalAfterItsOwnRestart(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*world.Machine){"crash": (*world.Machine).Kill, "power loss": (*world.Machine).PowerOff} {
		t.Run(name, func(t *testing.T) {
			onEitherDisk(t, 1, func(s *stage) {
				original := s.cloneLoneMember()
				original.Pause()
				s.Run(10 * tick)
				end(s.Machines[holder])
				s.Start(holder)
				original.Resume()
				s.expectOnlyTheCloneGrants()
			})
		})
	}
}

// The third edge admits nothing, and has only had its horizon renewed since the snapshot.
func TestAnIdleEdgeBearsWitnessAfterAPowerLoss(t *testing.T) {
	onEitherDisk(t, 3, func(s *stage) {
		putBack := s.snapshot(s.Plan().Hosts()...)
		s.bookMost()
		s.Run(2 * s.Plan().Renewal())
		s.Isolate([]unit.NodeID{holder})
		putBack()
		s.cutPower([]unit.NodeID{rival, rival + 1})
		s.startAll(s.Others(holder)...)
		s.expectNoRoom()
	})
}
