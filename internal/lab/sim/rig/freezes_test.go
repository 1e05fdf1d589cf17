package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// In these stories a hypervisor freezes a machine, and its wall clock shows that only once.

// expectNoTime demands that an edge with slack to spare admits nothing.
func (s *stage) expectNoTime(edge unit.NodeID) {
	s.t.Helper()
	if a := s.ask(edge, s.request("out", unit.Mbps, time.Hour)); a.Reason != call.ClockSuspect && a.Reason != call.CatchingUp {
		s.fatalf("it answers %+v", a)
	}
}

// freezeAndRestart freezes a machine, and has its process crash as it thaws.
func (s *stage) freezeAndRestart(m *world.Machine, d time.Duration) {
	m.Suspend()
	s.Run(d)
	m.Kill()
	s.Start(m.ID)
}

func TestAFreezeThatOneProcessSawBindsTheNext(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		m := s.Machines[edge]
		s.stock(edge, 10)
		s.freezeAndRestart(m, 3*time.Second)
		s.expectNoTime(edge)
		m.Kill()
		m.Clock.Step = -3 * time.Second
		s.Start(edge)
		s.expectNoTime(edge)
	})
}

func TestAWallClockThatWasSetBackHidesNoFreezeFromTheNextProcess(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		m := s.Machines[edge]
		s.stock(edge, 10)
		m.Clock.Step = -2 * time.Second
		s.viewers(edge, 1)
		s.freezeAndRestart(m, 2*time.Second)
		s.expectNoTime(edge)
	})
}

// The wall clock is slow by just what the peers' replies put up with, and those are older than the freeze.
func TestRepliesFromBeforeAFreezeConfirmNoWallClock(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		m, heal := s.Machines[edge], s.stock(edge, 10)
		s.freezeAndRestart(m, time.Second)
		s.expectNoTime(edge)
		m.Kill()

		heal()
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == edge && !is[*wire.Ping](m) }
		m.Clock.Step = -190 * time.Millisecond
		s.Start(edge)
		s.Run(tick) // Its pings are on their way.
		m.Clock.Step -= 95 * time.Millisecond
		m.Do(func() {})
		m.Suspend()
		s.Run(190 * time.Millisecond)
		m.Resume()
		s.expectNoTime(edge)
	})
}

func TestAnEdgeThatIsRetiredWhileFrozenDoesNotTrustItsOldTime(t *testing.T) {
	script(t, func(s *stage) {
		edge, r := s.bystander(), s.request("out", unit.Mbps, maxTTL)
		s.obtain(time.Second, "an admit", edge, r)
		s.Machines[edge].Suspend()
		draining, err := placement.Survey{}.Drain(s.Plan(), edge, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(draining)
		s.Run(maxTTL + lease + 2*time.Second)
		retired, err := placement.Retire(s.Plan(), edge)
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(retired)
		s.Run(time.Second)
		s.Machines[edge].Resume()
		s.within(time.Second, "it learns that it is retired", func() bool { return s.Node(edge).Plan().Version == retired.Version })
		s.ask(edge, call.Request{Op: call.List}) // The checker fails it if it vouches for the reservation.
	})
}

// Its reservation has long expired, and the bandwidth is a dead edge's. Claiming it would take that off the fence.
func TestAnEdgeThatHasLostTheTimeClaimsNothingFromARefoundedSteward(t *testing.T) {
	script(t, func(s *stage) {
		frozen := s.bystander()
		dead := s.bystander(frozen)
		s.obtain(time.Second, "an admit", frozen, onCore(s, most))
		s.Machines[frozen].Suspend()
		s.Run(maxTTL + lease + 2*time.Second)
		s.obtain(time.Second, "an admit", dead, onCore(s, most))
		s.Machines[dead].PowerOff()
		s.refound(s.Plan().Links[core].Steward, frozen, dead)

		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == frozen && is[*wire.Pong](m) }
		s.Machines[frozen].Resume()
		if s.Run(time.Second); s.Books(core).Fenced < most {
			s.failf(check.EarlyReclaim, "the dead edge's reservation is not fenced: %+v", s.Books(core))
		}
		s.Net.Blocked = nil
		s.within(2*time.Second, "it checks in", s.ready(frozen))
	})
}

// The first reply after the freeze is too close to the edge's time to dispute it, and the older ones favour its wall clock.
func TestAWallClockThatTheLatestReplyDisputesIsNotAdopted(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.outsider()
		m := s.Machines[edge]
		m.PowerOff()
		m.Clock.Step = 100 * time.Millisecond
		s.Start(edge)
		s.viewers(edge, 1)
		m.Suspend()
		s.Run(300 * time.Millisecond)
		m.Clock.Step = -285 * time.Millisecond
		m.Resume()
		for range 300 {
			s.ask(edge, s.request("out", 1, time.Hour)) // The checker fails a ttl that is too short.
			s.Run(10 * time.Millisecond)
		}
	})
}

func TestAWallClockThatWasSetBackHidesNoFreeze(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		m := s.Machines[edge]
		s.stock(edge, 10)
		m.Clock.Step = -2 * time.Second
		s.viewers(edge, 1)
		m.Suspend()
		s.Run(2 * time.Second)
		m.Resume()
		s.expectNoTime(edge)
	})
}
