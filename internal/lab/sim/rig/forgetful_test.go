package rig_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// In these stories a steward's members go back to a snapshot together, and only other nodes can tell.

func forgetful(t *testing.T, machines int, story func(s *stage)) {
	scriptOn(t, func() *topology.Topology { return oneLinkWith(machines) }, 3, story)
}

// onEitherDisk plays a story with untrusted steward machines, and with machines that are trusted although their disks go back or are cloned.
func onEitherDisk(t *testing.T, machines int, story func(s *stage)) {
	t.Parallel()
	t.Run("trusted", func(t *testing.T) { forgetful(t, machines, story) })
	t.Run("untrusted", func(t *testing.T) { onUntrustedMachines(t, machines, story) })
}

func onUntrustedMachines(t *testing.T, machines int, story func(s *stage)) {
	scriptOn(t, func() *topology.Topology {
		net := oneLinkWith(machines)
		for i := range net.Stewards {
			net.Stewards[i].TrustDisk = plan.TrustNever
		}
		return net
	}, 3, story)
}

// expectNoRoom has the rival ask for the holder's bandwidth for some seconds.
func (s *stage) expectNoRoom() {
	s.t.Helper()
	r := s.request("out", most, time.Hour)
	for range 50 {
		if s.Run(100 * time.Millisecond); s.ask(rival, r).Outcome == call.OK {
			s.failf(check.Overbooked, "the link is granted twice")
		}
	}
}

// expectRefoundingMends demands that the steward has stopped, and that a refounding brings it back with the holder's reservation.
func (s *stage) expectRefoundingMends(booked call.Request) {
	s.t.Helper()
	if id, _, led := s.Leader(plan.Arbiter); led {
		s.failf(check.Overbooked, "n%d leads with books that have gone back", id)
	}
	next, err := placement.Refound(s.Plan(), plan.Arbiter, nil, s.Time())
	if err != nil {
		s.fatalf("%v", err)
	}
	s.propose(next)
	s.obtain(10*time.Second, "the rest of the link is granted", rival, s.request("out", (capacity-most)/2, time.Hour))
	s.expectOrdinary(holder, []string{booked.ID})
	s.expectNoRoom()
}

func TestStewardMachinesThatArePutBackTogetherGrantNothing(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprint(machines), func(t *testing.T) {
			forgetful(t, machines, func(s *stage) {
				putBack := s.snapshot(s.Plan().Hosts()...)
				booked := s.bookMost()
				putBack()
				s.startAll(s.Others()...)
				s.expectNoRoom()
				s.expectRefoundingMends(booked)
			})
		})
	}
}

func TestAnEdgeBearsWitnessAfterItsOwnRestart(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*world.Machine){"crash": (*world.Machine).Kill, "power loss": (*world.Machine).PowerOff} {
		t.Run(name, func(t *testing.T) {
			forgetful(t, 1, func(s *stage) {
				putBack := s.snapshot(s.Plan().Hosts()...)
				booked := s.bookMost()
				putBack()
				for _, m := range s.Machines {
					end(m)
				}
				s.startAll(s.Others()...)
				s.expectNoRoom()
				if id, _, led := s.Leader(plan.Arbiter); led {
					s.failf(check.Overbooked, "n%d leads without the grant behind %s", id, booked.ID)
				}
			})
		})
	}
}

// The grant is in no frame of the log, since nothing was admitted from it before the crash.
func TestTheBootMarkKeepsAPromiseThatWasNotSpentYet(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		putBack := s.snapshot(s.Plan().Hosts()...)
		s.ask(holder, s.request("out", most, time.Hour))
		s.within(time.Second, "the quota comes", func() bool { return s.Node(holder).Edge().Accounts[0].Links[0].Quota >= most })
		putBack()
		for _, m := range s.Machines {
			m.Kill()
		}
		s.startAll(s.Others()...)
		s.expectNoRoom()
	})
}

func TestOneMemberPutBackAndOneWipedGrantNothing(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		members := s.Plan().Hosts()
		putBack := s.snapshot(members[0])
		s.stop(members[2])
		booked := s.bookMost()
		putBack()
		s.Machines[members[1]].PowerOff()
		s.Machines[members[1]].Disk.Wipe()
		s.Check.Excuse(members[1])
		s.startAll(members...)
		s.expectNoRoom()
		s.expectRefoundingMends(booked)
	})
}

// The checker would object to a ledger that has really gone back as soon as it led. So here the edge's word is raised instead,
// and tagged with the secret, which a wiped member is sent.
func TestAnEdgeThatRemembersMoreThanTheLeaderStopsTheSteward(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		var books *ledger.Ledger
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
			if raft, ok := m.(*wire.Raft); ok && raft.Snapshot != nil && raft.Route.Steward == plan.Arbiter {
				books, _ = ledger.Restore(raft.Snapshot.State)
			}
			return false
		}
		s.wipe(s.Plan().Hosts()[2])
		s.Start(s.Plan().Hosts()[2])
		s.within(10*time.Second, "the member has joined again", func() bool { return books != nil && s.Weakness() == "" })
		booked := s.bookMost()
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			if report, ok := m.(*wire.Report); ok && from == holder && report.Promise > 0 {
				report.Promise++
				report.Proof = new(proof.Tagger).Tag(books.Secret, proof.Promised, nil, uint64(holder), uint64(report.Promise))
			}
			return false
		}
		s.ask(holder, s.request("out", capacity-most, time.Hour))
		s.Run(5 * time.Second)
		s.Net.Blocked = nil
		s.expectRefoundingMends(booked)
	})
}

func TestMembersThatAreDeclaredPutBackInTurnLeaveNoLedger(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		declare := func(id unit.NodeID) {
			s.Check.Excuse(id)
			s.Machines[id].Do(s.Node(id).DeclarePutBack)
			s.Run(5 * time.Second)
		}
		members, booked := s.Plan().Hosts(), s.bookMost()
		declare(members[0])
		if _, v, led := s.Leader(plan.Arbiter); !led || len(v.Voters) != len(members) {
			s.failf(check.Stuck, "the steward has not got over one declaration: %+v", v)
		}
		declare(members[1])
		if a := s.ask(rival, s.request("out", unit.Mbps, time.Hour)); a.Outcome == call.OK {
			s.failf(check.Overbooked, "an edge still spends what the void ledger granted")
		}
		s.expectRefoundingMends(booked)
	})
}

// The logs have not gone back here. They are newer than the boot mark.
func TestAnOutdatedBootMarkCostsNoReplica(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		machine := s.Plan().Hosts()[0]
		s.stop(machine)
		putBack := s.Machines[machine].SetMarkAside()
		s.Start(machine)
		s.bookMost()
		s.stop(machine)
		putBack()
		s.Start(machine)
		s.obtain(2*time.Second, "the rest of the link is granted", rival, s.request("out", (capacity-most)/2, time.Hour))
	})
}

// grantsTwiceBesideAnAddedEdge has a new edge book most of the link, and puts some of the others back.
// The snapshot is from before the booking, and knows of the new edge or does not.
func (s *stage) grantsTwiceBesideAnAddedEdge(known bool, old []unit.NodeID, meanwhile func()) (admitted bool) {
	putBack := s.snapshot(old...)
	s.edit(addEdge)
	added := s.Grow()[0].ID
	s.Start(added)
	s.within(10*time.Second, "the new edge serves", func() bool { return s.Disorder() == "" })
	if s.Run(2 * time.Second); known {
		putBack = s.snapshot(old...)
	}
	s.obtain(2*time.Second, "most of the link is booked", added, s.request("out", most, time.Hour))
	putBack()
	meanwhile()
	s.startAll(old...)
	r := s.request("out", most, time.Hour)
	return s.Await(10*time.Second, 10*time.Millisecond, func() bool {
		s.Ask(rival, r, func(a *call.Answer) { admitted = admitted || a.Outcome == call.OK })
		return admitted
	})
}

func TestMembersThatArePutBackAskAnAddedEdgeThatTheyKnowOf(t *testing.T) {
	onEitherDisk(t, 3, func(s *stage) {
		if s.grantsTwiceBesideAnAddedEdge(true, s.Active(), func() {}) {
			s.fatalf("the link is granted twice")
		}
	})
}

// The node that stays has been promised nothing since the snapshot, and so remembers only the later plan.
func TestMembersThatArePutBackLearnOfAnAddedEdgeFromANodeThatStays(t *testing.T) {
	t.Parallel()
	const stays = rival + 1
	for name, shares := range map[string]bool{"an edge of the steward": true, "another node": false} {
		t.Run(name, func(t *testing.T) {
			net := func() *topology.Topology {
				net := oneLinkWith(3)
				if !shares {
					net.Edges[stays].Paths = nil
				}
				return net
			}
			scriptOn(t, net, 3, func(s *stage) {
				slowPlan := func() {
					s.delay(300*time.Millisecond, func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.NewPlan](m) })
				}
				if s.grantsTwiceBesideAnAddedEdge(false, s.Others(stays), slowPlan) {
					s.fatalf("the link is granted twice")
				}
			})
		})
	}
}

// No node that the members know of has heard of the added edge, and it has yet to speak. The checker ends the story when they commit a second history.
func TestKnownIssueMembersThatArePutBackToBeforeTheirOnlyWitnessWasAddedRewriteTheLedger(t *testing.T) {
	knownIssue(t, oneLinkWith(3), func(s *stage) bool {
		return s.grantsTwiceBesideAnAddedEdge(false, s.Active(), func() { s.Run(10 * tick) })
	})
}

// The edges that know better answer questions, but their reports are late.
func TestMembersWhoseOldPlanGaveThemNoEdgeAskOtherNodes(t *testing.T) {
	unused := func() *topology.Topology {
		net := oneLinkWith(3)
		for i := range net.Edges {
			net.Edges[i].Paths = nil
		}
		return net
	}
	scriptOn(t, unused, 3, func(s *stage) {
		members := s.Plan().Hosts()
		putBack := s.snapshot(members...)
		s.stop(rival)
		s.changeAnyway(func(net *topology.Topology) { net.Edges = oneLinkWith(3).Edges })
		s.bookMost()
		putBack()
		planAt := s.Now() + 500*time.Millisecond
		s.delay(5*time.Second, func(from, _ unit.NodeID, m wire.Message) bool {
			return is[*wire.NewPlan](m) && s.Now() < planAt || from != rival && is[*wire.Report](m)
		})
		s.startAll(append(members, rival)...)
		if s.admitsMost(rival) {
			s.fatalf("the link is granted twice")
		}
	})
}

// delay loses the messages of some kind for a while.
func (s *stage) delay(d time.Duration, which func(from, to unit.NodeID, m wire.Message) bool) {
	until := s.Now() + d
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool { return s.Now() < until && which(from, to, m) }
}

// lag keeps a member from the others for a while.
func (s *stage) lag(member unit.NodeID) {
	s.delay(time.Hour, func(from, to unit.NodeID, m wire.Message) bool {
		return (from == member || to == member) && m.Class() == wire.ClassRaft
	})
	s.Run(2 * time.Second)
}

// grantsTwiceBesideLateCopies puts the holder back with the members, but for one that lags if there are several.
// Only the holder's backups then remember its grant, and their copies are made late.
func (s *stage) grantsTwiceBesideLateCopies(makeLate func(*stage)) bool {
	back := append(s.Plan().Hosts(), holder)
	if keeper := s.Plan().Nodes[holder].Backups[1]; len(s.Plan().Hosts()) > 1 {
		back = slices.DeleteFunc(back, func(id unit.NodeID) bool { return id == keeper || !s.Machines[id].Up() })
		s.lag(keeper)
	}
	putBack := s.snapshot(back...)
	s.bookMost()
	s.padLog(holder)
	s.Run(200 * time.Millisecond)
	putBack()
	makeLate(s)
	s.startAll(back...)
	return s.admitsMost(rival)
}

// padLog adds some 80 kB to an edge's log.
func (s *stage) padLog(edge unit.NodeID) {
	for range 500 {
		r := s.request("out", 1, time.Hour)
		r.ID += strings.Repeat("-", 100)
		s.obtain(time.Second, "a small admit", edge, r)
	}
}

func darkBackups(d time.Duration) func(*stage) {
	return func(s *stage) {
		s.delay(d, func(_, to unit.NodeID, m wire.Message) bool { return to == holder && m.Class() == wire.ClassBackup })
	}
}

func slowLine(bytesPerSecond int) func(*stage) {
	return func(s *stage) { s.Net.Blocked, s.Machines[holder].In.BytesPerSecond = nil, bytesPerSecond }
}

func expectBackupsBearWitness(t *testing.T, makeLate func(*stage)) {
	t.Parallel()
	for name, machines := range map[string]int{"one member": 1, "a member lags": 3} {
		t.Run(name, func(t *testing.T) {
			onEitherDisk(t, machines, func(s *stage) {
				if s.grantsTwiceBesideLateCopies(makeLate) {
					s.failf(check.Overbooked, "the link is granted twice")
				}
			})
		})
	}
}

func TestTheBackupsOfAnEdgeThatIsPutBackBearWitnessForIt(t *testing.T) {
	expectBackupsBearWitness(t, darkBackups(3*time.Second))
}

func TestBackupsStillBearWitnessAfterACrash(t *testing.T) {
	onEitherDisk(t, 1, func(s *stage) {
		crashed := func(s *stage) {
			for _, keeper := range s.Plan().Nodes[holder].Backups {
				s.Machines[keeper].Kill()
				s.Start(keeper)
			}
			darkBackups(3 * time.Second)(s)
		}
		if s.grantsTwiceBesideLateCopies(crashed) {
			s.failf(check.Overbooked, "the link is granted twice")
		}
	})
}

func TestBackupsBearWitnessHoweverSlowlyTheirEdgeReadsItsCopy(t *testing.T) {
	expectBackupsBearWitness(t, slowLine(12_000))
}

func TestOneBackupBearsWitnessAlthoughTheOtherIsASilentMember(t *testing.T) {
	onEitherDisk(t, 5, func(s *stage) {
		s.cutPower(s.Plan().Nodes[holder].Backups[:1])
		if s.grantsTwiceBesideLateCopies(darkBackups(500 * time.Millisecond)) {
			s.failf(check.Overbooked, "the link is granted twice")
		}
	})
}

func TestAStewardThatWasFoundOutStaysSoAfterARestartWithoutItsWitness(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{1, 3, 5} {
		for name, end := range map[string]func(*world.Machine){"crash": (*world.Machine).Kill, "power loss": (*world.Machine).PowerOff} {
			t.Run(fmt.Sprint(machines, " machines, ", name), func(t *testing.T) {
				forgetful(t, machines, func(s *stage) {
					members := s.Plan().Hosts()
					putBack := s.snapshot(members...)
					booked := s.bookMost()
					putBack()
					s.startAll(members...)
					s.expectNoRoom()

					s.Net.Blocked = func(from, to unit.NodeID, _ wire.Message) bool { return from == holder || to == holder }
					for _, id := range members {
						end(s.Machines[id])
					}
					s.startAll(members...)
					s.Run(5 * time.Second)
					s.expectNoRoom()
					for _, id := range members {
						if v, _ := s.Node(id).Steward(plan.Arbiter, false); v.Needs <= v.Holds {
							s.failf(check.Stuck, "n%d no longer says that it lacks an entry: it needs %d and holds %d", id, v.Needs, v.Holds)
						}
					}
					s.Net.Blocked = nil
					s.expectRefoundingMends(booked)
				})
			})
		}
	}
}

// Every node can be reached, but the only one that is not put back was down while the link was booked.
// All disks are then just as if the rest had lost power when it stopped.
func TestKnownIssueAMemberThatLagsVouchesForThoseThatArePutBack(t *testing.T) {
	knownIssue(t, oneLinkWith(3), func(s *stage) bool {
		lagging := s.Plan().Hosts()[0]
		rest := s.Others(lagging)
		putBack := s.snapshot(rest...)
		s.stop(lagging)
		s.bookMost()
		putBack()
		s.Run(10 * tick) // No shipment is still on its way.
		s.startAll(append(rest, lagging)...)
		return s.admitsMost(rival)
	})
}

// survivesDeclarations stops each member of the Arbiter in turn, declares its folder put back, and starts it after a time.
// It reports whether the ledger lives on. The disks are sound, since the checker would object to an old ledger as soon as it led.
func (s *stage) survivesDeclarations(away time.Duration) bool {
	_, before, _ := s.Leader(plan.Arbiter)
	for _, id := range before.Voters {
		s.stop(id)
		s.Machines[id].Disk.PutBack = true
		s.Check.Excuse(id)
		s.Run(away)
		s.Start(id)
		s.Run(3 * time.Second)
	}
	_, _, led := s.Leader(plan.Arbiter)
	return led
}

// The edges still wait for their homes, so the declarations stand.
func TestARestartDoesNotRepeatAPutBackUnlessThatIsDeclaredAgain(t *testing.T) {
	keptEitherWay(t, network, func(s *stage, again bool) {
		declare := func() {
			s.snapshot(s.Others()...)()
			for _, m := range s.Machines {
				m.Disk.PutBack = true
				s.Check.Excuse(m.ID)
			}
		}
		declare()
		s.startAll(s.Others()...)
		s.Run(2 * time.Second)
		s.refound(plan.Arbiter)
		for _, m := range s.Machines {
			m.Kill()
		}
		if again {
			declare()
		}
		s.startAll(s.Others()...)
		if led := s.Await(10*time.Second, tick, func() bool { _, _, led := s.Leader(plan.Arbiter); return led }); led == again {
			s.fatalf("the refounded steward has a leader: %t", led)
		}
	})
}

func TestFoldersThatAreDeclaredPutBackInTurnLeaveNoLedger(t *testing.T) {
	scriptOn(t, eveningNetwork(plan.TrustNever), 3, func(s *stage) {
		if s.survivesDeclarations(0) {
			s.failf(check.Overbooked, "the steward leads, although all of its members were declared put back")
		}
	})
}

func TestDeclarationsCountAlthoughTheirMembersHaveBeenReplaced(t *testing.T) {
	scriptOn(t, eveningNetwork(plan.TrustNever), 3, func(s *stage) {
		if s.survivesDeclarations(13 * time.Second) {
			s.failf(check.Overbooked, "the steward leads, although all of its members were declared put back")
		}
	})
}

// replaceMembers has so many members of the Arbiter replaced for their silence, and leaves them stopped.
func (s *stage) replaceMembers(count int) []unit.NodeID {
	_, before, _ := s.Leader(plan.Arbiter)
	for _, id := range before.Voters[:count] {
		s.stop(id)
		s.within(20*time.Second, "it is replaced", func() bool {
			_, v, led := s.Leader(plan.Arbiter)
			return led && !slices.Contains(v.Voters, id)
		})
	}
	return before.Voters[:count]
}

func TestOnlyAMajorityOfFormerMembersVoidsALedger(t *testing.T) {
	scriptOn(t, eveningNetwork(plan.TrustNever), 3, func(s *stage) {
		former := s.replaceMembers(3)
		for i, id := range former {
			s.Machines[id].Disk.PutBack = true
			s.Check.Excuse(id)
			s.Start(id)
			s.Run(5 * time.Second)
			if _, _, led := s.Leader(plan.Arbiter); led != (i < 2) {
				s.failf(check.Overbooked, "after %d of five were declared, it is %v that the steward leads", i+1, led)
			}
		}
	})
}

func TestDeclarationsOfMembersThatLeftLongAgoVoidNothing(t *testing.T) {
	script(t, func(s *stage) {
		former := s.replaceMembers(3)
		s.Run(maxTTL + lease + time.Second)
		for _, id := range former {
			s.Machines[id].Disk.PutBack = true
			s.Check.Excuse(id)
			s.Start(id)
		}
		s.Run(5 * time.Second)
		if _, _, led := s.Leader(plan.Arbiter); !led {
			s.failf(check.Stuck, "the steward has stopped")
		}
	})
}
