package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// These stories aim at the instants between a sync, the boot mark and a message.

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

func TestANewRunThatCrashesDoesNotResumeWithTheLastRunsQuota(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.bystander()
		s.stock(edge, 40)()
		s.stop(edge)
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
			_, standing := m.(*wire.Standing)
			return standing && to == edge
		}
		s.Run(10 * time.Second) // The stewards take its slack.
		s.Start(edge)
		s.within(time.Second, "it is vouched for", func() bool { return s.Check.Edge(edge).Stage == view.Judged })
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
