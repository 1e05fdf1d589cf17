package rig_test

import (
	"slices"
	"testing"
	"time"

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

// Each of these stories overbooked a link or lost an admit, when a start believed its disk and its
// clock unless someone contradicted them.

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
		if s.leaderOf(core) != s.leaderOf(north) { // Each wins one steward.
			original.Shuns, clone.Shuns = []unit.NodeID{s.leaderOf(core)}, []unit.NodeID{s.leaderOf(north)}
		}
		s.StartOn(original)
		s.StartOn(clone)
		s.Run(time.Second)
		original.Shuns, clone.Shuns = nil, nil
		s.within(10*time.Second, "one of them stops", func() bool { return original.Up() != clone.Up() })
		original.PowerOff()
		s.Start(edge)
		s.expectHeld(edge, ids)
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
		original.SetTrap(&world.Trap{When: func(m wire.Message) bool { _, ok := m.(*wire.CheckIn); return ok }, Then: original.Pause})
		s.StartOn(original)
		s.within(time.Second, "the first has its check-in in hand", func() bool { return !original.Running() })
		original.Unplugged = true
		s.StartOn(clone)
		s.within(time.Second, "the second checks in", s.ready(edge))
		s.viewers(edge, 20)

		clone.Unplugged, original.Unplugged = true, false
		original.Resume()
		s.within(2*time.Second, "the first is in doubt", func() bool { return s.Check.View(original).Stage == view.InDoubt })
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

func TestAStartThatNoStewardKnowsOfShowsNoEvent(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.bystander()
		original := s.Machines[edge]
		s.obtain(2*time.Second, "an admit", edge, s.request("out", unit.Mbps, time.Second))
		s.stop(edge)
		closed := original.Disk.Image()
		s.Run(2 * time.Second)
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			return from == edge && (is[*wire.CheckIn](m) || ships(m))
		}
		s.Start(edge)
		s.within(time.Second, "it is vouched for", s.inStage(edge, view.Judged))
		s.Run(100 * time.Millisecond)
		s.ask(edge, call.Request{Op: call.ListEvents}) // The expiry would have another time at the next start.
		original.PowerOff()
		s.Net.Blocked = nil
		s.Replace(edge).Disk.RollBack(closed)
		s.Start(edge)
		s.expectNoFence()
		s.Run(100 * time.Millisecond)
		if a := s.ask(edge, call.Request{Op: call.ListEvents}); a.Outcome != call.OK || len(a.Page.Events) != 2 {
			s.fatalf("it answers %+v", a)
		}
	})
}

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
		s.refoundAll()
		s.within(5*time.Second, "every edge is ready", s.ready(s.Others()...))
		expectFenced := func(request func() call.Request) {
			for range 20 {
				if a := s.ask(1, request()); a.Outcome == call.OK {
					s.fatalf("the same bandwidth is admitted again")
				}
				s.Run(100 * time.Millisecond)
			}
		}
		expectFenced(func() call.Request { return s.regaining(onCore(s, most)) })
		expectFenced(func() call.Request { return onCore(s, most) })
		for _, id := range s.Others() {
			s.keepRestored(id)
		}
		s.expectNoFence()
		s.obtain(2*time.Second, "an admit", 1, onCore(s, most))
		s.within(10*time.Millisecond, "the edge has heard that its fence has ended", func() bool { return !s.Check.Edge(0).EndingFences })
		s.expectOrdinary(0, kept)
	})
}

func TestATailThatReadsAsZerosIsNoticed(t *testing.T) {
	evenings(t, everySetting, func(s *stage, end func(...unit.NodeID)) {
		edge := s.bystander()
		heal := s.stock(edge, 40)
		ids := s.viewers(edge, 40)
		end(edge)
		if zeroed := s.Machines[edge].Disk.ZeroTail(rig.EdgeLog, 20); zeroed == 0 {
			s.fatalf("nothing was zeroed")
		}
		s.Check.Excuse(edge)
		heal()
		s.Start(edge)
		s.expectHeld(edge, ids)
	})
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
						s.ask(edge, call.Request{Op: call.Get, ID: r.ID}) // The checker fails it if it reads as ended.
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

func TestARenamedLinkKeepsItsBooks(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge, r := s.bystander(), s.request("out", most, time.Hour)
		r.Path, r.Links = "", []string{"core"} // By its path, it would follow to whichever link had the new name.
		s.obtain(2*time.Second, "an admit", edge, r)
		s.changeAnyway(func(net *topology.Topology) { net.Links[core].ID, net.Links[core].Was = "CKT-42", "core" })
		for range 20 {
			if a := s.ask(s.region("west")[0], s.request("out", most, time.Hour)); a.Outcome != call.Rejected {
				s.failf(check.Overbooked, "another edge is answered %+v", a)
			}
			s.Run(50 * time.Millisecond)
		}
		if a := s.ask(edge, r); !slices.Contains(a.Reservation.Links, "CKT-42") {
			s.fatalf("the reservation reads as %+v", a)
		}
	})
}
