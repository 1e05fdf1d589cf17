package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/serve/operator"
)

// In these stories an edge has not heard what its stewards know of its past.

// A process that goes on in the same boot is ready at once, and shows no fence until a steward has spoken.
func TestAnOrderEndsNoFenceThatWasNotShown(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		m := s.Machines[edge]
		s.viewers(edge, 10)
		s.Run(time.Second)
		m.PowerOff()
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.Run(time.Second)
		m.Kill()
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == edge && is[*wire.Statement](m) }
		s.Start(edge)
		s.Run(time.Second)
		shown := s.Status(edge)
		if !s.ShowsFence(edge) || len(shown.Fences) > 0 {
			s.fatalf("the edge shows %v", shown)
		}
		s.Net.Blocked = nil
		s.Run(5 * time.Second)

		choice := operator.FenceChoice{KeepRestored: true}
		var err error
		m.Do(func() { err = rig.GiveOrder(m, choice.Order(shown)) })
		if s.Run(time.Second); err == nil || len(s.Status(edge).Fences) != 1 {
			s.fatalf("the order gives %v, and leaves the fences %v", err, s.Status(edge).Fences)
		}
		s.EndChosenFences(edge, choice, func(again error) { err = again })
		if s.Run(time.Second); err != nil || len(s.Status(edge).Fences) > 0 {
			s.fatalf("a second order gives %v, and leaves the fences %v", err, s.Status(edge).Fences)
		}
	})
}

func TestAnEdgeThatStartsRetiredVouchesForNothing(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.outsider()
		m, ids := s.Machines[edge], s.viewers(edge, 3)
		m.PowerOff()
		draining, err := placement.Survey{}.Drain(s.Plan(), edge, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(draining)
		s.Run(5 * time.Second)
		s.Forfeit(edge, func() {})
		s.Run(time.Second)
		retired, err := placement.Retire(s.Plan(), edge)
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(retired)
		s.Run(time.Second)
		s.Start(edge)
		m.Do(func() { s.Node(edge).Receive(s.leaderOf(core), &wire.NewPlan{Plan: retired}) })
		s.within(time.Second, "it learns that it is retired", func() bool { return s.Node(edge).Plan().Version == retired.Version })
		m.PowerOff()
		s.Start(edge)
		s.Run(time.Second)
		if a := s.ask(edge, call.Request{Op: call.Get, ID: ids[0]}); a.Outcome != call.Unavailable {
			s.fatalf("a dropped reservation reads %+v", a)
		}
	})
}
