package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// These stories clone, put back and power off the members of stewards, mostly in clusters too small to outvote them.

// regional is the steward of a cluster with one region. Its Arbiter has no links.
const regional unit.StewardID = 1

// oneRegion is the first few edges of the evening's network, with the core as their only link.
func oneRegion(edges int) func() *topology.Topology {
	return func() *topology.Topology {
		net := eveningNetwork(plan.TrustNever)()
		net.Links, net.Edges = net.Links[:1], net.Edges[:edges]
		for i := range net.Edges {
			net.Edges[i].Paths = []topology.Path{{Name: "out", Links: []unit.LinkID{core}}}
		}
		return net
	}
}

// withholdEntries keeps the Raft entries from some members, which still hear heartbeats.
func (s *stage) withholdEntries(from ...unit.NodeID) {
	s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
		raft, ok := m.(*wire.Raft)
		return ok && raft.Route.Steward == regional && len(raft.Entries) > 0 && slices.Contains(from, to)
	}
}

// cloneBehindACut starts a copy of a machine's disk on another, while the original goes on alone.
func (s *stage) cloneBehindACut(id unit.NodeID) (original *world.Machine) {
	original = s.Machines[id]
	original.Unplugged = true
	s.Replace(id).Disk.RollBack(original.Disk.Image())
	s.Start(id)
	return original
}

// expectWhole demands that every steward soon has a leader and all its voters, with no operator's help.
func (s *stage) expectWhole() {
	if !s.Await(5*time.Second, tick, func() bool { return s.Weakness() == "" }) {
		s.Check.Fail(check.Stuck, "%s", s.Weakness())
		s.fatalf("a steward is not whole")
	}
}

// The follower's replica is reported gone, and then comes back to acknowledge its own removal.
func TestAPairDoesNotShrinkToAMemberThatCanBeCloned(t *testing.T) {
	scriptOn(t, oneRegion(2), 3, func(s *stage) {
		leader, follower := s.members(regional)[0], s.members(regional)[1]
		m := s.Machines[follower]
		m.PowerOff()
		image := m.Disk.Image()
		m.Disk.Corrupt(disk.LogID{Kind: disk.Replica, N: uint32(regional)})
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
			_, invite := m.(*wire.RaftInvite)
			return invite
		}
		s.Start(follower)
		s.Run(400 * time.Millisecond)
		s.putBack(follower, image)
		s.Run(time.Second)

		original := s.cloneBehindACut(leader)
		s.viewers(follower, 20)
		s.Run(15 * time.Second) // The original tries to renew its horizon meanwhile.
		original.PowerOff()
		s.Net.Blocked = nil
		s.expectWhole()
	})
}

func TestASnapshotFromBeforeTheSecondMemberJoinedDoesNotLeadAlone(t *testing.T) {
	scriptOn(t, oneRegion(1), 3, func(s *stage) {
		s.change(func(net *topology.Topology) { net.Edges = oneRegion(2)().Edges })
		s.Grow()
		image := s.Machines[0].Disk.Image()
		s.Start(1)
		s.expectWhole()
		s.Run(time.Second)
		s.viewers(1, 100)

		s.putBack(0, image)
		s.Run(time.Second)
		s.expectWhole()
		s.viewers(0, 20)
	})
}

// The member that leaves may be wiped as soon as it has given up its replica.
func TestARemovalLeavesNoCommitOnOneDiskAlone(t *testing.T) {
	scriptOn(t, oneRegion(3), 3, func(s *stage) {
		members := s.members(regional)
		leader, leaving, slow := members[0], members[1], members[2]
		image := s.Machines[leader].Disk.Image()
		s.withholdEntries(slow)
		s.viewers(slow, 100)
		next, err := placement.Survey{}.Drain(s.Plan(), leaving, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(next)
		left := func() bool { return len(s.Node(leaving).Hosted()) == 0 }
		if !s.Await(2*time.Second, tick, left) {
			s.Net.Blocked = nil
			s.within(2*time.Second, "it leaves once the slow member has caught up", left)
		}

		s.wipe(leaving)
		s.Start(leaving)
		s.putBack(leader, image)
		s.Net.Blocked = nil
		s.Run(2 * time.Second)
		s.expectWhole()
		s.viewers(leader, 20)
	})
}

func TestAPlanSurvivesACloneOfTheLeaderThatIsApplyingIt(t *testing.T) {
	for _, size := range []int{2, 3, 8} {
		t.Run(fmt.Sprint(size, " edges"), func(t *testing.T) {
			scriptOn(t, oneRegion(size), 3, func(s *stage) {
				leader, net := s.members(plan.Arbiter)[0], placement.Topology(s.Plan())
				image := s.Machines[leader].Disk.Image()
				net.MaxTTL *= 2
				next, _, err := placement.Change(s.Plan(), net, s.Time())
				if err != nil {
					s.fatalf("%v", err)
				}
				original := s.Machines[leader]
				s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { _, spreads := m.(*wire.NewPlan); return spreads }
				s.propose(next)
				s.within(time.Second, "apply reports success", func() bool { return s.Node(leader).Plan().Rank() == next.Rank() })
				original.Unplugged, s.Net.Blocked = true, nil
				s.Replace(leader).Disk.RollBack(image)
				s.Start(leader)
				s.within(5*time.Second, "every node has the plan", func() bool {
					return !slices.ContainsFunc(s.Others(), func(id unit.NodeID) bool { return s.Node(id).Plan().Rank() != next.Rank() })
				})
			})
		})
	}
}

func TestFoundersThatLosePowerBeforeTheirFirstElectionFoundTheSteward(t *testing.T) {
	t.Run("at the first start", func(t *testing.T) {
		for at := time.Duration(0); at < 30*time.Millisecond; at += 500 * time.Microsecond {
			s := stageOn(t, oneRegion(5)(), 0)
			if v := s.Play(func() {
				s.startAll(s.Others()...)
				s.Run(at)
				for _, m := range s.Machines {
					m.Crash(powerLoss)
				}
				s.startAll(s.Others()...)
				s.expectWhole()
			}); v != nil {
				t.Errorf("with the power lost after %v: %v", at, v)
			}
		}
	})
	later := func(killed bool) func(*testing.T) {
		return func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				id, arbiters := s.Plan().Links[north].Steward, s.members(plan.Arbiter)
				next, err := placement.Refound(s.Plan(), id, arbiters, s.Time())
				if err != nil {
					s.fatalf("%v", err)
				}
				// A refounding is not proposed while its founders are dark, so this is a steward that 'apply' adds.
				added, founders := next.Stewards[id], next.Stewards[id].Founders
				added.Name, added.Generation, id = "added", 0, unit.StewardID(len(next.Stewards))
				next.Stewards = append(slices.Clone(s.Plan().Stewards), added)
				for _, founder := range founders {
					m := s.Machines[founder]
					if m.Crash(powerLoss); killed {
						m.Disk.SetHealth(world.Full)
						s.Start(founder)
						s.Run(tick)
						m.Kill()
						m.Disk.SetHealth(world.Healthy)
					}
				}
				s.propose(next)
				s.Run(time.Second)
				s.startAll(founders...)
				if !s.Await(5*time.Second, tick, func() bool { _, v, led := s.Leader(id); return led && v.Applied > 0 }) {
					s.Check.Fail(check.Stuck, "the steward has no leader, although no founder has lost anything")
				}
			})
		}
	}
	t.Run("when it is ordered later", later(false))
	t.Run("and are killed before they have saved their doubt", later(true))
}

func TestEitherOfTwoEdgesMayBePutBackOrClonedWithNoCommand(t *testing.T) {
	for name, fault := range map[string]func(*stage, unit.NodeID, *world.Image){
		"put back": (*stage).putBack,
		"put back within one boot": func(s *stage, id unit.NodeID, image *world.Image) {
			s.Machines[id].Kill()
			s.Machines[id].Disk.RollBack(image)
			s.Check.Excuse(id)
			s.Start(id)
		},
		"written over in place": func(s *stage, id unit.NodeID, image *world.Image) {
			s.Machines[id].PowerOff()
			s.Machines[id].Disk.Overwrite(image)
			s.Check.Excuse(id)
			s.Start(id)
		},
		"cloned": func(s *stage, id unit.NodeID, _ *world.Image) { s.cloneBehindACut(id) },
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, oneRegion(2), 2, func(s *stage) {
				for place := range 2 {
					id := s.members(regional)[place]
					image := s.Machines[id].Disk.Image()
					s.viewers(1-id, 30)
					fault(s, id, image)
					s.Run(2 * time.Second)
					s.expectWhole()
					s.viewers(1-id, 30)
					s.PowerOffOriginals(id)
				}
			})
		})
	}
}

func TestAMemberOfAPairThatIsWrittenOverWaitsUnlessTheOtherIsSound(t *testing.T) {
	for name, spoil := range map[string]func(*world.Disk, *world.Image){"written over too": (*world.Disk).Overwrite, "a copy": (*world.Disk).Restore, "put back unnoticed": (*world.Disk).RollBack} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, oneRegion(2), 2, func(s *stage) {
				images := []*world.Image{s.Machines[0].Disk.Image(), s.Machines[1].Disk.Image()}
				s.viewers(0, 100)
				for _, m := range s.Machines {
					m.PowerOff()
					s.Check.Excuse(m.ID)
				}
				s.Machines[0].Disk.Overwrite(images[0])
				spoil(&s.Machines[1].Disk, images[1])
				s.startAll(0, 1)
				if s.Await(5*time.Second, tick, func() bool { _, _, led := s.Leader(regional); return led }) {
					s.failf(check.LedgersDiffer, "a replica that is old leads")
				}
			})
		})
	}
}

func TestAMemberOfAPairThatIsWrittenOverMayRestartBeforeItMeetsTheOther(t *testing.T) {
	for name, restarts := range map[string]bool{"control": false, "it restarts": true} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, oneRegion(2), 1, func(s *stage) {
				image := s.Machines[0].Disk.Image()
				s.viewers(0, 100)
				s.Machines[0].PowerOff()
				s.Machines[0].Disk.Overwrite(image)
				s.Check.Excuse(0)
				usual := s.Net.Blocked
				s.Net.Blocked = func(_, _ unit.NodeID, _ wire.Message) bool { return true }
				s.Start(0)
				if s.Run(time.Second); restarts {
					s.crashFor(time.Millisecond, 0)
				}
				s.Net.Blocked = usual
				s.Run(10 * time.Second)
				if _, _, led := s.Leader(regional); !led {
					s.fatalf("the steward has no leader")
				}
			})
		})
	}
}

// On a real disk, files from before a node's last start pass for a copy even if they are written over in place.
func TestKnownIssueAMemberOfAPairWhoseFolderIsAnOldCopyNeedsAnOperator(t *testing.T) {
	for name, spoil := range map[string]func(*world.Disk, *world.Image){"control": (*world.Disk).Overwrite, "a copy": (*world.Disk).Restore} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, oneRegion(2), 1, func(s *stage) {
				image := s.Machines[0].Disk.Image()
				s.viewers(0, 100)
				s.Machines[0].PowerOff()
				spoil(&s.Machines[0].Disk, image)
				s.Check.Excuse(0)
				s.Start(0)
				s.Run(10 * time.Second)
				if _, _, led := s.Leader(regional); led != (name == "control") {
					s.fatalf("that the steward has a leader is %v", led)
				}
			})
		})
	}
}

// Each process ends once more before they meet, so only their logs still know of the boot mark's evidence.
func TestTwoEdgesPutBackWithinOneBootDoNotVouchForEachOther(t *testing.T) {
	scriptOn(t, oneRegion(2), 3, func(s *stage) {
		images := []*world.Image{s.Machines[0].Disk.Image(), s.Machines[1].Disk.Image()}
		s.viewers(0, 100)
		for _, m := range s.Machines {
			m.Kill()
		}
		for _, m := range s.Machines {
			m.Disk.RollBack(images[m.ID])
			s.Check.Excuse(m.ID)
			s.Start(m.ID)
			s.Run(time.Second)
			m.Kill()
		}
		s.startAll(0, 1)
		if s.Await(3*time.Second, tick, func() bool { _, _, led := s.Leader(regional); return led }) {
			s.failf(check.LedgersDiffer, "a replica that is known to be old leads")
		}
		if slices.Contains(slices.Concat(s.Node(0).Hosted(), s.Node(1).Hosted()), regional) {
			s.fatalf("a replica is left")
		}
	})
}

// The power fails just as the folder stops counting as a copy.
func TestAMovedReplicaIsStillSetAsideAfterAPowerCutAtItsFirstStart(t *testing.T) {
	script(t, func(s *stage) {
		member := s.leaderOf(core)
		s.stop(member)
		m := s.Move(member)
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == member && m.Class() == wire.ClassRaft }
		s.Start(member)
		hosted := s.Node(member).Hosted()
		if len(hosted) == 0 || !s.Await(3*time.Second, 10*time.Microsecond, func() bool { return m.Disk.Binding().Origin == disk.Own }) {
			s.fatalf("n%d hosts %v, and must bind its disk", member, hosted)
		}
		m.Crash(func(disk.LogID, int) int { return 0 })

		s.Start(member)
		s.Run(time.Second)
		for _, id := range hosted {
			// Only a replica that is set aside waits for its own node.
			if v, kept := s.Node(member).Steward(id, false); kept && !slices.Contains(v.WaitsFor, member) {
				s.failf(check.LedgersDiffer, "n%d has forgotten that its replica of s%d came in a copy", member, id)
			}
		}
		s.Net.Blocked = nil
		s.conclude()
	})
}

// A machine that has been replaced also gets the leader's messages, and says that it has no such replica.
func TestAMemberIsNotRemovedOnTheWordOfAMachineThatNeverHeldIt(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		leader, before, _ := s.Leader(plan.Arbiter)
		member := slices.DeleteFunc(slices.Clone(before.Voters), func(id unit.NodeID) bool { return id == leader })[0]
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
			if raft, ok := m.(*wire.Raft); ok && to == member {
				route := raft.Route
				route.From, route.To = route.To, route.From
				s.After(0, func() {
					s.Machines[leader].Do(func() { s.Node(leader).Receive(member, &wire.RaftGone{Route: route}) })
				})
			}
			return false
		}
		s.Run(5 * time.Second)
		if _, after, _ := s.Leader(plan.Arbiter); after.Roster != before.Roster {
			s.failf(check.Stuck, "a member that answers was removed: the members were last changed by entry %d", after.Roster)
		}
	})
}

// A second guard prevents the harm of breaking each of these rules, so the checker would not see that. The next stories test the rules themselves.

// The follower's replica is reported gone, and then comes back in time to acknowledge a removal.
func TestAPairNeverHasOneVoter(t *testing.T) {
	scriptOn(t, oneRegion(2), 3, func(s *stage) {
		leader, follower := s.members(regional)[0], s.members(regional)[1]
		m := s.Machines[follower]
		m.PowerOff()
		image := m.Disk.Image()
		m.Disk.Corrupt(disk.LogID{Kind: disk.Replica, N: uint32(regional)})
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.RaftInvite](m) }
		s.Start(follower)
		s.Run(700 * time.Millisecond)
		s.putBack(follower, image)
		alone := func() bool {
			v, _ := s.Node(leader).Steward(regional, false)
			return len(v.Voters) == 1
		}
		if s.Await(5*time.Second, tick, alone) {
			s.failf(check.LedgersDiffer, "the leader is the only voter, and so would its clone be")
		}
	})
}

// The reservation expires after the refounding, so only the edge's own clock can tell that it has.
func TestAnEdgeWithoutTheTimeWaitsToClaimWhatMayHaveExpired(t *testing.T) {
	script(t, func(s *stage) {
		frozen := s.bystander()
		s.obtain(time.Second, "an admit", frozen, s.request("out", most, 3*time.Second))
		s.Machines[frozen].Suspend()
		s.refound(s.Plan().Links[core].Steward, frozen)
		s.Run(3 * time.Second)

		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			if c, ok := m.(*wire.CheckIn); ok && from == frozen && c.Group.Generation > 0 {
				s.Check.Fail(check.EarlyReclaim, "it claims %+v", c.Claims)
			}
			return to == frozen && is[*wire.Pong](m)
		}
		s.Machines[frozen].Resume()
		s.Run(2 * time.Second)
		s.Net.Blocked = nil
		s.within(2*time.Second, "it checks in", s.ready(frozen))
	})
}

func TestARetiredEdgeDoesNotTakeItselfForAClusterOfOne(t *testing.T) {
	script(t, func(s *stage) {
		edge := s.bystander()
		s.Machines[edge].Suspend()
		draining, err := placement.Survey{}.Drain(s.Plan(), edge, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(draining)
		s.Run(maxTTL + lease + 2*time.Second)
		retired, err := placement.Retire(s.Plan(), edge)
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(retired)
		s.Run(time.Second)
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == edge && is[*wire.Pong](m) }
		s.Machines[edge].Resume()
		s.within(time.Second, "it learns that it is retired", func() bool { return s.Node(edge).Plan().Version == retired.Version })
		if s.Run(time.Second); s.Check.Edge(edge).Clock.Trusted {
			s.failf(check.Revived, "it trusts a time that no peer has confirmed since it was frozen")
		}
	})
}
