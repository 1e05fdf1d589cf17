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
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// In these stories stewards move between edges and steward machines.

// unseated names a steward whose members or leader are not where the plan wants them, or is empty.
func (s *stage) unseated() string {
	p := s.Plan()
	for id, steward := range p.Stewards {
		leader, v, led := s.Leader(unit.StewardID(id))
		strays := slices.ContainsFunc(v.Voters, func(n unit.NodeID) bool { return !slices.Contains(p.Hosts(), n) })
		seated := len(steward.Seats) == 0 || leader == steward.Seats[0] && slices.Equal(slices.Sorted(slices.Values(v.Voters)), slices.Sorted(slices.Values(steward.Seats)))
		if !led || strays || !seated || len(v.Voters) != p.SizeAmong(p.Hosts()) {
			return fmt.Sprintf("s%d is led by n%d among %v, and its seats are %v", id, leader, v.Voters, steward.Seats)
		}
	}
	for id := range p.Nodes {
		if n := s.Node(unit.NodeID(id)); n != nil && !slices.Contains(p.Hosts(), unit.NodeID(id)) && len(n.Hosted()) > 0 {
			return fmt.Sprintf("n%d still hosts %v", id, n.Hosted())
		}
	}
	return ""
}

func (s *stage) applyMachines(numbers ...int) {
	s.t.Helper()
	t := withMachines(numbers...)()
	t.TrustDisk = plan.TrustAlways
	next, _, err := placement.Change(s.Plan(), t, s.Time())
	if err != nil {
		s.fatalf("%v", err)
	}
	s.propose(next)
	s.within(5*time.Second, "the plan is taken", func() bool { return s.Plan().Version == next.Version })
	for _, m := range s.Grow() {
		s.Start(m.ID)
	}
	if !s.Await(time.Minute, 10*tick, func() bool { return s.unseated() == "" }) {
		s.fatalf("with the machines %v, %s", numbers, s.unseated())
	}
}

func TestARunningClusterGainsReplacesAndLosesStewardMachines(t *testing.T) {
	scriptOn(t, network, 3, func(s *stage) {
		s.demand("out", northEdges...)
		s.Run(2 * time.Second)
		l := s.demand("home", 6, 7)
		for _, machines := range [][]int{{1, 2, 3}, {1, 2, 3, 4, 5, 6, 7}, {2, 3, 4, 5, 6, 8}, {9}, {}} {
			s.applyMachines(machines...)
			s.obtain(time.Second, "a large refill", 8, s.request("out", unit.Gbps, time.Second))
		}
		if refused := len(l.refused); refused > len(l.admitted)/100 {
			s.fatalf("%d requests were refused meanwhile, and %d admitted", refused, len(l.admitted))
		}
	})
}

func TestAStewardMachineTakesNoRequest(t *testing.T) {
	scriptOn(t, withMachines(1, 2, 3), 1, func(s *stage) {
		var answer call.Answer
		m := s.Machines[s.leaderOf(core)]
		s.Ask(m.ID, call.Request{Op: call.Get, ID: "any"}, func(a *call.Answer) { answer = *a })
		s.Run(tick)
		if answer.Outcome != call.Invalid || !strings.Contains(answer.Cause, "is a steward machine") {
			s.fatalf("it answered %+v", answer)
		}
	})
}

func TestNoEdgeHostsAStewardWhileItsMachinesAreDown(t *testing.T) {
	scriptOn(t, withMachines(1, 2, 3, 4, 5), 2, func(s *stage) {
		down := s.Plan().Stewards[s.Plan().Links[core].Steward].Seats[:2]
		for _, id := range down {
			s.Machines[id].Kill()
		}
		s.Run(40 * time.Second)
		for edge := range unit.NodeID(len(network().Edges)) {
			if hosted := s.Node(edge).Hosted(); len(hosted) > 0 {
				s.fatalf("n%d hosts %v", edge, hosted)
			}
		}
		s.obtain(100*time.Millisecond, "a refill", 0, s.request("out", unit.Gbps, time.Second))
		s.startAll(down...)
		s.within(time.Minute, "the machines have their seats again", func() bool { return s.unseated() == "" })
	})
}

func TestRefillsResumeSoonAfterAStewardMachineVanishes(t *testing.T) {
	scriptOn(t, withMachines(1, 2, 3, 4, 5), 8, func(s *stage) {
		s.Run(10 * time.Second) // An idle steward must be as quick to replace as a busy one.
		s.Machines[s.leaderOf(core)].Kill()
		s.obtain(300*time.Millisecond, "a refill", 0, s.request("out", unit.Gbps, time.Second))
	})
}

func TestAnEdgeSendsOneMessageToAMachineForAllItsStewards(t *testing.T) {
	scriptOn(t, withMachines(1), 1, func(s *stage) {
		var sent [][]wire.Message
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			if from == 0 && m.Class() == wire.ClassRebalance && len(wire.Parts(m)) > 1 {
				sent = append(sent, wire.Parts(m))
			}
			return false
		}
		s.obtain(100*time.Millisecond, "a refill on two stewards' links", 0, s.request("out", 4*unit.Gbps, time.Second))
		if p := s.Plan(); p.Links[core].Steward == p.Links[north].Steward || len(sent) == 0 {
			s.fatalf("the edge sent no bundle to the stewards %+v", p.Stewards)
		}
	})
}

func TestEdgesReplaceMembersUntilTheStewardMachinesStart(t *testing.T) {
	for _, machines := range [][]int{{1}, {1, 2, 3, 4, 5}} {
		t.Run(fmt.Sprint(len(machines)), func(t *testing.T) { replaceStandIns(t, machines) })
	}
}

func replaceStandIns(t *testing.T, machines []int) {
	scriptOn(t, network, 2, func(s *stage) {
		listed := withMachines(machines...)()
		listed.TrustDisk = plan.TrustAlways
		next, _, err := placement.Change(s.Plan(), listed, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(next)
		s.within(5*time.Second, "the plan is taken", func() bool { return s.Plan().Version == next.Version })
		unstarted := s.Grow()
		var dead []unit.NodeID
		for range 3 {
			leader, _, _ := s.Leader(plan.Arbiter)
			dead = append(dead, leader)
			s.Machines[leader].Kill()
			s.within(time.Minute, "an edge has taken the empty place", func() bool {
				_, v, led := s.Leader(plan.Arbiter)
				return led && len(v.Voters) == plan.Members && !slices.Contains(v.Voters, leader)
			})
		}
		s.startAll(dead...)
		for _, m := range unstarted {
			s.Start(m.ID)
		}
		s.within(time.Minute, "the machines have their seats", func() bool { return s.unseated() == "" })
	})
}

func TestAnEdgeThatMissedTheHandOverToMachinesDropsItsReplica(t *testing.T) {
	scriptOn(t, func() *topology.Topology { return edgesIn("abc") }, 2, func(s *stage) {
		s.Machines[0].PowerOff()
		s.Run(2 * time.Second)
		machines := s.announce(machinesIn("m", "abc"))
		s.startAll(machines...)
		s.within(30*time.Second, "the machines have their seats", func() bool { return s.unseated() == "" })
		s.enact(placement.Amend(s.Plan(), func(p *plan.Plan) { p.MachinesOnly = true }))
		s.Run(time.Second)
		s.Start(0)
		s.obtain(10*time.Second, "an admit", 0, s.request("out", unit.Gbps, time.Second))
		s.within(5*time.Second, "the edge hosts nothing", func() bool { return len(s.Node(0).Hosted()) == 0 })
	})
}
