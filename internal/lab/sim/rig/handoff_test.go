package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// In these stories quota changes hands while its holder or its steward is paused, dead or cut off.

// grantOf matches a statement that tells an edge of at least this much quota on the core.
func grantOf(least unit.Kbps) func(wire.Message) bool {
	return func(m wire.Message) bool {
		statement, ok := m.(*wire.Statement)
		return ok && slices.ContainsFunc(statement.Lines, func(l wire.StatementLine) bool {
			return l.Link == core && l.Granted-l.Returned >= least
		})
	}
}

// A holder is paused with a grant on its way. It sleeps through its horizon, its quota goes to
// another edge, and then it wakes to find the grant and a queue of requests, in either order.
func TestPausedHolderWakesAfterItsQuotaHasMoved(t *testing.T) {
	script(t, func(s *stage) {
		holder := s.bystander()
		other := s.bystander(holder)

		// The holder asks for most of the core, and is paused as the committed grant leaves the leader.
		isGrant, blocked := grantOf(most), s.Net.Blocked
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			if to == holder && isGrant(m) {
				s.Machines[holder].Pause()
			}
			return blocked(from, to, m)
		}
		s.within(time.Second, "the holder is paused in mid-transfer", func() bool {
			s.Ask(holder, onCore(s, most), nil)
			s.Run(20 * time.Millisecond)
			return !s.Machines[holder].Running()
		})
		s.Net.Blocked = blocked
		quota, horizon := s.held(holder)
		if quota < most {
			s.fatalf("the ledger holds only %d for the holder", quota)
		}

		// Nobody else can have that quota before the horizon. Soon after, another edge reserves it.
		wanted := onCore(s, most)
		s.obtain(maxTTL+lease+3*time.Second, "another edge has the quota", other, wanted)
		if s.Time() < horizon {
			s.fatalf("the quota moved %v before the horizon", horizon.Sub(s.Time()))
		}
		keepAlive(s, other, wanted.ID)

		// The holder wakes. All it knows is that the core is its own, yet it must admit none of these.
		admitted := 0
		for range 10 {
			r := onCore(s, capacity/2)
			r.TTL = s.Net.Hop.Max // however short
			s.Ask(holder, r, func(a *call.Answer) {
				if a.Outcome != call.Rejected {
					admitted++
				}
			})
		}
		s.Machines[holder].Resume()
		if s.Run(time.Second); admitted > 0 {
			s.fatalf("the woken holder did not reject %d requests", admitted)
		}

		// It carries on in a new epoch with what is left.
		s.obtain(time.Second, "the holder admits again", holder, onCore(s, capacity/10))
		s.Ask(other, call.Request{Op: call.Release, ID: wanted.ID}, nil)
		s.conclude()
	})
}

// A leader is paused between committing a grant and sending it. A new leader takes that quota
// back and gives it to another edge. Then the old one wakes, sends its grant, and is asked for more.
func TestPausedLeaderWakesWithAGrantInHand(t *testing.T) {
	script(t, func(s *stage) {
		old := s.Machines[s.leaderOf(core)]
		asker := s.bystander()
		other := s.bystander(asker)

		old.SetTrap(&world.Trap{When: grantOf(most), Then: old.Pause})
		first := onCore(s, most)
		s.within(time.Second, "the leader is paused in mid-transfer", func() bool {
			s.ask(asker, first)
			s.Run(20 * time.Millisecond)
			return !old.Running()
		})

		// The grant was committed, so the next leader knows of it, and the asker gets it from there.
		s.obtain(2*time.Second, "the asker has its grant", asker, first)
		s.ask(asker, call.Request{Op: call.Release, ID: first.ID})
		second := onCore(s, most)
		s.obtain(maxTTL+lease+3*time.Second, "another edge has that quota", other, second)
		keepAlive(s, other, second.ID)

		// The old leader sleeps through every time-out: it is replaced, and its own account reclaimed.
		s.Run(maxTTL + lease + 5*time.Second)
		s.Ask(old.ID, onCore(s, most), nil)
		old.Resume()

		// Its grant is a running total that the asker has long since passed, so it adds nothing.
		for range 100 {
			for _, edge := range []unit.NodeID{asker, old.ID} {
				if a := s.ask(edge, onCore(s, most)); a.Outcome == call.OK {
					s.fatalf("n%d admitted what another edge holds", edge)
				}
			}
			s.Run(10 * time.Millisecond)
		}
		s.Ask(other, call.Request{Op: call.Release, ID: second.ID}, nil)
		s.conclude()
	})
}

// A leader proposes a grant and is paused before any other replica has it. The quota goes to
// another edge. When the old leader wakes, it still thinks that it leads, and tries to commit.
func TestPausedLeaderWakesWithAGrantUncommitted(t *testing.T) {
	script(t, func(s *stage) {
		old := s.Machines[s.leaderOf(core)]
		asker := s.bystander()
		other := s.bystander(asker)

		// The next entry that it sends holds the grant, or the recall that makes room for it.
		asked := false
		blocked := s.Net.Blocked
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			asked = asked || from == asker && to == old.ID && m.Class() == wire.ClassRebalance
			return blocked(from, to, m)
		}
		old.SetTrap(&world.Trap{
			When: func(m wire.Message) bool {
				raft, ok := m.(*wire.Raft)
				return asked && ok && len(raft.Entries) > 0
			},
			Then: old.Pause,
		})
		s.ask(asker, onCore(s, most))
		s.within(2*time.Second, "the leader is paused before its entry leaves", func() bool { return !old.Running() })

		wanted := onCore(s, most)
		s.obtain(maxTTL+lease+3*time.Second, "another edge has the quota", other, wanted)
		keepAlive(s, other, wanted.ID)
		old.Resume()
		for range 100 {
			if a := s.ask(asker, onCore(s, most)); a.Outcome == call.OK {
				s.fatalf("the asker admitted what another edge holds")
			}
			s.Run(10 * time.Millisecond)
		}
		s.Ask(other, call.Request{Op: call.Release, ID: wanted.ID}, nil)
		s.conclude()
	})
}

func TestRefillsResumeWithinASecondOfALeadersDeath(t *testing.T) {
	script(t, func(s *stage) {
		edge := s.bystander()
		busy := s.demand("out", s.Others()...)
		s.Run(2 * time.Second)

		// The edge asks for more than it has, so only a new leader's grant can admit it.
		want := onCore(s, s.Share(edge, core).Quota+100*unit.Mbps)
		s.Machines[s.leaderOf(core)].Crash(powerLoss)
		s.obtain(time.Second, "a refill", edge, want)
		busy.stopped = true
	})
}

func TestACutOffEdgeKeepsAdmittingAndAHealEndsItsRejects(t *testing.T) {
	t.Parallel()
	t.Run("untrusted disk", func(t *testing.T) { cutOffAndHealed(t, plan.TrustNever) })
	t.Run("trusted disk", func(t *testing.T) { cutOffAndHealed(t, plan.TrustAlways) })
}

func cutOffAndHealed(t *testing.T, trust plan.Trust) {
	scriptOn(t, withTrust(trust, network), 5, func(s *stage) {
		edge := s.bystander()
		own := s.demand("out", edge)
		s.Run(5 * time.Second)

		// For the lease it recycles its quota, and waits for nothing but its own disk.
		cutAt, heal := s.Now(), s.Isolate([]unit.NodeID{edge})
		s.Run(lease)
		if refused := own.refusedSince(cutAt); refused > 0 || own.slowest > 2*s.Sync.Max {
			s.fatalf("cut off, it refused %d requests and took up to %v", refused, own.slowest)
		}

		// By its horizon it has to stop, and its quota is reclaimed.
		s.Run(maxTTL + 3*time.Second)
		if a := s.ask(edge, s.request("out", 1, time.Millisecond)); a.Reason != call.CutOff {
			s.fatalf("past its horizon it answers %+v", a)
		}

		heal()
		settled := s.Now() + 2*time.Second
		s.RunUntil(settled + 3*time.Second)
		if refused := own.refusedSince(settled); refused > 0 {
			s.fatalf("it refused %d requests more than 2 s after the heal", refused)
		}
		s.t.Logf("its last reject was %v after the heal", own.refused[len(own.refused)-1]-settled+2*time.Second)
		own.stopped = true
		s.conclude()
	})
}

func TestACutOffRegionKeepsRebalancingItsOwnLink(t *testing.T) {
	script(t, func(s *stage) {
		heal := s.Isolate(northEdges)

		// Most of the link goes round the region, for longer than any horizon.
		for began := s.Now(); s.Now()-began < 2*(maxTTL+lease); {
			for _, edge := range northEdges {
				r := s.request("home", most, maxTTL)
				s.obtain(2*time.Second, "the link moves to the next edge", edge, r)
				s.Run(time.Second)
				s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
			}
		}
		heal()
		s.conclude()
	})
}

func TestADeadEdgesQuotaReturnsWithinTwoSecondsOfItsHorizonAndNeverBefore(t *testing.T) {
	for name, leaderDies := range map[string]bool{"under one leader": false, "across an election": true} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				edge := s.bystander()
				s.obtain(time.Second, "an admit", edge, onCore(s, most))
				s.Machines[edge].Crash(powerLoss)
				s.Run(lease)
				if leaderDies {
					s.Machines[s.leaderOf(core)].Crash(powerLoss)
				}
				quota, horizon := s.held(edge)
				s.RunUntil(s.Now() + horizon.Sub(s.Time()))
				if still, _ := s.held(edge); quota < most || still != quota {
					s.fatalf("at its horizon the dead edge holds %d of its %d", still, quota)
				}
				s.within(2*time.Second, "its quota returns", func() bool {
					still, _ := s.held(edge)
					return still == 0
				})
			})
		})
	}
}

// The last reading of the stopwatch is committed only after the outage, but it was taken before.
func TestAStewardsOutageWithoutRestartsDelaysNoReclaim(t *testing.T) {
	script(t, func(s *stage) {
		dead := s.bystander()
		s.obtain(time.Second, "a first admit", dead, onCore(s, unit.Gbps))
		s.Machines[dead].Crash(powerLoss)
		s.Run(time.Second)
		_, horizon := s.held(dead)

		leader := []unit.NodeID{s.leaderOf(core)}
		s.Cut(s.Others(leader...), leader) // its entries reach the others, and it never hears so
		s.Run(lease / 2)
		for _, id := range s.Others() {
			s.Isolate([]unit.NodeID{id})
		}
		s.Run(horizon.Sub(s.Time()) - time.Second)
		s.HealAll()
		s.within(horizon.Sub(s.Time())+2*time.Second, "the dead edge's quota is back", func() bool {
			quota, _ := s.held(dead)
			return quota == 0
		})
	})
}
