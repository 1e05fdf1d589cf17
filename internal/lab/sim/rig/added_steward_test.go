package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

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
		old.Do(func() { rig.NodeOn(old).Receive(arbiters[0], &wire.NewPlan{Plan: next}) })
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

// A founder that cannot save may yet start. So its word helps only those that are a majority without it.
func TestOneFounderDoesNotRecoverOnTheWordOfTwoThatCannotSave(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		id, next, founders := s.addedSteward()
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
			if probe, ok := m.(*wire.RaftProbe); ok && probe.Route.Steward == id && probe.Jump != 0 {
				s.fatalf("it has heard enough for a second round")
			}
			return false
		}
		for _, node := range founders[1:] {
			s.Machines[node].Disk.SetHealth(world.Full)
		}
		s.propose(next)
		s.Run(10 * time.Second)
		s.Net.Blocked = nil
		for _, node := range founders[1:] {
			s.Machines[node].Disk.SetHealth(world.Healthy)
		}
		s.expectLeader(id)
	})
}

func TestKnownIssueANewStewardOfThreeWaitsForAFounderThatHasJustDied(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		id, next, founders := s.addedSteward()
		s.Machines[founders[2]].PowerOff()
		s.propose(next)
		s.Run(time.Minute)
		_, _, led := s.Leader(id)
		s.knownIssue(!led, "two founders of three have no leader")
		s.Start(founders[2])
		s.expectLeader(id)
	})
}

// Two members hold the log until the third has joined, and a steward of two survives the loss of neither disk.
func TestKnownIssueAStewardThatAFounderHasYetToJoinSurvivesNoLostDisk(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		id, next, founders := s.addedSteward()
		s.Machines[founders[2]].Disk.SetHealth(world.Full)
		s.propose(next)
		s.within(10*time.Second, "the steward has a leader", func() bool { _, v, led := s.Leader(id); return led && v.Applied > 0 })
		s.wipe(founders[1])
		s.Machines[founders[2]].Disk.SetHealth(world.Healthy)
		s.Run(5 * time.Second)
		s.Start(founders[1])
		s.Run(time.Minute)
		_, _, led := s.Leader(id)
		s.knownIssue(!led, "one lost disk of three leaves a new steward with no leader")
	})
}
