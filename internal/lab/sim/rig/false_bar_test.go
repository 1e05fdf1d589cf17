package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// In these stories the holder of one edge's key says that the only steward machine has a twin.

func TestAMadeUpBarDeposesNoLoneMember(t *testing.T) {
	t.Parallel()
	robbedWith(t, []int{1}, func(s *stage, _ unit.NodeID, _ []string) {
		defer s.watchForHarm()()
		s.Machines[stolen].Pause()
		for id := range unit.StewardID(len(s.Plan().Stewards)) {
			s.forge(&wire.Barred{Group: wire.Group{Steward: id}, Term: 1 << 61})
		}
	})
}

func TestAMadeUpBarOutbidsNoLoneMember(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(*wire.Bar){"later": func(b *wire.Bar) { b.Term++ }, "another's": func(b *wire.Bar) { b.For++ }} {
		t.Run(name, func(t *testing.T) {
			robbedWith(t, []int{1}, func(s *stage, victim unit.NodeID, _ []string) {
				s.rebootAmongFalseBars(s.Plan().Hosts()[0], victim, lie)
			})
		})
	}
}

// The victim cannot check the bar, and repeats it in good faith.
func TestAMadeUpBarPartsNoEdgeFromALoneMember(t *testing.T) {
	t.Parallel()
	robbedWith(t, []int{1}, func(s *stage, victim unit.NodeID, _ []string) {
		s.rebootAmongFalseBars(victim, victim, func(b *wire.Bar) { b.Term = 1<<62 - 1 })
	})
}

// rebootAmongFalseBars demands that an edge gets new quota, although the thief lies in every testimony and keeps repeating it.
func (s *stage) rebootAmongFalseBars(node, edge unit.NodeID, lie func(*wire.Bar)) {
	latest := map[unit.StewardID]wire.Message{}
	lies := s.tamper(func(to unit.NodeID, m wire.Message) bool {
		testimony, ok := m.(*wire.RaftTestimony)
		if ok && to == node {
			lie(&testimony.Bar)
			latest[testimony.Route.Steward] = m
		}
		return ok
	})
	s.Machines[node].PowerOff()
	s.Start(node)
	var repeat func()
	repeat = func() {
		for id := range unit.StewardID(len(s.Plan().Stewards)) {
			if latest[id] != nil {
				s.sayAsStolen(node, latest[id])
			}
		}
		s.After(50*tick, repeat)
	}
	repeat()
	s.Run(3 * time.Second)
	s.obtain(time.Second, "new quota", edge, s.request("out", capacity/2, time.Minute))
	if *lies == 0 {
		s.fatalf("the thief was never asked")
	}
}

// The clone's bar is from before there was a secret. The original then draws one that no edge has witnessed.
func TestAnOriginalWithASecretOfItsOwnDropsNoBar(t *testing.T) {
	scriptOn(t, withOneMachine, 2, func(s *stage) {
		original := s.cloneLoneMember()
		original.Pause()
		s.propose(placement.Amend(s.Plan(), func(p *plan.Plan) { p.Features = plan.RepairFeatures }))
		s.Run(time.Second)
		upgraded := &wire.NewPlan{Plan: s.Node(original.ID).Plan()}
		original.Shuns = s.Others()
		original.Resume()
		for _, m := range []*world.Machine{original, s.Machines[holder]} {
			m.Do(func() { m.Process.Receive(original.ID, upgraded) })
		}
		s.Run(time.Second)
		original.Shuns = s.Others(holder)
		s.expectOnlyTheCloneGrants()
	}, func(s *stage) { s.Plan().Features = plan.BaseFeatures })
}

func TestAFalseBarThatIsDroppedUncoversTheClones(t *testing.T) {
	scriptOn(t, withOneMachine, 2, func(s *stage) {
		const thief = rival + 1
		s.Run(2 * s.Plan().Renewal())
		var withheld *wire.RaftTestimony
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			testimony, ok := m.(*wire.RaftTestimony)
			if ok && from == thief && to == holder {
				withheld = new(*testimony)
			}
			return ok && from == thief
		}
		s.Machines[holder].PowerOff()
		s.Start(holder)
		s.Run(5 * time.Second)
		s.cloneLoneMember()
		withheld.Bar = wire.Bar{Term: 1 << 40}
		s.Machines[holder].Do(func() { s.Node(holder).Receive(thief, withheld) })
		s.expectOnlyTheCloneGrants()
	})
}

func TestAFalseBarHidesNoCloneFromAWipedNode(t *testing.T) {
	scriptOn(t, withOneMachine, 2, func(s *stage) {
		const thief = rival + 1
		s.Run(2 * s.Plan().Renewal())
		lies := 0
		s.loseTheBar(true, func(from, to unit.NodeID, m wire.Message) bool {
			if testimony, ok := m.(*wire.RaftTestimony); ok && from == thief && to == holder {
				testimony.Bar, lies = wire.Bar{Term: 1 << 40}, lies+1
			}
			return false
		})
		if s.expectOneGrant(holder); lies == 0 {
			s.fatalf("the thief was never asked")
		}
	})
}
