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
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
	"headroom/internal/serve/operator"
)

// These stories are about how a fence ends, and what an operator is shown of it.

func TestADeadEdgesQuotaCanBeFreedAndItsReturnOverbooksNothing(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge, r := s.bystander(), s.request("out", most, time.Hour)
		s.obtain(2*time.Second, "an admit", edge, r)
		s.Machines[edge].Crash(powerLoss)
		s.within(3*time.Minute, "its quota is freed", func() bool {
			s.Forfeit(edge, func() {})
			s.Run(5 * time.Second)
			quota, _ := s.held(edge)
			return quota == 0
		})
		s.obtain(2*time.Second, "another edge takes it", s.region("west")[0], s.request("out", most, time.Hour))
		s.Start(edge)
		s.expectNoFence()
		if a := s.get(edge, r.ID); a.Outcome != call.NotFound {
			s.failf(check.Revived, "its old reservation reads as %+v", a)
		}
	})
}

func TestKeptReservationsOutlastALoweredMaxTTL(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, other := s.outsider(), s.region("south")[0]
		long := s.request("out", 6*unit.Gbps, 2*time.Hour)
		s.obtain(2*time.Second, "an admit", edge, long)
		s.changeAnyway(func(n *topology.Topology) { n.MaxTTL, n.Lease = 10*time.Second, 10*time.Second })
		s.Machines[edge].PowerOff()
		s.refoundAll(edge)
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.Run(time.Second)
		s.endEveryFence(edge)
		s.within(5*time.Second, "the order is carried out", func() bool { return s.Books(core).Fenced == 0 && !s.Check.Edge(edge).EndingFences })
		s.expectOrdinary(edge, []string{long.ID})
		s.Isolate([]unit.NodeID{edge})
		s.Run(30 * time.Second)
		s.expectRefused(other, func() call.Request { return s.request("out", 8*unit.Gbps, 5*time.Second) })
	})
}

// The edge admits while cut off, and loses its disk. Later it merely loses power.
func TestEndingTheLatestFenceLeavesAnEarlierOne(t *testing.T) {
	for name, refound := range map[string]bool{"as they are": false, "after a refounding": true} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				edge := s.outsider()
				m, heal := s.Machines[edge], s.stock(edge, 40)
				lost := s.viewers(edge, 10)
				m.PowerOff()
				m.Disk.Wipe()
				s.Check.Excuse(edge)
				heal()
				s.Start(edge)
				s.viewers(edge, 1)
				for _, r := range s.ask(edge, call.Request{Op: call.List}).Page.Reservations {
					s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
				}
				s.Run(time.Second)
				m.PowerOff()
				if refound {
					s.refoundAll(edge)
				}
				s.Start(edge)
				s.within(5*time.Second, "it is ready", s.ready(edge))
				s.Run(time.Second)

				before := s.Check.Edge(edge)
				err := s.endLatestFence(edge, before.Saved.Incarnation)
				after := s.Check.Edge(edge)
				if (err != nil) != refound || len(after.Fences) != 1 || after.Fences[0] != before.Fences[0] || after.EndingFences {
					s.fatalf("the fences were %+v, and are %+v (%v)", before.Fences, after.Fences, err)
				}
				s.expectHeld(edge, lost)
			})
		})
	}
}

// One steward has turned its fence into quota, and the other has yet to.
func TestANewLimitCountsWhatIsBeingKept(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, other, id := s.outsider(), s.region("south")[0], s.Plan().Links[core].Steward
		kept := s.request("out", 5*unit.Gbps, time.Hour)
		s.obtain(2*time.Second, "an admit", edge, kept)
		s.Machines[edge].PowerOff()
		s.Start(edge)
		s.within(time.Second, "it is ready", s.ready(edge))
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			report, ok := m.(*wire.Report)
			return ok && from == edge && report.Group.Steward != id
		}
		s.endEveryFence(edge)
		s.within(time.Second, "the core's fence ends", func() bool { return s.Books(core).Fenced == 0 })
		s.changeAnyway(withTV(60 * plan.Percent))
		s.expectRefused(other, func() call.Request { return s.request("out", 2*unit.Gbps, time.Hour) })
		s.Net.Blocked = nil
		s.within(5*time.Second, "the order is carried out", func() bool { return !s.Check.Edge(edge).EndingFences })
		s.expectOrdinary(edge, []string{kept.ID})
	})
}

// A release that is not synced may yet be undone by a power loss.
func TestWhatIsKeptShrinksOnlyByReleasesThatAreSynced(t *testing.T) {
	for name, credited := range map[string]bool{"in the fence": false, "set aside": true} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				edge, id := s.outsider(), s.Plan().Links[core].Steward
				m, kept := s.Machines[edge], s.request("out", 5*unit.Gbps, time.Hour)
				s.obtain(2*time.Second, "an admit", edge, kept)
				m.PowerOff()
				s.Start(edge)
				s.within(time.Second, "it is ready", s.ready(edge))
				s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
					report, ok := m.(*wire.Report)
					return ok && from == edge && (report.Group.Steward != id || !credited)
				}
				s.endEveryFence(edge)
				s.Run(500 * time.Millisecond)
				m.Disk.SetHealth(world.Stalled)
				s.AskOn(m, call.Request{Op: call.Release, ID: kept.ID}, func(*call.Answer) {})
				s.Run(10 * time.Millisecond)
				s.Net.Blocked = nil
				for range 1500 {
					s.Run(time.Millisecond)
					if held, _ := s.held(edge); held < kept.Rate {
						s.fatalf("the ledger holds %d kbps for it", held)
					}
				}
			})
		})
	}
}

// An extension is lost with the disk, so the restored expiry is too soon. The word on a later fence does not make it right.
func TestAnOrderDoesNotSpeakForTheReservationsOfAFenceThatStays(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		m, old := s.Machines[edge], s.request("out", 25*unit.Mbps, time.Minute)
		s.obtain(2*time.Second, "an admit", edge, old)
		s.Run(time.Second)
		heal := s.Isolate([]unit.NodeID{edge})
		s.obtain(time.Second, "an extension", edge, call.Request{Op: call.Extend, ID: old.ID, TTL: time.Hour})
		s.wipe(edge)
		heal()
		s.Start(edge)
		s.ask(edge, call.Request{Op: call.Release, ID: s.viewers(edge, 1)[0]})
		m.PowerOff()
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.Run(time.Second)
		if err := s.endLatestFence(edge, s.Check.Edge(edge).Saved.Incarnation); err != nil {
			s.fatalf("%v", err)
		}
		s.Run(old.TTL)
		s.expectOutcome(edge, call.Request{Op: call.Get, ID: old.ID}, call.MaybeLost)
		s.expectHeld(edge, []string{old.ID})
	})
}

// The steward has turned the later fence into quota, and has yet to hear the order for the earlier one,
// which lapses before the kept reservation expires. The checker fails the story if that quota becomes slack.
func TestAFenceThatLapsesFirstDoesNotCoverWhatIsKept(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		reboot := func() {
			s.Run(time.Second)
			s.Machines[edge].PowerOff()
			s.Start(edge)
			s.within(5*time.Second, "it is ready", s.ready(edge))
			s.Run(time.Second)
		}
		s.obtain(2*time.Second, "a brief admit", edge, s.request("out", unit.Gbps, time.Second/2))
		s.Machines[edge].PowerOff()
		reboot()
		earlier, reach := s.Check.Edge(edge).Fences[0].Name, s.Plan().MaxTTL+s.Plan().Lease
		s.changeAnyway(func(n *topology.Topology) { n.MaxTTL = 2 * reach })
		kept := s.request("out", 25*unit.Mbps, reach+time.Minute)
		s.obtain(5*time.Second, "an admit that outlasts the fence", edge, kept)
		reboot()

		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
			report, ok := m.(*wire.Report)
			return ok && report.EndFences != nil && slices.Contains(report.EndFences.Fences, earlier)
		}
		accepted := func(err error) {
			if err != nil {
				s.fatalf("the order is refused: %v", err)
			}
		}
		fenced := s.Books(core).Fenced
		s.EndChosenFences(edge, operator.FenceChoice{KeepRestored: true}, accepted)
		if !s.Await(time.Second, tick/100, func() bool { return s.Books(core).Fenced < fenced }) {
			s.fatalf("the later fence does not end")
		}
		s.EndFences(edge, accepted)
		s.Run(time.Second)
		if shown := s.Check.Edge(edge); !shown.EndingFences || len(shown.Fences) != 1 {
			s.fatalf("the order should be waiting for the earlier fence alone: %+v", shown)
		}

		s.Net.Blocked = nil
		s.within(5*time.Second, "the order is carried out", func() bool { return s.Books(core).Fenced == 0 && !s.Check.Edge(edge).EndingFences })
		s.expectOrdinary(edge, []string{kept.ID})
	})
}

func TestALaterPowerLossDoesNotHideWhereTheRestoredLogEnds(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.viewers(e.id, 1)
		e.settle()
		lostFrom := e.Time()
		e.hideAdmits()
		e.viewers(e.id, 1)
		replacedBy := e.Time()
		e.losePower()
		shown := e.Status(e.id)
		if len(shown.Fences) != 2 || shown.RestoredTo == nil {
			e.fatalf("it shows %v", shown)
		}
		if reaches := unit.Time(shown.RestoredTo.AsTime().UnixNano()); reaches > lostFrom {
			e.failf(check.HiddenLoss, "the restored log is said to reach %v past the first admit that it may lack", reaches.Sub(lostFrom))
		}
		if later := e.Check.Edge(e.id).Fences[1]; later.RestoredTo.Sub(replacedBy) < -time.Second {
			e.fatalf("the power loss lost nothing, and its fence reads %+v", later)
		}
	})
}

func TestWhenAFencedEdgeWasLastHeardDoesNotFollowMaxTTL(t *testing.T) {
	inVillage(t, func(e *estranged) {
		began := e.Time().Add(-time.Minute)
		e.viewers(e.id, 1)
		e.losePower()
		heard := e.Check.Edge(e.id).Fences[0].LastHeard
		e.changeAnyway(func(net *topology.Topology) { net.MaxTTL *= 2 })
		e.settle()
		if v := e.Check.Edge(e.id); v.Plan != 2 || heard < began || heard > e.Time() || v.Fences[0].LastHeard != heard {
			e.fatalf("it was last heard at %v, and under plan %d its fence reads %+v", heard, v.Plan, v.Fences[0])
		}
	})
}

func TestADoubtThatAnOperatorEndedMakesNoLaterFenceAnEarlierOne(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.viewers(e.id, 3)
		e.losePower()
		e.endFences(operator.FenceChoice{KeepRestored: true})
		e.stop(e.id)
		e.refoundAll(e.id)
		e.restart()
		e.settle()
		if fences := e.Check.Edge(e.id).Fences; len(fences) != 1 || fences[0].Earlier {
			e.fatalf("nothing was lost before this start, and its fences are %+v", fences)
		}
		e.endFences(operator.FenceChoice{KeepRestored: true})
		e.expectOrdinary(e.id, ids)
	})
}

func TestOldWordOfAForfeitEndsNothingThatWasAdmittedSince(t *testing.T) {
	inVillage(t, func(e *estranged) {
		dropped := e.viewers(e.id, 3)
		e.forfeit()
		old, blocked, deaf := map[unit.NodeID][]wire.Message{}, e.Net.Blocked, false
		e.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			standing, ok := m.(*wire.Standing)
			if ok && to == e.id && standing.Forfeited && !deaf {
				old[from] = append(old[from], new(*standing))
			}
			return ok && to == e.id && deaf || blocked(from, to, m)
		}
		e.restart()
		later := e.viewers(e.id, 3)
		e.settle()
		if len(old) == 0 {
			e.fatalf("no steward has spoken of the forfeit")
		}

		deaf = true
		e.wipe(e.id)
		e.Start(e.id)
		e.Machines[e.id].Do(func() {
			for _, from := range e.Active() {
				for _, m := range old[from] {
					e.Node(e.id).Receive(from, m)
				}
			}
		})
		e.Run(2 * time.Second)
		deaf = false
		e.within(10*time.Second, "it is ready", e.ready(e.id))
		e.expectLive(e.id, later)
		e.expectEnded(dropped...)
	})
}

func TestRaisingMaxTTLDuringADoubtDoesNotProlongIt(t *testing.T) {
	scriptOn(t, withTrust(plan.TrustNever, network), 1, func(s *stage) {
		edge := s.bystander()
		s.Machines[edge].PowerOff()
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.Run(time.Second)
		net := placement.Topology(s.Plan())
		net.MaxTTL = eveningTTL
		next, _, err := placement.Change(s.Plan(), net, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(next)
		s.within(2*time.Second, "it has the plan, in doubt", func() bool {
			return s.Node(edge).Plan().Version == next.Version && s.inStage(edge, view.InDoubt)()
		})
		s.stop(edge)
		s.Start(edge)
		s.within(2*(maxTTL+lease), "the doubt ends", s.inStage(edge, view.Serving))
	})
}

func TestADoubtThatHasRunOutDoesNotReturnWithALongerMaxTTL(t *testing.T) {
	scriptOn(t, withTrust(plan.TrustNever, network), 1, func(s *stage) {
		edge := s.bystander()
		s.Machines[edge].PowerOff()
		s.Start(edge)
		s.within(5*time.Second, "it is in doubt", s.inStage(edge, view.InDoubt))
		s.Run(2 * (maxTTL + lease))
		s.change(func(net *topology.Topology) { net.MaxTTL = eveningTTL })
		s.stop(edge)
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		if a := s.get(edge, "unknown"); a.Outcome != call.NotFound {
			s.failf(check.NeedlessDoubt, "after a clean restart an unknown id reads as %+v", a)
		}
	})
}

// A process that goes on in the same boot is ready at once, and shows no fence until a steward has spoken.
func TestAnOrderEndsNoFenceThatWasNotShown(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		m := s.Machines[edge]
		s.viewers(edge, 10)
		s.Run(time.Second)
		m.PowerOff()
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.Run(time.Second)
		m.Kill()
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == edge && is[*wire.Statement](m) }
		s.Start(edge)
		s.Run(time.Second)
		shown := s.Status(edge)
		if !shown.Ready || len(shown.Fences) > 0 {
			s.fatalf("the edge shows %v", shown)
		}
		s.Net.Blocked = nil
		s.Run(5 * time.Second)

		choice := operator.FenceChoice{KeepRestored: true}
		var err error
		m.Do(func() { err = rig.GiveOrder(m, choice.Order(shown)) })
		if s.Run(time.Second); err == nil || len(s.Status(edge).Fences) != 1 {
			s.fatalf("the order gives %v, and leaves the fences %v", err, s.Status(edge).Fences)
		}
		s.EndChosenFences(edge, choice, func(again error) { err = again })
		if s.Run(time.Second); err != nil || len(s.Status(edge).Fences) > 0 {
			s.fatalf("a second order gives %v, and leaves the fences %v", err, s.Status(edge).Fences)
		}
	})
}

func TestAnEdgeThatStartsRetiredVouchesForNothing(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.outsider()
		m, ids := s.Machines[edge], s.viewers(edge, 3)
		m.PowerOff()
		draining, err := placement.Survey{}.Drain(s.Plan(), edge, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(draining)
		s.Run(5 * time.Second)
		s.Forfeit(edge, func() {})
		s.Run(time.Second)
		retired, err := placement.Retire(s.Plan(), edge)
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(retired)
		s.Run(time.Second)
		s.Start(edge)
		m.Do(func() { s.Node(edge).Receive(s.leaderOf(core), &wire.NewPlan{Plan: s.Sign(retired)}) })
		s.within(time.Second, "it learns that it is retired", func() bool { return s.Node(edge).Plan().Version == retired.Version })
		m.PowerOff()
		s.Start(edge)
		s.Run(time.Second)
		if a := s.get(edge, ids[0]); a.Outcome != call.Unavailable {
			s.fatalf("a dropped reservation reads %+v", a)
		}
	})
}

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

func TestEndingAFenceRevivesNoExpiredReservation(t *testing.T) {
	script(t, func(s *stage) {
		edge := s.bystander()
		brief := s.request("out", 5*unit.Mbps, time.Second)
		s.obtain(time.Second, "an admit", edge, brief)
		s.Run(200 * time.Millisecond)
		s.wipe(edge)
		s.Start(edge)
		s.Run(2 * time.Second) // it is restored, and expires
		s.endEveryFence(edge)
		s.expectOutcome(edge, brief, call.MaybeLost)
		s.within(time.Second, "the doubt ends", s.inStage(edge, view.Serving))
		s.expectOutcome(edge, brief, call.Ended)
	})
}

func TestAnOrderToEndAFenceLapsesWithTheStartThatWasShown(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		m := s.Machines[edge]
		m.PowerOff()
		s.Start(edge)
		ids := s.viewers(edge, 1)
		shown := s.Check.Edge(edge).Saved.Incarnation
		ids = slices.Concat(ids, s.viewers(edge, 10))
		m.PowerOff()
		s.Start(edge)
		s.within(time.Second, "it is ready", s.ready(edge))
		s.Run(time.Second)
		_ = s.endLatestFence(edge, shown)
		s.expectHeld(edge, ids)
	})
}

// endLatestFence gives the order that names no fence, for an incarnation that an operator was shown.
func (s *stage) endLatestFence(edge unit.NodeID, shown unit.IncarnationID) (err error) {
	s.Machines[edge].Do(func() { err = s.Node(edge).EndFences(shown, nil, disk.NeverAgain) })
	s.Run(2 * time.Second)
	return err
}

// The release was lost with the disk, and its bandwidth has gone to another edge.
func TestRestoredReservationsThatExceedTheFenceAreNotConfirmed(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, r := s.outsider(), s.request("out", most, time.Hour)
		s.obtain(2*time.Second, "an admit", edge, r)
		s.AwaitBackups(backupLimit)
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == edge && ships(m) }
		s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
		s.obtain(5*time.Second, "another edge's admit", s.bystander(), s.request("out", most, time.Hour))
		s.wipe(edge)
		s.Net.Blocked = nil
		s.Start(edge)
		s.within(time.Second, "it is ready", s.ready(edge))
		s.endEveryFence(edge)
		s.expectNoFence()
		s.Run(time.Second)
		for _, again := range []call.Request{r, {Op: call.Extend, ID: r.ID, TTL: r.TTL}, {Op: call.Modify, ID: r.ID, Rate: most - 1}} {
			s.expectOutcome(edge, again, call.Rejected)
		}
		s.expectOutcome(edge, call.Request{Op: call.Release, ID: r.ID}, call.OK)
		s.viewers(edge, 1)
	})
}

func TestARefoundingsFenceEndsOnceTheRestoredReservationsFitTheLink(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.viewers(e.id, 4)
		e.changeAnyway(func(net *topology.Topology) { net.Links[core].Capacity = 75 * unit.Mbps })
		e.settle()
		e.Machines[e.id].PowerOff()
		e.refoundAll(e.id)
		e.restart()
		e.settle()
		e.endEveryFence(e.id)
		e.settle()
		renewal := call.Request{Op: call.Extend, ID: ids[0], TTL: eveningTTL}
		e.expectOutcome(e.id, renewal, call.Rejected)
		e.release(ids[2:]...)
		e.obtain(5*time.Second, "a renewal", e.id, renewal)
		e.expectNoFence()
	})
}

func TestAnOrderThatNoStewardHasHeardOutlastsARestart(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.viewers(e.id, 3)
		for range 2 { // Each start leaves a fence, and the order is about the second.
			e.losePower()
			ids = append(ids, e.viewers(e.id, 1)...)
			e.settle()
		}
		e.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == e.id && is[*wire.Report](m) }
		e.EndChosenFences(e.id, operator.FenceChoice{KeepRestored: true}, func(error) {})
		if e.Run(time.Second); !e.Check.Edge(e.id).EndingFences {
			e.fatalf("no order stands")
		}
		e.stop(e.id)
		e.Net.Blocked = nil
		e.restart()
		e.within(5*time.Second, "only the earlier fence is left", func() bool {
			v := e.Check.Edge(e.id)
			return !v.EndingFences && len(v.Fences) == 1 && v.Fences[0].Earlier
		})
		e.expectOrdinary(e.id, ids)
	})
}

func TestACopyRevivesNothingOfAForfeitedEdge(t *testing.T) {
	inVillage(t, func(e *estranged) {
		r := e.request("out", unit.Mbps, time.Hour)
		named := e.session(e.id, r)
		e.settle()
		e.forfeit()
		for keeper := range 2 {
			e.loseDisk(keeper)
			e.withBoth()
			e.expectEnded(r.ID)
			for _, repeat := range []call.Request{r, named} {
				if a := e.ask(e.id, repeat); a.Outcome == call.OK {
					e.failf(check.Revived, "a repeat of a dropped id's Reserve is admitted")
				}
			}
		}
	})
}

// The order is in the log that the break takes, but its operator has said nothing of the tail that follows it.
func TestAnOrderThatNoStewardHasHeardEndsNoFenceOfALaterBreak(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.viewers(e.id, 3)
		e.losePower()
		spare := e.viewers(e.id, 3)
		e.settle()
		apart, unheard := e.Net.Blocked, true
		e.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return unheard && from == e.id && is[*wire.Report](m) || apart(from, to, m)
		}
		e.EndChosenFences(e.id, operator.FenceChoice{}, func(error) {})
		if e.Run(time.Second); !e.Check.Edge(e.id).EndingFences {
			e.fatalf("no order stands")
		}
		ordered := e.Check.Edge(e.id).Saved.Incarnation
		e.loseTail(func() {
			for _, id := range spare {
				e.release(id)
			}
			e.viewers(e.id, len(spare))
			unheard = false // The machine is lost in this instant.
		})
		e.Run(time.Minute)
		if fences := e.Check.Edge(e.id).Fences; len(fences) == 0 || fences[len(fences)-1].Name != ordered {
			e.failf(check.EarlyReclaim, "the fences are %+v", fences)
		}
		e.expectLive(e.id, ids)
	})
}
