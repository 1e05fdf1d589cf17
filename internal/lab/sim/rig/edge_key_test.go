package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// In these scripts somebody holds the key of one edge, in a network with steward machines.

const stolen unit.NodeID = 1

// forge delivers a message from the stolen edge to every other node.
func (s *stage) forge(m wire.Message) {
	for _, id := range s.Others(stolen) {
		s.Machines[id].Do(func() { s.Node(id).Receive(stolen, &wire.Bundle{Parts: []wire.Message{m}}) })
	}
	s.Run(time.Second)
}

func TestAnEdgesKeyChangesNoPlan(t *testing.T) { offerThiefsPlan(t, plan.SupportedFeatures) }

// Nothing is signed then, so only the steward machines' word guards the plan.
func TestAnEdgesKeyChangesNoPlanBeforeAnUpgradeIsFinished(t *testing.T) {
	offerThiefsPlan(t, plan.BaseFeatures)
}

func offerThiefsPlan(t *testing.T, features plan.Features) {
	scriptOn(t, withMachines(1, 2, 3), 1, func(s *stage) {
		genuine := s.Plan()
		forged := placement.Amend(genuine, func(p *plan.Plan) { p.Tokens = []plan.Token{{Name: "thief", Role: plan.RoleAdmin}} })
		for range 6 { // The others go on to ask a jury, of which the stolen edge is one.
			s.forge(&wire.Ping{Plan: forged.Rank()})
			s.forge(&wire.NewPlan{Plan: forged})
		}
		for _, id := range s.Others(stolen) {
			if len(s.Node(id).Plan().Tokens) > 0 {
				s.fatalf("n%d has taken the thief's token", id)
			}
		}
		next := placement.Amend(genuine, func(p *plan.Plan) { p.Wait = time.Millisecond })
		s.propose(next)
		s.Run(2 * time.Second)
		for _, id := range s.Others() {
			if s.Node(id).Plan().Version != next.Version {
				s.fatalf("n%d lacks the genuine plan", id)
			}
		}
	}, func(s *stage) { s.FoundAt(features) })
}

func TestAnEdgesKeySpeaksForNoSteward(t *testing.T) {
	scriptOn(t, withMachines(1, 2, 3), 1, func(s *stage) {
		s.obtain(time.Second, "a reservation", 0, s.request("out", unit.Mbps, s.Plan().MaxTTL))
		before := s.Node(0).Edge()
		later := before.Saved
		later.Number++
		for _, a := range before.Accounts {
			s.forge(&wire.Standing{Group: wire.Group{Steward: a.Steward}, Term: 99, Epoch: a.Epoch + 1, Mark: later, Forfeited: true})
		}
		if n := s.Node(0); n == nil || !n.Edge().Ready || n.Edge().Live != 1 {
			s.fatalf("another edge has been stopped, or has lost its reservation")
		}
	})
}

func TestAnEdgesKeyEndsNotEvenItsOwnFence(t *testing.T) {
	scriptOn(t, withMachines(1, 2, 3), 1, func(s *stage) {
		s.obtain(time.Second, "a reservation", stolen, s.request("out", unit.Mbps, s.Plan().MaxTTL))
		s.Check.Excuse(stolen)
		s.Machines[stolen].Do(s.Node(stolen).DeclarePutBack)
		s.within(5*time.Second, "the edge is fenced", func() bool { return s.ShowsFence(stolen) })
		s.Machines[stolen].Do(func() {
			if n := s.Node(stolen); n.EndFences(n.Edge().Saved.Incarnation, nil, disk.NeverAgain) != nil {
				s.fatalf("the edge does not take the order")
			}
		})
		if s.Run(time.Second); !s.ShowsFence(stolen) {
			s.fatalf("the fence has ended on the edge's word")
		}
		s.EndFences(stolen, func(error) {})
		s.within(time.Second, "an operator's word ends it", func() bool { return !s.ShowsFence(stolen) })
	})
}

// letEdgesSpeak makes the network one whose steward machines are not yet known to hold every steward.
func (s *stage) letEdgesSpeak() {
	s.propose(placement.Amend(s.Plan(), func(p *plan.Plan) { p.MachinesOnly = false }))
	s.within(5*time.Second, "every node believes edges", func() bool {
		return !slices.ContainsFunc(s.Others(), func(id unit.NodeID) bool { return s.Node(id).Plan().MachinesOnly })
	})
}

// Edges of a later generation answer no probe, and a jury is slower than the wait for witnesses.
func TestMachinesThatArePutBackToBeforeARefoundingWaitForTheJury(t *testing.T) {
	scriptOn(t, withMachines(1, 2, 3), 2, func(s *stage) {
		machines := s.Plan().Hosts()
		putBack := s.snapshot(machines...)
		s.refoundAll()
		putBack()
		s.startAll(machines...)
		s.within(30*time.Second, "the machines have the plan", func() bool {
			behind := slices.DeleteFunc(slices.Clone(machines), func(id unit.NodeID) bool { return s.Node(id).Plan().Rank() == s.Plan().Rank() })
			for _, id := range behind {
				for _, steward := range s.Node(id).Hosted() {
					if v, _ := s.Node(id).Steward(steward, false); v.Leading {
						s.fatalf("n%d leads generation %d of s%d", id, v.Generation, steward)
					}
				}
			}
			return len(behind) == 0
		})
	})
}
