package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

const most = capacity * 6 / 10 // two edges cannot both have this much

// grantOf matches a statement that tells an edge of at least this much quota on the core.
func grantOf(least unit.Kbps) func(wire.Message) bool {
	return func(m wire.Message) bool {
		statement, ok := m.(*wire.Statement)
		return ok && slices.ContainsFunc(statement.Lines, func(l wire.StatementLine) bool {
			return l.Link == core && l.Granted-l.Returned >= least
		})
	}
}

func onCore(s *stage, rate unit.Kbps) call.Request {
	r := s.request("", rate, maxTTL)
	r.Links = []string{"core"}
	return r
}

// keepAlive extends a reservation for as long as the script runs.
func keepAlive(s *stage, edge unit.NodeID, id string) {
	s.After(maxTTL/2, func() {
		s.Ask(edge, call.Request{Op: call.Extend, ID: id, TTL: maxTTL}, nil)
		keepAlive(s, edge, id)
	})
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
