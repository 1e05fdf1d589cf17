package rig_test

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

// letGo has an edge admit most of the core and ask for its release, while it hears from nobody.
func (s *stage) letGo(edge unit.NodeID, before func()) (id string) {
	r := s.request("out", most, time.Hour)
	s.obtain(2*time.Second, "an admit", edge, r)
	s.Run(10 * time.Second)
	s.Cut(s.Others(edge), []unit.NodeID{edge})
	before()
	s.Ask(edge, call.Request{Op: call.Release, ID: r.ID}, nil)
	return r.ID
}

func TestAResumedProcessDoesNotSpendWhatItHadReturned(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.bystander()
		s.letGo(edge, func() {})
		s.within(10*time.Second, "the quota is returned", func() bool {
			quota, _ := s.held(edge)
			return quota < most
		})
		s.Machines[edge].Kill()
		s.Start(edge)
		if a := s.ask(edge, onCore(s, most)); a.Outcome != call.Rejected {
			s.fatalf("it answers %+v", a)
		}
	})
}

func TestAReleaseThatIsNotSyncedReturnsNoQuota(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.bystander()
		m := s.Machines[edge]
		id := s.letGo(edge, func() { m.Disk.SetHealth(world.Full) })
		s.Run(10 * time.Second)
		m.Kill()
		m.Disk.SetHealth(world.Healthy)
		s.Start(edge)
		s.expectOrdinary(edge, []string{id})
	})
}

func TestANewRunThatCrashesDoesNotResumeWithTheLastRunsQuota(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.bystander()
		s.stock(edge, 40)()
		s.stop(edge)
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == edge && m.Class() == wire.ClassRebalance }
		s.Run(10 * time.Second) // The stewards take its slack.
		s.Start(edge)
		s.within(time.Second, "it is vouched for", func() bool { return s.Check.Edge(edge).Stage == recovery.Vouched.String() })
		s.Run(100 * time.Millisecond)
		s.Machines[edge].Kill()
		s.Start(edge)
		if a := s.ask(edge, s.request("out", unit.Mbps, time.Hour)); a.Reason != call.CatchingUp {
			s.fatalf("it answers %+v", a)
		}
	})
}
