package rig_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// These stories are about who may found a steward, and who must not found it again.

func TestOnlyOneMachineOfAnEdgeFoundsARefoundedSteward(t *testing.T) {
	for _, count := range []int{1, 3} {
		t.Run(fmt.Sprint(count, " founders"), func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) { s.foundBesideOldMachines(count) })
		})
	}
}

// The founders' replaced machines have been rebooted, as 'refound' asks, and no other node answers any of them.
func (s *stage) foundBesideOldMachines(count int) {
	var founders []unit.NodeID
	var replaced []*world.Machine
	for _, edge := range s.Others() {
		if len(founders) < count && len(s.Node(edge).Hosted()) == 0 {
			founders, replaced = append(founders, edge), append(replaced, s.Machines[edge])
			s.Machines[edge].PowerOff()
			s.Replace(edge)
			s.Start(edge)
			s.within(5*time.Second, "it is ready", s.ready(edge))
		}
	}
	s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return !is[*wire.Ping](m) && !is[*wire.Pong](m) }
	for _, old := range replaced {
		s.StartOn(old)
	}
	s.Run(2 * time.Second)

	next, err := placement.Refound(s.Plan(), plan.Arbiter, s.Others(founders...), s.Time())
	if err != nil || len(next.Stewards[plan.Arbiter].Founders) != count || !s.OrderFounders(next) {
		s.fatalf("the steward is not ordered on %d founders: %v", count, err)
	}
	other := s.Others(founders...)[0]
	for _, old := range replaced {
		s.Machines[old.ID].Do(func() { err = errors.Join(err, s.Node(old.ID).ProposePlan(s.Sign(next))) })
		old.Do(func() { rig.NodeOn(old).Receive(other, &wire.NewPlan{Plan: s.Sign(next)}) })
	}
	s.Run(2 * time.Second)
	for _, old := range replaced {
		if err != nil || rig.NodeOn(old).Plan().Rank() != next.Rank() {
			s.fatalf("the plan did not reach both machines: %v", err)
		}
		if first, second := s.Node(old.ID).Hosted(), rig.NodeOn(old).Hosted(); !slices.Contains(first, plan.Arbiter) || len(second) > 0 {
			s.failf(check.LedgersDiffer, "the new machine has replicas of %v, and the old one of %v", first, second)
		}
	}
}

func TestARefoundingWhoseFoundersLosePower(t *testing.T) {
	order := func(s *stage) (unit.StewardID, *plan.Plan, []unit.NodeID) {
		id := s.Plan().Links[north].Steward
		next, err := placement.Refound(s.Plan(), id, s.members(plan.Arbiter), s.Time())
		if err != nil || !s.OrderFounders(next) {
			s.fatalf("the steward is not ordered: %v", err)
		}
		return id, next, next.Stewards[id].Founders
	}
	t.Run("goes on if they had founded it", func(t *testing.T) {
		evening(t, plan.TrustNever, func(s *stage) {
			id, next, founders := order(s)
			s.putOffElection(id)
			s.propose(next)
			s.Run(1500 * time.Millisecond)
			if s.Check.Ledger(id).Generation > 0 {
				s.fatalf("the steward has had its first election")
			}
			s.cutPower(founders)
			s.Net.Blocked = nil
			s.startAll(founders...)
			s.within(5*time.Second, "it has a leader", func() bool { return s.Check.Ledger(id).Generation > 0 })
		})
	})
	t.Run("can be repeated if they had only taken the order", func(t *testing.T) {
		evening(t, plan.TrustNever, func(s *stage) {
			id, next, founders := order(s)
			s.cutPower(founders)
			if s.OrderFounders(next) {
				s.fatalf("dark founders take an order")
			}
			s.propose(next)
			s.Run(time.Second)
			s.startAll(founders...)
			s.Run(time.Second)
			id, next, _ = order(s)
			s.propose(next)
			s.within(5*time.Second, "it has a leader", func() bool { return s.Check.Ledger(id).Generation > 1 })
		})
	})
}

// addedSteward returns a plan with one more steward, whose three founders are not members of the Arbiter.
func (s *stage) addedSteward() (id unit.StewardID, next *plan.Plan, founders []unit.NodeID) {
	founders, next = s.Others(s.members(plan.Arbiter)...)[:3], new(*s.Plan())
	next.Version++
	next.Stewards = append(slices.Clone(next.Stewards), plan.Steward{Name: "added", Founders: founders, FoundedAt: s.Time()})
	return unit.StewardID(len(next.Stewards) - 1), next, founders
}

func (s *stage) expectLeader(id unit.StewardID) {
	s.t.Helper()
	s.within(5*time.Second, "the steward has a leader", func() bool { _, v, led := s.Leader(id); return led && v.Applied > 0 })
}

// The two machines of a node hear nothing of each other, and no member hears another.
func TestOnlyOneMachineOfAnEdgeFoundsAnAddedSteward(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		_, _, founders := s.addedSteward()
		edge := founders[0]
		old := s.Machines[edge]
		old.PowerOff()
		s.Replace(edge)
		s.Check.Excuse(edge)
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.Run(time.Second)

		id, next, _ := s.addedSteward()
		arbiters := s.members(plan.Arbiter)
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			among := slices.Contains(arbiters, from) && slices.Contains(arbiters, to)
			return !among && !is[*wire.Ping](m) && !is[*wire.Pong](m) && !is[*wire.NewPlan](m) && !is[*wire.FounderBid](m) && !is[*wire.FounderChosen](m)
		}
		s.StartOn(old)
		s.propose(next)
		s.Run(time.Second)
		old.Do(func() { rig.NodeOn(old).Receive(arbiters[0], &wire.NewPlan{Plan: s.Sign(next)}) })
		s.Run(3 * time.Second)
		hosts := func(m *world.Machine) bool {
			if rig.NodeOn(m).Plan().Rank() != next.Rank() {
				s.fatalf("the plan did not reach both machines")
			}
			return slices.Contains(rig.NodeOn(m).Hosted(), id)
		}
		if first, second := hosts(s.Machines[edge]), hosts(old); first == second {
			s.failf(check.LedgersDiffer, "it is %v that the new machine has founded the steward, and %v that the old one has", first, second)
		}
	})
}

func TestFoundersThatLosePowerBeforeTheyHearThatTheyAreChosenFoundTheSteward(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		id, next, founders := s.addedSteward()
		answers := 0
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
			if is[*wire.FounderChosen](m) {
				answers++
			}
			return is[*wire.FounderChosen](m)
		}
		s.propose(next)
		s.Run(time.Second)
		if answers == 0 {
			s.fatalf("no founder was chosen")
		}
		s.cutPower(founders)
		s.Net.Blocked = nil
		s.startAll(founders...)
		s.expectLeader(id)
	})
}

func TestFoundersFindAnArbiterThatHasLeftItsOwnFounders(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		gone := s.replaceMembers(plan.Members)
		id, next, _ := s.addedSteward()
		next.Stewards[id].Founders = s.Others(append(s.members(plan.Arbiter), gone...)...)
		s.propose(next)
		s.expectLeader(id)
	})
}

func TestTwoFoundersStartAStewardWhileTheThirdCannotSave(t *testing.T) {
	for name, savesPlan := range map[string]bool{"the plan": false, "its bid": true} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				id, next, founders := s.addedSteward()
				full := s.Machines[founders[2]]
				s.propose(next)
				if savesPlan && !s.Await(time.Second, 10*time.Microsecond, func() bool { return rig.NodeOn(full).Plan().Rank() == next.Rank() }) {
					s.fatalf("the plan was not saved")
				}
				full.Disk.SetHealth(world.Full)
				s.within(10*time.Second, "the steward has a leader", func() bool { _, v, led := s.Leader(id); return led && v.Applied > 0 })
				if slices.Contains(rig.NodeOn(full).Hosted(), id) {
					s.fatalf("the disk filled too late")
				}
				full.Disk.SetHealth(world.Healthy)
				s.within(time.Minute, "the cluster is whole", func() bool { return s.Disorder() == "" })
			})
		})
	}
}

func TestOneFounderOfThreeLeadsNothing(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		id, next, founders := s.addedSteward()
		for _, node := range founders[1:] {
			s.Machines[node].Disk.SetHealth(world.Full)
		}
		s.propose(next)
		if s.Await(10*time.Second, tick, func() bool { _, _, led := s.Leader(id); return led }) {
			s.fatalf("it leads alone")
		}
		for _, node := range founders[1:] {
			s.Machines[node].Disk.SetHealth(world.Healthy)
		}
		s.expectLeader(id)
	})
}

func TestANewStewardOfThreeDoesWithoutAFounderThatHasJustDied(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		id, next, founders := s.addedSteward()
		s.Machines[founders[2]].PowerOff()
		s.propose(next)
		s.expectLeader(id)
	})
}

func TestABareMajorityOfTrustedFoundersGoesOnAfterABlackoutAtAnyMoment(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 30*time.Millisecond; after += 4 * time.Millisecond {
		t.Run(after.String(), func(t *testing.T) {
			scriptOn(t, network, 1, func(s *stage) {
				id, next, founders := s.addedSteward()
				s.propose(next)
				s.Run(after)
				s.cutPower(founders)
				s.startAll(founders[1:]...)
				s.within(15*time.Second, "the steward has a leader", func() bool { _, v, led := s.Leader(id); return led && v.Applied > 0 })
			})
		})
	}
}

func TestARefoundingNeedsOnlyMostOfItsFounders(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		id := s.Plan().Links[north].Steward
		next, err := placement.Refound(s.Plan(), id, s.members(plan.Arbiter), s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		founders := next.Stewards[id].Founders
		s.cutPower(founders[len(founders)/2+1:])
		s.propose(next)
		s.within(5*time.Second, "it has a leader", func() bool { return s.Check.Ledger(id).Generation > 0 })
	})
}

func TestAStewardThatAFounderHasYetToJoinSurvivesALostDisk(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		id, next, founders := s.addedSteward()
		s.Machines[founders[2]].Disk.SetHealth(world.Full)
		s.propose(next)
		s.within(10*time.Second, "the steward has a leader", func() bool { _, v, led := s.Leader(id); return led && v.Applied > 0 })
		s.wipe(founders[1])
		s.Machines[founders[2]].Disk.SetHealth(world.Healthy)
		s.Run(5 * time.Second)
		s.Start(founders[1])
		s.expectLeader(id)
		s.within(time.Minute, "the cluster is whole", func() bool { return s.Weakness() == "" })
	})
}

func TestALoneMemberFoundsAnAddedStewardWhileNodesAreDark(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		kept := s.viewers(holder, 1)[0]
		s.cutPower([]unit.NodeID{rival + 1})
		next, added := s.withAddedSteward(6)
		s.propose(next)
		s.expectLeader(added)
		s.obtain(3*time.Second, "a renewal", holder, call.Request{Op: call.Extend, ID: kept, TTL: 2 * time.Hour})
		s.obtain(3*time.Second, "an old edge admits", holder, s.request("out", unit.Mbps, time.Hour))
		first := s.Grow()[0].ID
		s.Start(first)
		s.within(5*time.Second, "the first new edge is ready", s.ready(first))
	})
}

func TestANewEdgeFindsTheFewThatHaveServedAmongManyThatAreDark(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		s.edit(func(net *topology.Topology) {
			for i := range 100 {
				net.Edges = append(net.Edges, topology.Edge{ID: fmt.Sprint("added-", i), Paths: pathOver(core)})
			}
		})
		first := s.Grow()[0].ID
		s.startAll(append([]unit.NodeID{first}, s.Plan().Nodes[first].Backups...)...)
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return from > first && to == first && is[*wire.RaftTestimony](m)
		}
		s.within(10*time.Second, "the first new edge is ready", s.ready(first))
	})
}

func TestAReplacedFounderWinsNoPlaceAfterARefounding(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		_, _, founders := s.addedSteward()
		edge, old := founders[0], s.Machines[founders[0]]
		old.PowerOff()
		s.Replace(edge)
		s.Start(edge)
		s.within(5*time.Second, "the replacement is ready", s.ready(edge))
		old.Unplugged = true
		s.StartOn(old)
		s.Run(time.Second)
		id, next, _ := s.addedSteward()
		s.propose(next)
		s.expectLeader(id)
		s.Run(time.Second)
		s.refound(plan.Arbiter, founders...)

		s.Machines[edge].Unplugged, old.Unplugged = true, false
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return (from == edge || to == edge) && !is[*wire.Ping](m) && !is[*wire.Pong](m) && !is[*wire.FounderBid](m) && !is[*wire.FounderChosen](m)
		}
		old.Do(func() { rig.NodeOn(old).Receive(founders[1], &wire.NewPlan{Plan: s.Plan()}) })
		s.Run(3 * time.Second)
		s.promise(!slices.Contains(rig.NodeOn(old).Hosted(), id), check.LedgersDiffer, "both machines of one founder have founded the steward")
	})
}

// putOffElection keeps a steward's members from hearing each other.
func (s *stage) putOffElection(id unit.StewardID) {
	s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
		raft, ok := m.(wire.RaftMessage)
		return ok && raft.Routing().Steward == id
	}
}
