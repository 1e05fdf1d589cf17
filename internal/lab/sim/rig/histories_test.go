package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// In these stories an edge's history forks, and the branches meet again.

// unshipped makes changes that no backup hears of, and then cuts the machine's power.
func (s *stage) unshipped(edge unit.NodeID, changes func()) (original *world.Machine) {
	s.AwaitBackups(backupLimit)
	s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == edge && ships(m) }
	changes()
	original = s.Machines[edge]
	original.PowerOff()
	s.Net.Blocked = nil
	return original
}

// handBack cuts the power of an edge's machine, and boots the disk that it had before.
func (s *stage) handBack(edge unit.NodeID, original *world.Machine) {
	s.t.Helper()
	s.AwaitBackups(backupLimit)
	s.Machines[edge].PowerOff()
	s.Replace(edge).Disk.RollBack(original.Disk.Image())
	s.Start(edge)
	s.within(5*time.Second, "the old disk is in doubt", s.inStage(edge, view.InDoubt))
}

func (s *stage) expectRate(edge unit.NodeID, id string, rate unit.Kbps) {
	panic("not ported yet")
}

func TestTheIncarnationThatLastChangedAnIDDecidesIt(t *testing.T) {
	const before, after = 25 * unit.Mbps, 40 * unit.Mbps
	for _, attested := range []bool{false, true} {
		for _, pause := range []time.Duration{0, call.DeadTime + 5*time.Second} {
			t.Run(fmt.Sprint("attested ", attested, ", after ", pause), func(t *testing.T) {
				evening(t, plan.TrustNever, func(s *stage) {
					edge := s.outsider()
					ids := s.viewers(edge, 4)
					raised, released, lowered, untouched := ids[0], ids[1], ids[2], ids[3]
					var unheard string
					original := s.unshipped(edge, func() {
						s.ask(edge, call.Request{Op: call.Extend, ID: raised, TTL: eveningTTL})
						s.ask(edge, call.Request{Op: call.Modify, ID: lowered, Rate: unit.Mbps})
						unheard = s.viewers(edge, 1)[0]
					})

					s.Replace(edge)
					s.Start(edge)
					s.within(5*time.Second, "the new machine is ready", s.ready(edge))
					if attested {
						s.keepRestored(edge)
						s.expectNoFence()
					}
					s.obtain(2*time.Second, "a raise", edge, call.Request{Op: call.Modify, ID: raised, Rate: after})
					s.ask(edge, call.Request{Op: call.Release, ID: released})
					s.Run(pause)

					s.handBack(edge, original)
					s.expectRate(edge, raised, after)
					s.expectRate(edge, released, 0)
					s.expectRate(edge, untouched, before)
					if attested { // The operator's word is later than all that the original did.
						s.expectRate(edge, lowered, before)
						s.expectRate(edge, unheard, 0)
					} else {
						s.expectRate(edge, lowered, unit.Mbps)
						s.expectRate(edge, unheard, before)
					}
				})
			})
		}
	}
}

func TestAnEarlierIncarnationsReleaseDoesNotEndALaterAdmit(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, r := s.outsider(), s.request("out", unit.Mbps, time.Hour)
		original := s.unshipped(edge, func() { s.ask(edge, call.Request{Op: call.Release, ID: r.ID}) })
		s.Replace(edge)
		s.Start(edge)
		s.obtain(2*time.Second, "an admit", edge, s.regaining(r))
		s.handBack(edge, original)
		s.expectRate(edge, r.ID, r.Rate)
	})
}

// A new backup's copy claims the whole ancestry from its first frame, long before it has every reservation.
func TestACopyThatIsNotWholeEndsNothing(t *testing.T) {
	t.Skip("not ported yet")
}

// withoutSteward blocks an edge's check-in with the steward of a link.
func (s *stage) withoutSteward(edge unit.NodeID, link unit.LinkID) func(from, to unit.NodeID, m wire.Message) bool {
	return func(from, _ unit.NodeID, m wire.Message) bool {
		checkIn, ok := m.(*wire.CheckIn)
		return ok && from == edge && checkIn.Group.Steward == s.Plan().Links[link].Steward
	}
}

func TestARestartedEdgeRenewsWhileAnotherLinksStewardIsAway(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, r := s.outsider(), s.request("home", unit.Mbps, time.Hour)
		s.obtain(2*time.Second, "an admit", edge, r)
		s.stop(edge)
		s.Net.Blocked = s.withoutSteward(edge, core)
		s.Start(edge)
		s.obtain(2*time.Second, "a renewal", edge, call.Request{Op: call.Extend, ID: r.ID, TTL: eveningTTL})
	})
}

// The first run's backups hear nothing of it, so the second could have the word of both.
func TestARunThatOnlyOneStewardKnowsOfAcknowledgesNoRelease(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		id, home := s.viewers(edge, 1)[0], s.Plan().Nodes[edge].Paths[0].Links[0]
		s.stop(edge)
		closed := s.Machines[edge].Disk.Image()
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return from == edge && ships(m) || s.withoutSteward(edge, core)(from, to, m)
		}
		s.Start(edge)
		s.Run(2 * time.Second)
		if a := s.ask(edge, call.Request{Op: call.Release, ID: id}); a.Outcome == call.OK {
			s.failf(check.Revived, "it acknowledges a release that the next run will not hear of")
		}

		s.Machines[edge].PowerOff()
		s.Replace(edge).Disk.RollBack(closed)
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
			standing, ok := m.(*wire.Standing)
			return ok && to == edge && standing.Group.Steward == s.Plan().Links[home].Steward
		}
		s.Start(edge)
		s.Run(2 * time.Second)
		if a := s.ask(edge, call.Request{Op: call.Get, ID: id}); a.Outcome != call.OK || !a.Reservation.Unconfirmed {
			s.fatalf("before one of its stewards has answered, it reads %+v", a)
		}
		s.Net.Blocked = nil
		s.within(2*time.Second, "that steward shows it the other run", s.inStage(edge, view.InDoubt))
		s.expectHeld(edge, []string{id})
	})
}

// Two runs begin from one closed log, and each reaches the steward and the backup that the other does not.
func TestAReleaseThatOneStewardKnowsOfIsNotUndone(t *testing.T) {
	direct := func() *topology.Topology {
		net := eveningNetwork(plan.TrustNever)()
		for i := range net.Edges {
			net.Edges[i].Paths[1].Links = []unit.LinkID{core}
		}
		return net
	}
	scriptOn(t, direct, 2, func(s *stage) {
		edge := s.outsider()
		id, node := s.viewers(edge, 1)[0], s.Plan().Nodes[edge]
		s.stop(edge)
		closed := s.Machines[edge].Disk.Image()
		startWithout := func(link unit.LinkID, backup unit.NodeID) {
			s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
				hello, greets := m.(*wire.Hello)
				checkIn, checks := m.(*wire.CheckIn)
				steward := s.Plan().Links[link].Steward
				return from == edge && (greets && hello.Group.Steward == steward || checks && checkIn.Group.Steward == steward || to == backup && m.Class() == wire.ClassBackup)
			}
			s.Start(edge)
			s.within(2*time.Second, "one steward checks it in", s.inStage(edge, view.CheckingIn))
		}
		startWithout(core, node.Backups[0])
		s.obtain(2*time.Second, "a release", edge, call.Request{Op: call.Release, ID: id})
		either := s.request("", unit.Mbps, time.Hour)
		either.Options = []call.Option{{Path: "out"}, {Path: "home"}}
		s.ask(edge, either)
		s.Run(100 * time.Millisecond)
		s.ask(edge, either)
		delayed := s.request("out", unit.Mbps, time.Hour)
		s.ask(edge, call.Request{Op: call.Release, ID: delayed.ID})
		s.Run(2 * time.Second)

		s.Machines[edge].PowerOff()
		s.Replace(edge).Disk.RollBack(closed)
		startWithout(node.Paths[0].Links[0], node.Backups[1])
		for _, r := range []call.Request{{Op: call.Get, ID: id}, {Op: call.Extend, ID: id, TTL: eveningTTL}, {Op: call.Modify, ID: id, Rate: 1}, delayed, either, {Op: call.ListEvents}} {
			s.Run(time.Second)
			s.ask(edge, r) // The checker fails an answer that contradicts the first run's.
		}
		s.expectOrdinary(edge, s.viewers(edge, 1))

		s.Net.Blocked = nil
		s.within(5*time.Second, "it is in doubt", s.inStage(edge, view.InDoubt))
		s.within(2*time.Second, "the release is restored", func() bool {
			return s.ask(edge, call.Request{Op: call.Get, ID: id}).Outcome == call.MaybeLost
		})
	})
}

// Two starts from one log could give its expiries different times, and no steward could tell the second of the first.
func TestAnEdgeWithNoStewardBeginsANewStreamOfEvents(t *testing.T) {
	pathless := func() *topology.Topology {
		net := network()
		net.Edges[0].Paths = nil
		return net
	}
	scriptOn(t, pathless, 1, func(s *stage) {
		s.stop(0)
		closed := s.Machines[0].Disk.Image()
		s.Start(0)
		s.within(time.Second, "it is ready", s.ready(0))
		cursor := s.ask(0, call.Request{Op: call.ListEvents}).Page.After
		s.Machines[0].PowerOff()
		s.Machines[0].Disk.RollBack(closed)
		for _, keeper := range s.Plan().Nodes[0].Backups {
			s.wipe(keeper)
			s.Start(keeper)
		}
		s.Start(0)
		s.within(2*time.Second, "it is ready again", s.ready(0))
		if a := s.ask(0, call.Request{Op: call.ListEvents, After: cursor}); a.Outcome != call.OutOfRange {
			s.failf(check.BadEvents, "the other run's cursor is answered %+v", a)
		}
	})
}

func TestATombstoneInACopyDoesNotDenyALaterAdmit(t *testing.T) {
	script(t, func(s *stage) {
		h, r := newHermit(s), s.request("out", 5*unit.Mbps, maxTTL)
		h.deaf = h.backups[1:]
		s.ask(h.id, call.Request{Op: call.Release, ID: r.ID})
		s.Run(100 * time.Millisecond)

		h.deaf = h.backups[:1] // It alone knows of the release.
		s.wipe(h.id)
		s.Start(h.id)
		s.within(time.Second, "it is ready", s.ready(h.id))
		h.deaf = h.backups
		s.obtain(time.Second, "an admit that no backup hears of", h.id, s.regaining(r))

		h.deaf = nil
		s.wipe(h.id)
		s.Start(h.id)
		s.within(time.Second, "it is ready again", s.ready(h.id))
		s.ask(h.id, call.Request{Op: call.Get, ID: r.ID}) // The checker fails a not_found.
	})
}

func TestALateCopyDoesNotUndoARelease(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		s.startWithoutCopy(edge)
		id := fmt.Sprint("id", s.ids) // Only the late copy has it.
		s.ask(edge, call.Request{Op: call.Release, ID: id})
		s.Net.Blocked = nil
		s.Run(3 * time.Second)
		s.expectRate(edge, id, 0)
	})
}

// The first run is heard by all of its stewards and one backup. The second reaches only the other backup, and a steward that is new to the edge.
func TestAStewardThatIsNewToAnEdgeDoesNotVouchForItsLog(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		backups, newcomer := s.Plan().Nodes[edge].Backups, s.Plan().Links[north].Steward
		s.stop(edge)
		closed := s.Machines[edge].Disk.Image()
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return from == edge && to == backups[1] && m.Class() == wire.ClassBackup
		}
		s.Start(edge)
		s.within(2*time.Second, "it serves", s.inStage(edge, view.Serving))
		r := s.request("remote", unit.Mbps, time.Minute)
		if a := s.ask(edge, call.Request{Op: call.Release, ID: r.ID}); a.Outcome != call.OK {
			s.fatalf("the Release gives %+v", a)
		}
		s.Machines[edge].PowerOff()

		net := eveningNetwork(plan.TrustNever)()
		own := &net.Edges[slices.IndexFunc(net.Edges, func(e topology.Edge) bool { return e.ID == s.Plan().Nodes[edge].Name })]
		own.Paths = append(own.Paths, topology.Path{Name: "remote", Links: []unit.LinkID{north}})
		next, _, err := placement.Change(s.Plan(), net, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(next)
		s.Run(2 * time.Second)
		s.Replace(edge).Disk.RollBack(closed)
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			standing, ok := m.(*wire.Standing)
			return ok && to == edge && standing.Group.Steward != newcomer || from == edge && to == backups[0] && m.Class() == wire.ClassBackup
		}
		s.Start(edge)
		for range 30 {
			s.Run(100 * time.Millisecond)
			s.ask(edge, r) // The checker fails an admit.
		}

		s.Net.Blocked = nil
		lost := s.regaining(s.request("remote", unit.Mbps, time.Minute))
		s.within(5*time.Second, "it is ready, and admits on the new path", func() bool {
			return s.ready(edge)() && s.ask(edge, lost).Outcome == call.OK
		})
	})
}
