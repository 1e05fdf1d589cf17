package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// Each of these stories leads into a wrong reading of recovery's rules that chaos reaches too seldom. Package planted runs them on it.

// trap is a stage with one edge to aim at, whose reservations outlast the story.
type trap struct {
	*stage
	edge    *world.Machine
	backups []unit.NodeID
}

const trapTTL = time.Minute

func playTrap(t *testing.T, story func(*trap)) {
	lasting := func() *topology.Topology {
		net := network()
		net.MaxTTL = trapTTL
		return net
	}
	scriptOn(t, lasting, 2, func(s *stage) {
		id := s.bystander()
		story(&trap{s, s.Machines[id], s.Plan().Nodes[id].Backups})
	})
}

// block stops the edge's messages of some kinds, both ways, in place of those that were stopped before.
func (s *trap) block(kinds ...func(peer unit.NodeID, m wire.Message) bool) {
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return slices.ContainsFunc(kinds, func(stops func(unit.NodeID, wire.Message) bool) bool {
			return from == s.edge.ID && stops(to, m) || to == s.edge.ID && stops(from, m)
		})
	}
}

func ofType[M wire.Message](_ unit.NodeID, m wire.Message) bool {
	_, is := m.(M)
	return is
}

func aboutCopiesWith(backups ...unit.NodeID) func(unit.NodeID, wire.Message) bool {
	return func(peer unit.NodeID, m wire.Message) bool {
		return m.Class() == wire.ClassBackup && slices.Contains(backups, peer)
	}
}

func (s *trap) hold(edge unit.NodeID, rate unit.Kbps, ttl time.Duration) call.Request {
	r := s.request("home", rate, ttl)
	s.obtain(20*time.Second, "an admit", edge, r)
	return r
}

func (s *trap) expect(r call.Request, want call.Outcome) *call.Reservation {
	s.t.Helper()
	a := s.ask(s.edge.ID, r)
	if a.Outcome != want {
		s.fatalf("%+v is answered with %+v", r, a)
	}
	return &a.Reservation
}

func (s *trap) restartEmpty(m *world.Machine) {
	m.PowerOff()
	m.Disk.Wipe()
	s.Check.ExcuseOn(m)
	s.StartOn(m)
}

func (s *trap) awaitReady() {
	s.within(10*time.Second, "the edge is ready", func() bool { return s.Check.View(s.edge).Ready })
}

// inTail has the edge do something that its backups never get, a second after the last that they did and before its disk is lost.
func (s *trap) inTail(do func()) {
	s.AwaitBackups(backupLimit)
	s.block(aboutCopiesWith(s.backups...))
	s.Run(time.Second)
	do()
	s.Run(time.Second)
	s.restartEmpty(s.edge)
	s.block()
}

func TestACheckInAloneExposesASecondStartFromOneClosedLog(t *testing.T) {
	playTrap(t, func(s *trap) {
		r := s.hold(s.edge.ID, unit.Mbps, trapTTL)
		s.edge.Stop(nil)
		s.within(10*time.Second, "the edge stops", func() bool { return !s.edge.Up() })
		closed := s.edge.Disk.Image()
		s.block(ofType[*wire.Report], ofType[*wire.Ship])
		s.StartOn(s.edge)
		s.obtain(5*time.Second, "a release", s.edge.ID, call.Request{Op: call.Release, ID: r.ID})

		s.edge.PowerOff()
		s.edge.Disk.RollBack(closed)
		s.Check.ExcuseOn(s.edge)
		s.StartOn(s.edge)
		s.block()
		s.awaitReady()
		if s.expect(call.Request{Op: call.Get, ID: r.ID}, call.OK).Incarnation == 0 {
			s.fatalf("the release is undone, and its caller cannot tell")
		}
	})
}

// overdraw restores a reservation that was released in the tail, and whose room another edge has taken.
func (s *trap) overdraw() (read call.Request) {
	r := s.hold(s.edge.ID, 6*unit.Gbps, trapTTL)
	s.inTail(func() {
		s.expect(call.Request{Op: call.Release, ID: r.ID}, call.OK)
		s.hold(s.bystander(s.edge.ID), 6*unit.Gbps, trapTTL)
	})
	s.awaitReady()
	return call.Request{Op: call.Get, ID: r.ID}
}

func TestRestoredUseBeyondTheFenceStaysUnconfirmed(t *testing.T) {
	playTrap(t, func(s *trap) {
		read := s.overdraw()
		s.EndFences(s.edge.ID, func(error) {})
		s.within(time.Second, "the doubt ends", func() bool { return !s.Check.View(s.edge).InDoubt })
		if !s.expect(read, call.OK).Unconfirmed {
			s.fatalf("it is confirmed")
		}
	})
}

func TestRestoredUseIsNotDeclaredToARefoundedSteward(t *testing.T) {
	playTrap(t, func(s *trap) {
		read, steward := s.overdraw(), s.Plan().Links[north].Steward
		for _, m := range s.Machines {
			m.Kill()
			m.Disk.Corrupt(disk.LogID{Kind: disk.Replica, N: uint32(steward)})
			s.StartOn(m)
		}
		s.Run(2 * time.Second)
		next, err := placement.Refound(s.Plan(), steward, nil, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(next)
		s.within(10*time.Second, "the edge declares", func() bool {
			books := s.Check.Ledger(steward)
			return books.Generation > 0 && len(books.Edges) == len(northEdges)
		})
		s.Run(time.Second)
		if !s.expect(read, call.OK).Unconfirmed {
			s.fatalf("it is confirmed")
		}
	})
}

func TestEveryCallerOfALostTailIsTold(t *testing.T) {
	playTrap(t, func(s *trap) {
		const brief = 15 * time.Second
		modified, extended := s.hold(s.edge.ID, 2*unit.Mbps, trapTTL), s.hold(s.edge.ID, unit.Mbps, brief)
		var lost call.Revision
		s.inTail(func() {
			lost = s.expect(call.Request{Op: call.Modify, ID: modified.ID, Rate: unit.Mbps}, call.OK).Revision
			s.expect(call.Request{Op: call.Extend, ID: extended.ID, TTL: trapTTL}, call.OK)
		})
		s.Run(brief)
		s.expect(call.Request{Op: call.Extend, ID: modified.ID, TTL: time.Second, Revision: lost}, call.MaybeLost)
		s.expect(extended, call.MaybeLost)
		s.expect(call.Request{Op: call.Release, ID: modified.ID, Revision: lost}, call.OK)
	})
}

func TestABreakUnderASlowClockStillKnowsItsTail(t *testing.T) {
	playTrap(t, func(s *trap) {
		var again call.Request
		s.inTail(func() {
			again = s.hold(s.edge.ID, unit.Mbps, trapTTL)
			again.Revision = s.expect(again, call.OK).Revision
		})
		s.edge.PowerOff()
		s.edge.Clock.Step = -time.Hour
		s.block(ofType[*wire.Pong])
		s.StartOn(s.edge)
		s.Run(3 * time.Second)
		s.edge.Clock.Step = 0
		s.block()
		s.obtain(20*time.Second, "the lost admit is made again", s.edge.ID, again)
	})
}

func TestAnEdgeWhoseClocksStoodStillConfirmsNothingThatWasReclaimed(t *testing.T) {
	playTrap(t, func(s *trap) {
		const frozen = trapTTL + 2*lease
		r := s.hold(s.edge.ID, unit.Mbps, trapTTL)
		s.edge.Suspend()
		s.edge.Unplugged = true
		s.Run(frozen)
		s.edge.Clock.Step, s.edge.Unplugged = -frozen, false
		s.block(ofType[*wire.Pong])
		s.edge.Resume()
		paths := s.Plan().Nodes[s.edge.ID].Paths
		links := paths[slices.IndexFunc(paths, func(p plan.Path) bool { return p.Name == r.Path })].Links
		reclaimed := func(a view.Account) bool {
			return a.Epoch > 1 && slices.ContainsFunc(links, func(l unit.LinkID) bool { return s.Plan().Links[l].Steward == a.Steward })
		}
		told := func() bool { return slices.ContainsFunc(s.Check.View(s.edge).Accounts, reclaimed) }
		for range 50 {
			if s.Run(100 * time.Millisecond); told() && s.ask(s.edge.ID, r).Outcome == call.OK {
				s.fatalf("it is admitted again")
			}
		}
		if !told() {
			s.fatalf("no steward of its path has told of a reclaim")
		}
	})
}

// stopBackup leaves the edge's second backup silent until the edge has stopped it.
func (s *trap) stopBackup() {
	s.AwaitBackups(backupLimit)
	s.block(aboutCopiesWith(s.backups[1]))
	s.hold(s.edge.ID, unit.Mbps, trapTTL)
	s.Run(15 * time.Second)
}

// breakWithoutIt takes the edge's disk while that backup is dark for a while.
func (s *trap) breakWithoutIt() {
	had := s.BackedUp(s.edge.ID, s.backups[1])
	s.restartEmpty(s.edge)
	s.block(aboutCopiesWith(s.backups[1]))
	s.Run(5 * time.Second)
	s.block()
	s.awaitReady()
	if from := s.Check.View(s.edge).From; from.Compare(had) < 0 {
		s.failf(check.WorseLog, "the break took %+v, and the stopped backup had %+v", from, had)
	}
}

// A break would not wait long for it, so the edge must not say that it could restore the log.
func TestAStoppedBackupIsFedButNotCaughtUpUntilHomeHasClearedIt(t *testing.T) {
	playTrap(t, func(s *trap) {
		s.stopBackup()
		s.edge.Kill()
		s.block(ofType[*wire.ListBackups], aboutCopiesWith(s.backups[0]))
		s.StartOn(s.edge)
		s.hold(s.edge.ID, unit.Mbps, trapTTL)
		saved := s.Check.View(s.edge).Saved
		s.Run(3 * time.Second)
		if has := s.BackedUp(s.edge.ID, s.backups[1]); has.Compare(saved) < 0 {
			s.failf(check.Lost, "its copy ends at %+v, and the admit at %+v", has, saved)
		}
		if s.Check.View(s.edge).Backups[1].CaughtUp {
			s.failf(check.FalseCopy, "the edge counts on a copy that home knows as stopped")
		}
	})
}

func TestABreakWaitsForAStoppedBackupThatHasTheBestCopy(t *testing.T) {
	playTrap(t, func(s *trap) {
		s.stopBackup()
		s.restartEmpty(s.Machines[s.backups[0]])
		s.breakWithoutIt()
	})
}

func TestARevisionThatAReplacedMachineMakesLaterIsNotDenied(t *testing.T) {
	playTrap(t, func(s *trap) {
		const brief = 15 * time.Second
		r, original := s.hold(s.edge.ID, 2*unit.Mbps, brief), s.edge
		s.AwaitBackups(backupLimit)
		original.Unplugged = true
		s.expect(call.Request{Op: call.Extend, ID: r.ID, TTL: trapTTL}, call.OK)
		s.edge = s.Replace(original.ID)
		s.StartOn(s.edge)
		s.Run(brief)

		var made call.Revision
		s.AskOn(original, call.Request{Op: call.Modify, ID: r.ID, Rate: unit.Mbps}, func(a *call.Answer) { made = a.Reservation.Revision })
		s.within(time.Second, "the original lowers it", func() bool { return made != 0 })
		s.expect(call.Request{Op: call.Extend, ID: r.ID, TTL: time.Second, Revision: made}, call.MaybeLost)
	})
}

// crashOnCopy has the edge take a copy with a released id, and crash at some point. The id must stay dead.
func (s *trap) crashOnCopy(await func()) {
	r := s.hold(s.edge.ID, unit.Mbps, trapTTL)
	s.expect(call.Request{Op: call.Release, ID: r.ID}, call.OK)
	s.inTail(func() {})
	await()
	s.edge.Kill()
	s.StartOn(s.edge)
	s.hold(s.edge.ID, unit.Mbps, trapTTL)
	s.expect(r, call.MaybeLost)
}

func TestAnIDThatACopyHadEndedStaysDeadAfterARestart(t *testing.T) {
	playTrap(t, func(s *trap) { s.crashOnCopy(s.awaitReady) })
}

// The run restates its book at once, so only a crash before that reads what the start has saved.
func TestAnIDThatACopyHadEndedStaysDeadAfterACrashBeforeTheRun(t *testing.T) {
	playTrap(t, func(s *trap) {
		s.crashOnCopy(func() {
			if !s.Await(10*time.Second, 100*time.Microsecond, func() bool { return s.Node(s.edge.ID).Edge().Verdict == view.Broke }) {
				s.fatalf("the start takes no copy")
			}
		})
	})
}
