package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// In these stories an edge's book holds a reservation whose bandwidth a steward has given to another edge.

// expectNotVouchedFor demands that no request gets a reservation confirmed.
func (s *stage) expectNotVouchedFor(edge unit.NodeID, reserve call.Request) {
	s.t.Helper()
	for _, r := range []call.Request{
		{Op: call.Get, ID: reserve.ID},
		reserve,
		{Op: call.Extend, ID: reserve.ID, TTL: reserve.TTL},
		{Op: call.Modify, ID: reserve.ID, Path: "out", Rate: unit.Mbps},
	} {
		if a := s.ask(edge, r); a.Outcome == call.OK && !a.Reservation.Unconfirmed {
			s.failf(check.Overbooked, "%+v is answered %+v", r, a)
		}
	}
}

func TestAForfeitedReservationIsNotConfirmedByAnotherSteward(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge, r := s.bystander(), s.request("home", most, time.Hour)
		s.obtain(2*time.Second, "an admit", edge, r)
		s.stop(edge)
		s.Machines[edge].PowerOff()
		s.within(3*time.Minute, "its quota is freed", func() bool {
			s.Forfeit(edge, func() {})
			s.Run(5 * time.Second)
			return !slices.ContainsFunc(s.Books(north).Holders, holds(edge))
		})
		s.obtain(2*time.Second, "another edge takes it", s.bystander(edge), s.request("home", most, time.Hour))

		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
			standing, ok := m.(*wire.Standing)
			return ok && to == edge && standing.Group.Steward == s.Plan().Links[north].Steward
		}
		s.Start(edge)
		s.Run(backupLimit)
		s.expectNotVouchedFor(edge, r)
	})
}

// holds picks an edge's charges that are not empty.
func holds(edge unit.NodeID) func(view.Holder) bool {
	return func(h view.Holder) bool { return h.Node == edge && h.Quota > 0 }
}

// An edge is cut off, and both of its clocks stand still across its horizon. When it goes on, no peer tells it the time.
func TestAFreezeAcrossTheHorizonExtendsNothing(t *testing.T) {
	const ttl = 20 * time.Second
	shortLease := func() *topology.Topology {
		net := eveningNetwork(plan.TrustAlways)()
		net.MaxTTL, net.Lease = ttl, 2*time.Second
		return net
	}
	t.Parallel()
	for name, meanwhile := range map[string]func(s *stage, edge unit.NodeID){
		"reclaimed":               func(*stage, unit.NodeID) {},
		"reclaimed and refounded": func(s *stage, edge unit.NodeID) { s.refound(s.Plan().Links[core].Steward, edge) },
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, shortLease, 3, func(s *stage) {
				edge, r := s.outsider(), s.request("out", most, ttl)
				s.obtain(2*time.Second, "an admit", edge, r)
				m := s.Machines[edge]
				s.Check.Blind = func(on *world.Machine) time.Duration { return on.Clock.Missed }
				m.Unplugged = true
				s.Run(ttl - 2*time.Second)
				m.Suspend()
				frozenAt := s.Now()
				s.obtain(10*time.Second, "another edge takes its quota", s.bystander(edge), s.request("out", most, ttl))
				meanwhile(s, edge)

				s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == edge && is[*wire.Pong](m) }
				m.Clock.Step, m.Unplugged = frozenAt-s.Now(), false
				m.Resume()
				m.Do(func() { s.Node(edge).Receive(s.leaderOf(core), &wire.NewPlan{Plan: s.Plan()}) })
				for range 30 {
					s.Run(100 * time.Millisecond)
					if a := s.ask(edge, call.Request{Op: call.Extend, ID: r.ID, TTL: ttl}); a.Outcome == call.OK {
						s.failf(check.Overbooked, "it is extended: %+v", a)
					}
				}
				s.Net.Blocked, m.Clock.Step = nil, 0
				s.within(time.Minute, "the cluster is in order", func() bool { return s.Disorder() == "" })
			})
		})
	}
}
