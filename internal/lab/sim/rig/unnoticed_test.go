package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
)

// These stories are at the edge of what any node can notice. See journal/what-nobody-can-notice.md.

// firstEdges is a network of so many edges that share the core.
func firstEdges(count int, trust plan.Trust) func() *topology.Topology {
	return func() *topology.Topology {
		net := eveningNetwork(trust)()
		net.Edges = net.Edges[:count]
		return net
	}
}

func TestATrustedDiskThatLosesItsLastWriteIsInDoubt(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.outsider()
		heal, m := s.stock(edge, 10), s.Machines[edge]
		ids := s.viewers(edge, 1)
		m.Crash(powerLoss)
		m.Disk.ZeroTail(rig.EdgeLog, 1)
		s.Check.Excuse(edge)
		heal()
		s.Start(edge)
		s.expectHeld(edge, ids)
	})
}

// moveTwoOfThree moves one edge and then another, while the third is paused for a time. It reports whether the cluster then comes to order.
func (s *stage) moveTwoOfThree(pause time.Duration) bool {
	const first, second, third unit.NodeID = 0, 1, 2
	s.stop(first)
	s.Run(time.Second)
	s.Machines[third].Pause()
	s.After(pause, s.Machines[third].Resume)
	s.Move(first)
	s.Start(first)
	m := s.Machines[second]
	m.Stop(nil)
	s.within(8*time.Second, "the second stops", func() bool { return !m.Up() })
	s.Move(second)
	s.Start(second)
	return s.Await(10*time.Second, tick, func() bool { return s.Disorder() == "" })
}

func TestTwoMovesInAClusterOfThreeOutlastAPauseOfTheThird(t *testing.T) {
	scriptOn(t, firstEdges(3, plan.TrustNever), 5, func(s *stage) {
		if !s.moveTwoOfThree(3 * time.Second) {
			s.failf(check.Stuck, "%s", s.Disorder())
		}
	})
}

func TestTwoMovesInAClusterOfThreeNeedNoAttestIfTheThirdStaysAwayForBoth(t *testing.T) {
	scriptOn(t, firstEdges(3, plan.TrustNever), 5, func(s *stage) {
		if !s.moveTwoOfThree(9 * time.Second) {
			s.failf(check.Stuck, "%s", s.Disorder())
		}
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

// knownIssue plays a story that is expected to fail, and fails once the story no longer does.
func knownIssue(t *testing.T, net *topology.Topology, story func(s *stage) (broken bool)) {
	t.Parallel()
	s, broken := stageOn(t, net, 1), false
	v := s.Play(func() { s.begin(); broken = story(s) })
	if v == nil && !broken {
		t.Fatal("the promise is kept, so this is no longer a known issue")
	}
	if v != nil && (v.Name == check.Panic || v.Name == check.Stuck) {
		t.Fatal(v)
	}
	t.Logf("expected to fail: %v", v)
}

// grantsTwice puts some disks back to before the holder's booking, and reports whether its bandwidth is then admitted again.
func (s *stage) grantsTwice(taker unit.NodeID, meanwhile func(), disks ...unit.NodeID) bool {
	putBack := s.snapshot(disks...)
	s.bookMost()
	meanwhile()
	putBack()
	s.startAll(disks...)
	return s.admitsMost(taker)
}

func (s *stage) admitsMost(taker unit.NodeID) bool {
	r := s.request("out", most, time.Hour)
	admitted := false
	s.Await(10*time.Second, 100*time.Millisecond, func() bool {
		s.Ask(taker, r, func(a *call.Answer) { admitted = admitted || a.Outcome == call.OK })
		return admitted
	})
	return admitted
}

// A closed folder proves itself, and there is no other node to say that it has run since.
func TestKnownIssueAClusterOfOneThatIsPutBackToACleanStopGrantsTwice(t *testing.T) {
	knownIssue(t, firstEdges(1, plan.TrustNever)(), func(s *stage) bool {
		s.stop(holder)
		putBack := s.snapshot(holder)
		s.Start(holder)
		s.within(5*time.Second, "it is ready", s.ready(holder))
		s.bookMost()
		putBack()
		s.Start(holder)
		return s.admitsMost(holder)
	})
}

func TestKnownIssueAClusterOfOneThatIsPutBackOnATrustedDiskGrantsTwice(t *testing.T) {
	knownIssue(t, firstEdges(1, plan.TrustAlways)(), func(s *stage) bool { return s.grantsTwice(holder, func() {}, holder) })
}

func TestKnownIssueMembersThatArePutBackOutOfReachOfEveryWitnessGrantTwice(t *testing.T) {
	knownIssue(t, oneLinkWith(3), func(s *stage) bool {
		return s.grantsTwice(rival, func() { s.Isolate([]unit.NodeID{holder}) }, append(s.Plan().Hosts(), rival, rival+1)...)
	})
}

func TestKnownIssueATrustedDiskThatIsPutBackUnheardForgets(t *testing.T) {
	knownIssue(t, eveningNetwork(plan.TrustAlways)(), func(s *stage) bool {
		edge := s.outsider()
		heal, putBack := s.stock(edge, 10), s.snapshot(edge)
		id := s.viewers(edge, 1)[0]
		putBack()
		heal()
		s.Start(edge)
		s.Run(2 * time.Second)
		var answer call.Answer
		s.Ask(edge, call.Request{Op: call.Get, ID: id}, func(a *call.Answer) { answer = *a })
		s.Run(time.Second)
		return answer.Outcome == call.NotFound
	})
}

func TestKnownIssueAnEdgeThatIsRestartedCleanlyWhileCutOffAdmitsNothing(t *testing.T) {
	knownIssue(t, eveningNetwork(plan.TrustAlways)(), func(s *stage) bool {
		edge := s.outsider()
		s.stock(edge, 10)
		s.stop(edge)
		s.Start(edge)
		s.Run(2 * time.Second)
		return s.ask(edge, s.request("out", unit.Mbps, time.Minute)).Outcome != call.OK
	})
}
