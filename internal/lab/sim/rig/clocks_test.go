package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// In these stories a machine's clocks are frozen, slewed or stepped.

func TestASlewedClockEndsNothingEarly(t *testing.T) {
	const chrony = 83_333 // At this many parts a million, a minute makes 5 s.
	for name, ppm := range map[string]int64{"ahead": chrony, "behind": -chrony} {
		for where, cut := range map[string]bool{"in touch": false, "cut off": true} {
			t.Run(name+", "+where, func(t *testing.T) {
				evening(t, plan.TrustAlways, func(s *stage) {
					edge, r := s.bystander(), onCore(s, most)
					r.TTL = 65 * time.Second
					s.obtain(2*time.Second, "an admit", edge, r)
					expires := s.ask(edge, r).Reservation.Expires
					if cut {
						s.Isolate([]unit.NodeID{edge})
					}
					s.Machines[edge].Clock.Slew(ppm)
					s.Run(time.Minute)
					s.Machines[edge].Clock.Slew(0)
					for restarts := 0; expires.Sub(s.Time()) > 300*time.Millisecond; s.Run(100 * time.Millisecond) {
						for _, asker := range []unit.NodeID{edge, s.region("west")[0]} {
							if a := s.ask(asker, onCore(s, most)); a.Outcome == call.OK {
								s.fatalf("n%d admits its bandwidth again %v early", asker, expires.Sub(s.Time()))
							}
						}
						s.get(edge, r.ID) // The checker fails it if it reads as ended.
						switch left := expires.Sub(s.Time()); {
						case restarts == 0 && left < 3*time.Second:
							s.Machines[edge].Kill()
							restarts++
						case restarts == 1 && left < 2*time.Second:
							s.Machines[edge].PowerOff()
							restarts++
						}
						s.Start(edge)
					}
				})
			})
		}
	}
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

func (s *stage) freezeBothClocks(d time.Duration, machines ...*world.Machine) {
	for _, m := range machines {
		m.Suspend()
	}
	s.Run(d)
	for _, m := range machines {
		m.Clock.Step = -d
		m.Resume()
	}
}

func TestAClusterThatWasFrozenWholeFollowsItsWallClocksAsTheyArePutRight(t *testing.T) {
	for _, count := range []int{2, 3, 6} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			scriptOn(t, fewEdges(count), 3, func(s *stage) {
				s.freezeBothClocks(20*time.Second, s.Machines...)
				for _, m := range s.Machines {
					s.Run(2 * time.Second)
					m.Clock.Step = 0
				}
				s.Run(6 * time.Second)
				for edge := range unit.NodeID(count) {
					if c := s.Node(edge).Edge().Clock; !c.Trusted || s.Time().Sub(c.Now) > time.Second {
						s.fatalf("n%d has %+v, which is %v behind", edge, c, s.Time().Sub(c.Now))
					}
					s.obtain(time.Second, "an admit", edge, s.request("out", unit.Mbps, 10*time.Second))
				}
			})
		})
	}
}

func TestAnEdgeThatHasLostTheTimeDoesNotVouchForATTL(t *testing.T) {
	script(t, func(s *stage) {
		m := s.Machines[s.bystander()]
		kept := s.request("out", 5*unit.Mbps, maxTTL)
		s.obtain(time.Second, "an admit", m.ID, kept)
		s.Isolate([]unit.NodeID{m.ID})
		m.Suspend()
		s.Run(3 * time.Second)
		m.Clock.Step = -2 * time.Second // so it shows only a part of the freeze
		m.Resume()
		if a := s.ask(m.ID, call.Request{Op: call.Extend, ID: kept.ID, TTL: 2 * time.Second}); a.Reason != call.ClockSuspect {
			s.fatalf("an Extend is answered %+v", a)
		}
	})
}
