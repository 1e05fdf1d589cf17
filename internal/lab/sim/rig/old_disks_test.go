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
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// In these stories a disk is old or has a twin, and a start that believed it would overbook a link or lose an admit.

func TestACloneFencesItsOriginal(t *testing.T) {
	for _, fault := range []string{"paused", "cut off"} {
		t.Run(fault, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				edge := s.bystander()
				heal := s.stock(edge, 40)
				original := s.Machines[edge]
				original.Unplugged = true
				if heal(); fault == "paused" {
					original.Pause()
				}
				s.Replace(edge).Disk.RollBack(original.Disk.Image())
				s.Start(edge)
				s.viewers(edge, 40)

				original.Resume()
				var ids []string
				for range 40 {
					r := s.request("out", 25*unit.Mbps, time.Hour)
					s.AskOn(original, r, func(a *call.Answer) {
						if a.Outcome == call.OK {
							ids = append(ids, r.ID)
						}
					})
				}
				if s.Run(time.Second); len(ids) != 40 {
					s.fatalf("the original admitted %d of 40 from its own quota", len(ids))
				}
				s.expectHeld(edge, ids)

				original.Unplugged = false
				s.within(2*time.Second, "the original stops", func() bool { return !original.Up() })
				s.viewers(edge, 1)
			})
		})
	}
}

func TestTwoStartsFromOneClosedDiskLeaveOneEdge(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.bystander()
		ids, original := s.viewers(edge, 20), s.Machines[edge]
		s.stop(edge)
		clone := s.Replace(edge)
		clone.Disk.RollBack(original.Disk.Image())
		if s.leaderOf(core) != s.leaderOf(north) { // Each reaches one steward.
			original.Shuns, clone.Shuns = []unit.NodeID{s.leaderOf(core)}, []unit.NodeID{s.leaderOf(north)}
		}
		s.StartOn(original)
		s.StartOn(clone)
		s.Run(time.Second)
		original.Shuns, clone.Shuns = nil, nil
		s.within(10*time.Second, "one of them stops", func() bool { return original.Up() != clone.Up() })
		cloneWon := clone.Up()
		original.PowerOff()
		if s.Start(edge); cloneWon {
			s.expectNoFence()
		} else {
			s.expectHeld(edge, ids)
		}
		s.expectLive(edge, ids)
	})
}

func TestOfTwoCheckInsThatSawTheSameAccountOnlyOneWins(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.bystander()
		s.stock(edge, 40)()
		original := s.Machines[edge]
		s.stop(edge)
		clone := s.Replace(edge)
		clone.Disk.RollBack(original.Disk.Image())
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == edge && ships(m) } // No backup learns of either run.
		original.SetTrap(&world.Trap{When: is[*wire.CheckIn], Then: original.Pause})
		s.StartOn(original)
		s.within(time.Second, "the first has its check-in in hand", func() bool { return !original.Running() })
		original.Unplugged = true
		s.StartOn(clone)
		s.within(time.Second, "the second checks in", s.ready(edge))
		ids := s.viewers(edge, 20)

		clone.Unplugged, original.Unplugged = true, false
		original.Resume()
		s.within(2*time.Second, "the first stops", func() bool { return !original.Up() })
		clone.Unplugged = false
		s.expectNoFence()
		s.expectOrdinary(edge, ids)
	})
}

func TestAStartThatNoStewardKnowsOfAcknowledgesNoRelease(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.bystander()
		ids, original := s.viewers(edge, 1), s.Machines[edge]
		s.stop(edge)
		closed := original.Disk.Image()
		original.Unplugged = true
		s.Start(edge)
		s.ask(edge, call.Request{Op: call.Release, ID: ids[0]})
		original.PowerOff()
		s.Replace(edge).Disk.RollBack(closed)
		s.Start(edge)
		s.expectNoFence()
		s.expectOrdinary(edge, ids)
	})
}

func TestARegionThatGoesBackTogetherCannotOutvoteTheRest(t *testing.T) {
	for _, to := range []string{"init's folders", "a snapshot"} {
		t.Run(to, func(t *testing.T) {
			evenings(t, everySetting, func(s *stage, end func(...unit.NodeID)) {
				region, images, ids := s.region("north"), map[unit.NodeID]*world.Image{}, map[unit.NodeID][]string{}
				for _, id := range region {
					if images[id] = world.New(world.Config{}).Add().Disk.Image(); to == "a snapshot" {
						images[id] = s.Machines[id].Disk.Image()
					}
				}
				for _, id := range region {
					ids[id] = s.viewers(id, 20)
				}
				s.Run(2 * time.Second)
				end(region...)
				for _, id := range region {
					s.Machines[id].Disk.RollBack(images[id])
					s.Check.Excuse(id)
				}
				s.startAll(region...)
				s.within(5*time.Second, "the region is ready", s.ready(region...))
				if books := s.Books(north); books.Fenced < s.Check.Live(north) || s.Check.Live(north) != 4*unit.Gbps {
					s.fatalf("%d kbps are live, but the region's link has %+v", s.Check.Live(north), books)
				}
				s.expectHeld(region[0], ids[region[0]])
			})
		})
	}
}

// No steward can remember anything here, so only the boot marks stand between the edges and their old quota.
func TestAFleetPutBackWithinOneBootAdmitsNothingTwice(t *testing.T) {
	evenings(t, []setting{virtualSameBoot, trustedSameBoot}, func(s *stage, end func(...unit.NodeID)) {
		var images []*world.Image
		for _, m := range s.Machines {
			images = append(images, m.Disk.Image())
		}
		big := onCore(s, most)
		big.TTL = time.Hour
		s.obtain(2*time.Second, "an admit", 0, big)
		end(s.Others()...)
		for _, m := range s.Machines {
			m.Disk.RollBack(images[m.ID])
			s.Check.Excuse(m.ID)
		}
		s.startAll(s.Others()...)
		for range 50 {
			if a := s.ask(1, onCore(s, most)); a.Outcome == call.OK {
				s.fatalf("the same bandwidth is admitted again")
			}
			s.Run(200 * time.Millisecond)
		}
	})
}

func TestAFleetThatIsDeclaredPutBackIsFencedUntilAnOperatorEndsTheDoubt(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		kept := s.viewers(0, 10)
		var images []*world.Image
		for _, m := range s.Machines {
			images = append(images, m.Disk.Image())
		}
		s.obtain(2*time.Second, "an admit", 0, s.request("out", most, time.Hour))
		for _, m := range s.Machines {
			m.PowerOff()
			m.Disk.RollBack(images[m.ID])
			m.Disk.PutBack = true
			s.Check.Excuse(m.ID)
		}
		s.startAll(s.Others()...)
		s.Run(2 * time.Second)
		for id := range unit.StewardID(len(s.Plan().Stewards)) {
			if _, _, led := s.Leader(id); led {
				s.failf(check.LedgersDiffer, "s%d goes on from books that were put back", id)
			}
		}
		s.refoundAll()
		s.within(5*time.Second, "every edge is ready", s.ready(s.Others()...))
		for _, wait := range []time.Duration{0, time.Minute} {
			s.Run(wait)
			s.expectRefused(1, func() call.Request { return onCore(s, most) })
		}
		for _, id := range s.Others() {
			s.endEveryFence(id)
		}
		s.expectNoFence()
		s.obtain(2*time.Second, "an admit", 1, onCore(s, most))
		s.within(10*time.Millisecond, "the edge has heard that its fence has ended", func() bool { return !s.Check.Edge(0).EndingFences })
		s.expectOrdinary(0, kept)
	})
}

// The drive drops its last syncs. Only on a trusted disk that is rebooted must some other node have heard of them.
func TestATailThatReadsAsZerosIsNoticed(t *testing.T) {
	for _, frames := range []int{1, 20} {
		t.Run(fmt.Sprint(frames, " unheard"), func(t *testing.T) {
			evenings(t, []setting{virtualSameBoot, virtualReboot, trustedSameBoot}, func(s *stage, end func(...unit.NodeID)) {
				edge := s.bystander()
				heal := s.stock(edge, 40)
				ids := s.viewers(edge, 40)
				end(edge)
				heal()
				s.startWithoutLastSyncs(edge, frames)
				s.expectHeld(edge, ids)
			})
		})
		t.Run(fmt.Sprint(frames, " heard"), func(t *testing.T) {
			evening(t, plan.TrustAlways, func(s *stage) {
				edge := s.bystander()
				ids := s.viewers(edge, 40)
				s.Run(100 * time.Millisecond)
				s.Machines[edge].PowerOff()
				s.startWithoutLastSyncs(edge, frames)
				s.expectHeld(edge, ids)
				s.expectLive(edge, ids)
			})
		})
	}
}

// A trusted disk that is put back and rebooted while nobody could hear the edge is a stated limit.
func TestASnapshotThatNobodyHeardPastIsNotBelieved(t *testing.T) {
	for _, fault := range []string{"cut off", "both backups down"} {
		t.Run(fault, func(t *testing.T) {
			evenings(t, []setting{virtualSameBoot, virtualReboot, trustedSameBoot}, func(s *stage, end func(...unit.NodeID)) {
				edge := s.bystander()
				m, backups := s.Machines[edge], s.Plan().Nodes[edge].Backups
				heal := s.stock(edge, 40)
				if fault == "both backups down" {
					s.Machines[backups[0]].Kill()
					s.Machines[backups[1]].Kill()
					heal()
					heal = func() { s.startAll(backups...) }
				}
				snapshot := m.Disk.Image()
				ids := s.viewers(edge, 40)
				end(edge)
				m.Disk.RollBack(snapshot)
				s.Check.Excuse(edge)
				s.Start(edge)
				s.Run(time.Second)
				heal()
				s.expectHeld(edge, ids)
			})
		})
	}
}

func TestTrustThatWasWithdrawnWhileTheEdgeWasOffIsNoProof(t *testing.T) {
	for name, c := range map[string]struct{ restarted, planHeld bool }{
		"the plan comes first":           {},
		"a steward comes first":          {planHeld: true},
		"after a start that was cut off": {restarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustAlways, func(s *stage) {
				edge := s.outsider()
				heal, m := s.stock(edge, 3), s.Machines[edge]
				s.Run(2 * time.Second)
				snapshot := m.Disk.Image()
				ids := s.viewers(edge, 2)
				m.PowerOff()
				net := placement.Topology(s.Plan())
				net.TrustDisk = plan.TrustNever
				for i := range net.Edges {
					net.Edges[i].TrustDisk = plan.TrustNever
				}
				next, _, err := placement.Change(s.Plan(), net, s.Time())
				if err != nil {
					s.fatalf("%v", err)
				}
				s.propose(next)
				s.Run(2 * time.Second)
				m.Disk.RollBack(snapshot)
				s.Check.Excuse(edge)
				if c.restarted {
					s.Start(edge)
					s.Run(time.Second)
					s.stop(edge)
				}
				heal()
				s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
					return c.planHeld && to == edge && is[*wire.NewPlan](m)
				}
				s.Start(edge)
				s.expectHeld(edge, ids)
			})
		})
	}
}

func TestEitherKindOfWitnessRefutesATrustedDisk(t *testing.T) {
	for name, lost := range map[string]func(wire.Message) bool{"a steward": ships, "a backup": is[*wire.Report]} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustAlways, func(s *stage) {
				edge := s.outsider()
				m, heal := s.Machines[edge], s.stock(edge, 40)
				s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == edge && lost(m) }
				heal()
				snapshot := m.Disk.Image()
				ids := s.viewers(edge, 40)
				s.Run(2 * time.Second)
				m.PowerOff()
				m.Disk.RollBack(snapshot)
				s.Check.Excuse(edge)
				s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == edge && m.Class() == wire.ClassBackup }
				s.Start(edge)
				s.Run(time.Second) // The backups are slower to answer than the stewards.
				s.Net.Blocked = nil
				s.expectHeld(edge, ids)
			})
		})
	}
}

// The original is left with the leader and one more member, and the clone with the other two.
func TestAClonedMemberCannotJoinTwoMajorities(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		leader, v, _ := s.Leader(s.Plan().Links[core].Steward)
		rest := slices.DeleteFunc(slices.Clone(v.Voters), func(id unit.NodeID) bool { return id == leader })
		member, near, far := rest[0], []unit.NodeID{leader, rest[1]}, rest[2:]
		original := s.Machines[member]
		original.Unplugged = true
		clone := s.Replace(member)
		clone.Disk.RollBack(original.Disk.Image())
		cut := s.Net.Blocked
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool { // No witness stops the original's edge.
			return to == member && (is[*wire.Standing](m) || m.Class() == wire.ClassBackup) || cut(from, to, m)
		}
		s.Start(member)
		s.Run(100 * time.Millisecond)

		original.Unplugged, original.Shuns, clone.Shuns = false, far, near
		s.Cut(near, far)
		s.Cut(far, near)
		s.demand("out", s.Others(v.Voters...)[:4]...)
		s.Run(5 * time.Second)
		if now, _, _ := s.Leader(v.Steward); slices.Contains(near, now) {
			s.fatalf("the clone's side has no leader")
		}
	})
}

func TestASlowClockDoesNotLetANewDiskFoundAStewardAgain(t *testing.T) {
	script(t, func(s *stage) {
		id := s.Plan().Links[north].Steward
		founder := s.Machines[s.bystander()]
		second := s.Machines[s.bystander(founder.ID)]
		next, err := placement.Refound(s.Plan(), id, s.Others(founder.ID, second.ID), s.Time().Add(50*time.Millisecond))
		if err != nil {
			s.fatalf("%v", err)
		}
		arbiter := s.leaderOf(core)
		s.OrderFounders(next)
		s.Machines[arbiter].Do(func() { _ = s.Node(arbiter).ProposePlan(s.Sign(next)) })
		s.within(100*time.Millisecond, "it founds the steward", func() bool {
			v, hosted := s.Node(founder.ID).Steward(id, false)
			return hosted && v.Generation > 0
		})

		second.PowerOff() // Nobody is left to invite it.
		founder.Clock.Skew = -150 * time.Millisecond
		s.wipe(founder.ID)
		s.Start(founder.ID)
		s.within(time.Second, "it has the plan again", func() bool { return s.Node(founder.ID).Plan().Rank() == next.Rank() })
		s.Run(time.Second)
		if v, hosted := s.Node(founder.ID).Steward(id, false); hosted {
			s.fatalf("it founded the steward a second time: %+v", v)
		}
	})
}

// Two runs begin from one closed log. Only its home hears of the first, so the second must answer nothing on any other node's word.
func TestNoOtherNodeStandsInForHomeAtAStart(t *testing.T) {
	for name, meanwhile := range map[string]func(s *stage, edge unit.NodeID){
		"its other steward and its backups": func(*stage, unit.NodeID) {},
		"a steward that is new to it": func(s *stage, edge unit.NodeID) {
			s.changeAnyway(func(net *topology.Topology) {
				net.Edges[edge].Paths = append(net.Edges[edge].Paths, topology.Path{Name: "remote", Links: []unit.LinkID{north}})
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, separateStewards, 2, func(s *stage) {
				edge, admitted, abandoned := s.outsider(), s.request("home", unit.Mbps, time.Hour), s.request("out", unit.Mbps, time.Hour)
				released := s.viewers(edge, 1)[0]
				s.stop(edge)
				closed := s.Machines[edge].Disk.Image()
				s.startApartFrom(edge, core, s.Plan().Nodes[edge].Backups...)
				s.obtain(5*time.Second, "an admit", edge, admitted)
				for _, id := range []string{released, abandoned.ID} {
					s.expectOutcome(edge, call.Request{Op: call.Release, ID: id}, call.OK)
				}
				s.Machines[edge].PowerOff()
				meanwhile(s, edge)

				s.Replace(edge).Disk.RollBack(closed)
				s.startApartFrom(edge, s.Plan().Nodes[edge].Paths[0].Links[0])
				s.expectSilent(10*time.Second, edge, released)
				for _, r := range []call.Request{{Op: call.Get, ID: admitted.ID}, {Op: call.Release, ID: released}, abandoned, {Op: call.ListEvents}} {
					s.expectUndecided(edge, r)
				}
				s.Net.Blocked = nil
				s.expectHeld(edge, []string{released})
				s.expectOutcome(edge, call.Request{Op: call.Get, ID: admitted.ID}, call.MaybeLost)
			})
		})
	}
}

func (s *stage) startWithoutLastSyncs(edge unit.NodeID, frames int) {
	if zeroed := s.Machines[edge].Disk.ZeroTail(rig.EdgeLog, frames); zeroed != frames {
		s.fatalf("%d frames of %d were zeroed", zeroed, frames)
	}
	s.Check.Excuse(edge)
	s.Start(edge)
}

// The start has gone on by then, so the witness's copy ranks below its log. The checker would object if the lost admit's quota were
// in the edge's hand, so the story loses only a Release.
func TestAWitnessThatIsLateForAStartStillForcesABreak(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.outsider()
		ids, late := s.viewers(edge, 3), s.Plan().Nodes[edge].Backups[0]
		s.awaitCaughtUp(edge)
		putBack := s.snapshot(edge)
		s.heardOnlyBy(edge, late)
		s.ask(edge, call.Request{Op: call.Release, ID: "unknown"})
		s.Run(time.Second)
		putBack()
		s.Net.Blocked = func(from, to unit.NodeID, _ wire.Message) bool { return from == late && to == edge }
		s.Start(edge)
		s.expectVerdict(edge, view.BoundDisk)
		s.Net.Blocked = nil
		s.Check.Excuse(edge)
		s.within(backupLimit, "it breaks", s.inStage(edge, view.InDoubt))
		s.expectHeld(edge, ids)
	})
}

func (s *stage) heardOnlyBy(edge, backup unit.NodeID) {
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return from == edge && (is[*wire.Report](m) || to != backup && ships(m))
	}
}

// One disk breaks and dies before home has checked it in, and another breaks and serves. The clock has them the wrong way round.
func TestRunsAreOrderedByHomeAndNotByTheirClocks(t *testing.T) {
	for name, goesBack := range map[string]bool{"the later disk starts again": false, "the earlier one does": true} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				edge := s.bystander()
				m, kept := s.Machines[edge], s.request("out", 5*unit.Mbps, maxTTL)
				s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == edge && is[*wire.CheckIn](m) }
				m.Clock.Skew = 150 * time.Millisecond
				s.wipe(edge)
				s.Start(edge)
				s.within(time.Second, "it has saved its start", s.inStage(edge, view.Judged))
				putBack := s.snapshot(edge)

				s.wipe(edge)
				m.Clock.Skew, s.Net.Blocked = -150*time.Millisecond, nil
				s.Start(edge)
				s.obtain(time.Second, "an admit", edge, kept)
				s.Run(100 * time.Millisecond)
				m.Crash(powerLoss)
				want := view.BoundDisk
				if m.Clock.Skew = 0; goesBack {
					putBack()
					want = view.Broke
				}
				s.Start(edge)
				s.obtain(time.Second, "a renewal", edge, call.Request{Op: call.Extend, ID: kept.ID, TTL: maxTTL})
				s.expectVerdict(edge, want)
				s.conclude()
			})
		})
	}
}

func TestAPutBackCountsAsSavedOnlyOnceTheDiskHasIt(t *testing.T) {
	scriptOn(t, withMachines(1, 2, 3), 3, func(s *stage) {
		for _, id := range []unit.NodeID{s.outsider(), s.leaderOf(core)} {
			m, heal := s.Machines[id], s.Isolate([]unit.NodeID{id})
			m.Disk.SetHealth(world.Stalled)
			s.Check.Excuse(id)
			var saved func() bool
			m.Do(func() {
				s.Node(id).DeclarePutBack()
				saved = s.Node(id).WatchSaves()
			})
			if s.Run(time.Second); saved() {
				s.fatalf("the stalled disk of n%d counts as having saved it", id)
			}
			m.Disk.SetHealth(world.Healthy)
			s.within(time.Second, "it is saved with no peer in reach", saved)
			heal()
		}
	})
}
