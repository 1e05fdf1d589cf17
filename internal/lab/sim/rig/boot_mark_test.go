package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/planlog"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// These stories are about when a process may resume the run of one that crashed, and with what.

func TestARunThatClosedFromMemoryDoesNotResumeWhenItsDiskComesBack(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.bystander()
		s.stock(edge, 40)()
		original := s.Machines[edge]
		original.Disk.SetHealth(world.Full)
		s.stop(edge)
		s.Replace(edge)
		s.Start(edge)
		s.expectNoFence()

		original.Disk.SetHealth(world.Healthy)
		original.Unplugged = true
		s.StartOn(original)
		if s.Run(time.Second); s.Check.View(original).Ready {
			s.fatalf("the old machine admits again")
		}
	})
}

func TestASnapshotThatIsOneFrameOldDoesNotResume(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.bystander()
		heal, m := s.stock(edge, 10), s.Machines[edge]
		snapshot := m.Disk.Image()
		ids := s.viewers(edge, 1)
		m.Kill()
		m.Disk.RollBack(snapshot)
		s.Check.Excuse(edge)
		s.Start(edge)
		s.Run(time.Second)
		heal()
		s.expectHeld(edge, ids)
	})
}

// covet has another edge ask for most of the core for a while, so that the steward wants it back.
func (s *stage) covet(d time.Duration) {
	for end := s.Now() + d; s.Now() < end; s.Run(50 * time.Millisecond) {
		s.ask(s.region("west")[0], onCore(s, most))
	}
}

func TestAResumedProcessDoesNotSpendWhatItHadReturned(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, r := s.bystander(), s.request("out", most, time.Hour)
		s.obtain(2*time.Second, "an admit", edge, r)
		s.Run(time.Second)

		// The process dies as soon as it has sent a large return.
		m, returned := s.Machines[edge], false
		s.Net.Blocked = func(from, _ unit.NodeID, sent wire.Message) bool {
			report, ok := sent.(*wire.Report)
			if ok && from == edge && !returned && slices.ContainsFunc(report.Lines, func(l wire.ReportLine) bool { return l.Link == core && l.Returned > most/2 }) {
				returned = true
				s.After(0, m.Kill)
			}
			return false
		}
		s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
		if s.covet(3 * time.Second); !returned {
			s.fatalf("it returned nothing")
		}
		m.Unplugged = true
		s.Start(edge)
		if a := s.ask(edge, onCore(s, most)); a.Outcome != call.Rejected {
			s.fatalf("it answers %+v", a)
		}
	})
}

func TestAReleaseThatIsNotSyncedReturnsNoQuota(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, r := s.bystander(), s.request("out", most, time.Hour)
		s.obtain(2*time.Second, "an admit", edge, r)
		s.Run(time.Second)
		m := s.Machines[edge]
		m.Disk.SetHealth(world.Full)
		s.Ask(edge, call.Request{Op: call.Release, ID: r.ID}, nil)
		s.covet(3 * time.Second)
		m.Kill()
		m.Disk.SetHealth(world.Healthy)
		s.Start(edge)
		s.expectOrdinary(edge, []string{r.ID})
	})
}

// Home has checked the new run in, and the core's steward has yet to.
func TestANewRunThatCrashesDoesNotResumeWithTheLastRunsQuota(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.bystander()
		s.stock(edge, 40)()
		s.stop(edge)
		s.Run(10 * time.Second) // The stewards take its slack.
		s.startApartFrom(edge, core)
		s.awaitAdmitsInPart(edge)
		s.Run(100 * time.Millisecond)
		s.Machines[edge].Kill()
		s.Start(edge)
		if a := s.ask(edge, s.request("out", unit.Mbps, time.Hour)); a.Reason != call.CatchingUp {
			s.fatalf("it answers %+v", a)
		}
	})
}

// A process that checked in again would be given back the returns that its predecessor had sent, if those were late.
func TestAProcessResumesAlthoughItsPlanLacksItsLeader(t *testing.T) {
	script(t, func(s *stage) {
		edge := s.bystander()
		s.Net.Blocked = func(_, to unit.NodeID, sent wire.Message) bool { return to == edge && is[*wire.NewPlan](sent) }
		known := len(s.Plan().Nodes)
		next, _, err := placement.Change(s.Plan(), withMachines(1, 2, 3)(), s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(next)
		s.within(5*time.Second, "the plan is adopted", func() bool { return s.Plan().Version == next.Version })
		for _, m := range s.Grow() {
			s.Start(m.ID)
		}
		ledByANewcomer := func(a view.Account) bool { return int(a.Leader) >= known && a.CheckedIn }
		s.within(time.Minute, "the edge deals with a machine", func() bool { return slices.ContainsFunc(s.Check.Edge(edge).Accounts, ledByANewcomer) })
		if s.Run(time.Second); len(s.Node(edge).Plan().Nodes) > known {
			s.fatalf("the plan has reached the edge")
		}

		s.Isolate([]unit.NodeID{edge})
		s.Machines[edge].Kill()
		s.Start(edge)
		s.Run(100 * time.Millisecond)
		if accounts := s.Check.Edge(edge).Accounts; slices.ContainsFunc(accounts, func(a view.Account) bool { return !a.CheckedIn }) {
			s.fatalf("it has not resumed every account: %+v", accounts)
		}
	})
}

// servingOnDamagedPlans returns an edge that has started with a damaged log of plans, and whose fence has been ended.
func (s *stage) servingOnDamagedPlans() unit.NodeID {
	edge := s.outsider()
	s.viewers(edge, 1)
	s.Machines[edge].PowerOff()
	s.Machines[edge].Disk.Corrupt(planlog.ID)
	s.Start(edge)
	s.Run(5 * time.Second)
	s.endEveryFence(edge)
	s.expectNoFence()
	s.viewers(edge, 1)
	return edge
}

func TestDamageToTheLogOfPlansCostsOneFence(t *testing.T) {
	scriptOn(t, eveningNetwork(plan.TrustNever), 3, func(s *stage) {
		edge := s.servingOnDamagedPlans()
		for _, life := range []time.Duration{5 * time.Second, 0, 5 * time.Second} {
			s.Machines[edge].Kill()
			s.Start(edge)
			s.Run(life)
			s.expectNoFence()
		}
	})
}

func TestACrashCostsNoFenceOnceANewerPlanHasReplacedADamagedLog(t *testing.T) {
	scriptOn(t, eveningNetwork(plan.TrustNever), 3, func(s *stage) {
		edge := s.servingOnDamagedPlans()
		s.changeAnyway(func(net *topology.Topology) { net.Lease *= 2 })
		s.Machines[edge].Kill()
		s.Start(edge)
		s.Run(5 * time.Second)
		s.expectNoFence()
	})
}

// The edge has only its folder's plan, so it must not go on from its quota alone.
func TestNewDamageToTheLogOfPlansIsNotHiddenByACrash(t *testing.T) {
	scriptOn(t, eveningNetwork(plan.TrustNever), 3, func(s *stage) {
		edge := s.servingOnDamagedPlans()
		m, ids := s.Machines[edge], s.viewers(edge, 1)
		s.changeAnyway(func(net *topology.Topology) { net.Lease *= 2 })
		s.Run(5 * time.Second)
		heal := s.Isolate([]unit.NodeID{edge})
		m.Kill()
		m.Disk.Corrupt(planlog.ID)
		s.Start(edge)
		m.Kill()
		s.Start(edge)
		s.expectSilent(5*time.Second, edge, ids[0])
		heal()
		s.expectNoFence()
		s.expectOrdinary(edge, ids)
	})
}

func TestAProcessWhoseMonotonicClockWentBackIsStillHeard(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.bystander()
		m := s.Machines[edge]
		for _, shift := range []time.Duration{time.Hour, -time.Hour} {
			m.Kill()
			m.ShiftClock(shift)
			s.Start(edge)
			s.Run(3 * time.Second)
		}
		s.obtain(2*time.Second, "an admit that needs a refill", edge, s.request("out", most, time.Hour))
	})
}

func TestASecondProcessOnOneMachineDoesNotResumeTheRun(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.outsider()
		heal := s.stock(edge, 40)
		first := s.Machines[edge]
		second := s.Replace(edge)
		second.Disk.RollBack(first.Disk.Image())
		second.ShareBoot(first)
		s.Start(edge)
		s.expectSilent(time.Second, edge, "any")
		first.Unplugged = true
		heal()
		s.expectVerdict(edge, view.Broke)
	})
}

// The first start sees that the log's end is missing, and is cut off. The second must know that too, from the boot mark or from the disk.
func TestTheBootMarkRemembersThatALogWasFoundShort(t *testing.T) {
	for name, c := range map[string]struct {
		disk world.Health
		end  func(*world.Machine)
	}{
		"a full disk and a crash": {world.Full, (*world.Machine).Kill},
		"a power loss":            {world.Healthy, (*world.Machine).PowerOff},
	} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustAlways, func(s *stage) {
				edge := s.outsider()
				m, heal := s.Machines[edge], s.stock(edge, 40)
				snapshot, frames := m.Disk.Image(), len(s.frames(edge))
				ids := s.viewers(edge, 10)
				s.Run(2 * time.Second)
				m.Kill()
				m.Disk.SetHealth(c.disk)
				s.startWithoutLastSyncs(edge, len(s.frames(edge))-frames)
				s.Run(100 * time.Millisecond)
				if c.end(m); c.disk == world.Full {
					m.Disk.RollBack(snapshot)
				}
				s.Start(edge)
				heal()
				s.expectHeld(edge, ids)
			})
		})
	}
}

// The return arrives once the next run has been told that the quota is its own, and has spent it.
func TestAReturnThatOutlivesItsRunTakesNothingBack(t *testing.T) {
	t.Parallel()
	t.Run("trusted", func(t *testing.T) { returnLate(t, plan.TrustAlways) }) // The next run finds the return in its log.
	t.Run("untrusted", func(t *testing.T) { returnLate(t, plan.TrustNever) })
}

func returnLate(t *testing.T, trust plan.Trust) {
	evening(t, trust, func(s *stage) {
		edge, r := s.outsider(), s.request("out", most, time.Hour)
		m := s.Machines[edge]
		s.obtain(2*time.Second, "an admit", edge, r)
		s.Run(time.Second)
		m.Lag = 20 * time.Second
		s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
		if s.covet(3 * time.Second); s.Share(edge, core).Quota >= most {
			s.fatalf("it returned nothing")
		}
		m.PowerOff()
		m.Lag = 0
		s.Run(10 * time.Second)
		if s.Start(edge); trust == plan.TrustNever {
			s.within(2*time.Second, "the edge breaks", s.inStage(edge, view.InDoubt))
			s.Run(time.Second)
			s.endEveryFence(edge)
		}
		s.obtain(2*time.Second, "an admit", edge, s.request("out", most, time.Hour))
		s.Run(15 * time.Second)
	})
}
