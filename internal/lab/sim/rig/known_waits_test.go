package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
	"headroom/internal/serve/operator"
)

// In these stories a fault has requests refused although there is room for them. All are expected to fail.

// After a reboot, the edge cannot tell its disk from a clone of one that still runs.
func TestKnownIssueACloseThatNoDiskHasIsLostAtAReboot(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustNever), 1, func(s *stage) {
		s.viewers(0, 1)
		m := s.Machines[0]
		m.Disk.SetHealth(world.Full)
		m.Stop(nil)
		s.Run(11 * time.Second)
		m.PowerOff()
		m.Disk.SetHealth(world.Healthy)
		s.Start(0)
		s.within(5*time.Second, "it is ready", s.ready(0))
		s.knownIssue(s.Check.Edge(0).Verdict == view.Broke, "the start after a clean stop is a break")
	})
}

func TestKnownIssueSessionsLapseAtHalfOfTheirClassLimit(t *testing.T) {
	limited := func() *topology.Topology {
		net := withUplinks()
		net.Classes = []plan.Class{{Name: "call", UpTo: plan.Whole}, {Name: "tv", UpTo: 80 * plan.Percent}}
		return net
	}
	scriptOn(t, limited, 1, func(s *stage) {
		open := s.openSessions(44)
		open.losePower()
		open.expectLapses()
	})
}

func TestKnownIssueSessionsLapseAfterASecondPowerLossOnAFullerLink(t *testing.T) {
	scriptOn(t, withUplinks, 1, func(s *stage) {
		open := s.openSessions(40)
		open.losePower()
		open.renewAll()
		open.losePower()
		open.expectLapses()
	})
}

// An edge that is cut off keeps what is released, to admit from, and all of that is fenced. See journal/bugs/a-cut-before-a-power-loss.md.
func TestKnownIssueSessionsLapseOnALinkThatDrainedWhileItsEdgeWasCutOff(t *testing.T) {
	scriptOn(t, withUplinks, 1, func(s *stage) {
		open := s.openSessions(90)
		heal := s.Isolate([]unit.NodeID{open.edge})
		open.drainTo(30)
		s.Machines[open.edge].PowerOff()
		heal()
		open.restore()
		open.expectLapses()
	})
}

func TestKnownIssueOneLostDiskStopsAStewardOfTwo(t *testing.T) {
	knownBreach(t, firstEdges(2, plan.TrustAlways), refused, func(s *stage, lost bool) {
		if s.Machines[rival].PowerOff(); lost {
			s.Machines[rival].Disk.Wipe()
			s.Check.Excuse(rival)
		}
		s.Start(rival)
		s.Run(2 * time.Minute)
		s.promise(s.admitsMost(holder), refused, "the other edge gets no quota of an empty link")
	})
}

func TestKnownIssueADeadEdgesSlackIsRefusedToOthers(t *testing.T) {
	knownBreach(t, withOneMachine, refused, func(s *stage, dies bool) {
		booked := s.bookMost()
		heal := s.Isolate([]unit.NodeID{holder})
		if s.obtain(time.Second, "a release", holder, call.Request{Op: call.Release, ID: booked.ID}); dies {
			s.Machines[holder].PowerOff()
		}
		heal()
		s.Run(time.Minute)
		s.promise(s.admitsMost(rival), refused, "an empty link rejects a minute later")
	})
}

func TestKnownIssueAStewardsBlackoutIsAddedToTheWaitForADeadEdgesQuota(t *testing.T) {
	knownBreach(t, network, refused, func(s *stage, blackout bool) {
		dead := s.bystander()
		s.obtain(time.Second, "an admit", dead, onCore(s, most))
		s.Machines[dead].PowerOff()
		s.Run(time.Second)
		_, horizon := s.held(dead)
		if blackout {
			for _, id := range s.Others(dead) {
				s.Machines[id].PowerOff()
			}
		}
		s.Run(lease)
		s.startAll(s.Others(dead)...)
		s.Run(horizon.Sub(s.Time()) + lease/2)
		quota, _ := s.held(dead)
		s.promise(quota == 0, refused, "the quota is still held 4 s past its horizon")
	})
}

// Neither folder has heard of the other's move, so their originals could be running together.
func TestKnownIssueTwoOfThreeThatAreMovedAtOnceNeedAttest(t *testing.T) {
	knownIssue(t, firstEdges(3, plan.TrustNever)(), func(s *stage) bool {
		s.stop(0)
		s.stop(1)
		s.Move(0)
		s.Move(1)
		s.startAll(0, 1)
		return !s.Await(10*time.Second, tick, func() bool { return s.Disorder() == "" })
	})
}

// It could not know of the cut, and its stewards have taken its slack back.
func TestKnownIssueAnEdgeThatIsCutOffAfterACleanStopAdmitsNothing(t *testing.T) {
	knownIssue(t, eveningNetwork(plan.TrustAlways)(), func(s *stage) bool {
		edge := s.outsider()
		s.stock(edge, 10)()
		s.stop(edge)
		s.Isolate([]unit.NodeID{edge})
		s.Start(edge)
		s.Run(3 * time.Second)
		return s.ask(edge, s.request("out", unit.Mbps, time.Minute)).Outcome != call.OK
	})
}

func rebootWithoutHome(s *stage, rebooted bool) {
	edge := s.outsider()
	home, _ := s.Plan().Home(edge)
	s.viewers(edge, 1)
	if s.Isolate(s.members(home)); rebooted {
		s.Machines[edge].PowerOff()
		s.Start(edge)
	}
	s.promise(s.admitsSoon(edge, s.request("out", unit.Mbps, time.Hour)), refused, "it admits nothing, even on a link whose steward it reaches")
}

func TestARebootedEdgeOnATrustedDiskDoesWithoutItsHome(t *testing.T) {
	keptEitherWay(t, withTrust(plan.TrustAlways, separateStewards), rebootWithoutHome)
}

// Its disk may be a snapshot.
func TestKnownIssueARebootedEdgeWaitsForItsHome(t *testing.T) {
	knownBreach(t, withTrust(plan.TrustNever, separateStewards), refused, rebootWithoutHome)
}

// The dark one may have more than the other.
func TestKnownIssueABreakWaitsForABackupThatWentDarkWithIt(t *testing.T) {
	knownBreach(t, eveningNetwork(plan.TrustNever), refused, func(s *stage, together bool) {
		edge := s.outsider()
		s.viewers(edge, 1)
		if s.Machines[s.Plan().Nodes[edge].Backups[0]].PowerOff(); !together {
			s.Run(time.Minute)
		}
		s.Machines[edge].PowerOff()
		s.Start(edge)
		s.Run(time.Minute)
		s.promise(s.admitsSoon(edge, s.request("out", unit.Mbps, time.Hour)), refused, "it answers nothing, although its disk and one backup have the whole log")
	})
}

func TestKnownIssueAHungBackupThatHoldsMoreHoldsUpAStart(t *testing.T) {
	knownBreach(t, village, refused, func(s *stage, holdsMore bool) {
		e := s.estrange()
		if e.away = e.keepers[1:]; holdsMore {
			e.away = e.keepers[:1]
		}
		e.viewers(e.id, 1)
		e.settle()
		e.startBesideHungBackup()
		e.Run(50 * time.Second)
		e.promise(e.ready(e.id)(), refused, "it answers nothing while the read lasts")
	})
}

func TestKnownIssueSessionsLapseAfterABreakOnALinkOverHalfFull(t *testing.T) {
	scriptOn(t, withUplinks, 1, func(s *stage) {
		open := s.openSessions(55)
		open.losePower()
		open.expectLapses()
		s.endEveryFence(open.edge)
		open.renewAll()
	})
}

// The edge does not know that the session exists until it asks.
func TestKnownIssueNewcomersTakeTheRoomOfASessionOfTheTail(t *testing.T) {
	knownBreach(t, village, refused, func(s *stage, newcomers bool) {
		e := s.estrange()
		lost := e.request("out", unit.Gbps, time.Hour)
		e.loseTail(func() { lost = e.session(e.id, lost) })
		for room := newcomers; room; {
			room = e.admitsSoon(e.id, e.request("out", unit.Gbps, time.Hour))
		}
		e.promise(e.admitsSoon(e.id, lost), refused, "the session is rejected, although the fence holds its bandwidth")
	})
}

// The new home cannot say that no other run has followed the log.
func TestKnownIssueAnEdgeThatWasStoppedWhileItsHomeWasRefoundedBreaks(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.viewers(e.id, 3)
		e.stop(e.id)
		e.refoundAll(e.id)
		e.restart()
		e.expectLive(e.id, ids)
		e.knownIssue(!e.admitsSoon(e.id, call.Request{Op: call.Extend, ID: ids[0], TTL: eveningTTL}), "it renews nothing")
		e.endFences(operator.FenceChoice{})
		e.expectOrdinary(e.id, ids)
	})
}

// Its disk may have gone back, and only the dark nodes might know that.
func TestKnownIssueAnUntrustedMemberThatLostPowerWaitsForDarkNodes(t *testing.T) {
	for name, machines := range map[string]int{"one of three waits for a member": 3, "the only one waits for an edge": 1} {
		t.Run(name, func(t *testing.T) {
			net := withTrust(plan.TrustNever, func() *topology.Topology { return oneLinkWith(machines) })
			knownBreach(t, net, refused, func(s *stage, oneIsDark bool) {
				nodes := append(s.Plan().Hosts(), rival)
				if oneIsDark {
					s.Machines[nodes[1]].PowerOff()
				}
				s.Machines[nodes[0]].PowerOff()
				s.Start(nodes[0])
				s.Run(time.Minute)
				s.promise(s.admitsMost(holder), refused, "a majority with whole disks grants nothing")
			})
		})
	}
}

// It may be a clone, whose original has served the dark node.
func TestKnownIssueAnOnlyMemberWaitsForADarkNodeOnATrustedDisk(t *testing.T) {
	net := withTrust(plan.TrustAlways, func() *topology.Topology { return oneLinkWith(1) })
	knownBreach(t, net, refused, func(s *stage, dark bool) {
		machine := s.Plan().Hosts()[0]
		s.cutPower([]unit.NodeID{rival, machine})
		if s.Start(machine); !dark {
			s.Start(rival)
		}
		s.Run(time.Minute)
		s.promise(s.admitsMost(holder), refused, "a member with a trusted disk grants nothing")
	})
}
