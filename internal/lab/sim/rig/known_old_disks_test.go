package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// In these stories a disk goes back or a machine is forked, and no node can notice. All are expected to fail.
// See journal/what-nobody-can-notice.md.

func TestKnownIssueATrustedDiskThatIsPutBackForgetsUntilALateBackupAnswers(t *testing.T) {
	knownBreach(t, eveningNetwork(plan.TrustAlways), check.UnbackedQuota, func(s *stage, late bool) {
		edge := s.outsider()
		witness := s.Plan().Nodes[edge].Backups[0]
		s.stock(edge, 10)()
		putBack := s.snapshot(edge)
		s.heardOnlyBy(edge, witness)
		s.viewers(edge, 1)
		s.Run(time.Second)
		putBack()
		s.Net.Blocked = func(from, to unit.NodeID, _ wire.Message) bool { return late && from == witness && to == edge }
		s.Start(edge)
		s.Run(5 * time.Second)
	})
}

// The caller names no revision, so the edge cannot tell that it had lowered its rate since the snapshot.
func TestKnownIssueAClusterOfOneThatIsPutBackRenewsARateThatWasGivenUp(t *testing.T) {
	knownIssue(t, firstEdges(1, plan.TrustNever)(), func(s *stage) bool {
		id := s.viewers(holder, 1)[0]
		putBack := s.snapshot(holder)
		s.obtain(time.Second, "a lower rate", holder, call.Request{Op: call.Modify, ID: id, Rate: unit.Mbps})
		putBack()
		s.Start(holder)
		renewed := false
		return s.Await(5*time.Second, 100*tick, func() bool {
			s.Ask(holder, call.Request{Op: call.Extend, ID: id, TTL: time.Hour}, func(a *call.Answer) { renewed = renewed || a.Reservation.Rate > unit.Mbps })
			return renewed
		})
	})
}

// The machine is forked between two processes, so both copies find the boot mark, and neither finds the other.
func TestKnownIssueAMachineThatIsForkedWithItsMemorySpendsItsQuotaTwice(t *testing.T) {
	knownIssue(t, eveningNetwork(plan.TrustNever)(), func(s *stage) bool {
		edge := s.outsider()
		s.stock(edge, 40)
		first, all := s.Machines[edge], 40*25*unit.Mbps
		first.Kill()
		second := s.Replace(edge)
		second.Disk.RollBack(first.Disk.Image())
		second.ShareBoot(first)
		s.StartOn(second)
		s.StartOn(first)
		s.Run(time.Second)
		return s.admitsOn(first, s.request("out", all, time.Minute)) && s.admitsOn(second, s.request("out", all, time.Minute))
	})
}

func TestKnownIssueAFleetThatIsPutBackForgetsALinkDown(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		all := s.Active()
		putBack := s.snapshot(all...)
		s.SetLinkDown(core, true)
		s.Run(time.Second)
		putBack()
		for _, id := range all {
			s.Machines[id].Disk.PutBack = true
			s.Start(id)
		}
		s.Run(2 * time.Second)
		s.refoundAll()
		for _, id := range all {
			s.endEveryFence(id)
		}
		s.Run(call.DeadTime)
		r := s.request("out", unit.Mbps, time.Second)
		s.knownIssue(s.Await(2*time.Second, tick, func() bool { return s.ask(holder, r).Outcome == call.OK }), "it admits on the link that was declared down")
	})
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
		return s.grantsTwice(rival, func() {
			s.Isolate([]unit.NodeID{holder})
			s.Run(10 * tick) // What it has sent arrives.
		}, append(s.Plan().Hosts(), rival, rival+1)...)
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

func TestKnownIssueATrustedDriveThatDropsASyncUnheardForgets(t *testing.T) {
	knownBreach(t, eveningNetwork(plan.TrustAlways), check.UnbackedQuota, func(s *stage, drops bool) {
		edge := s.outsider()
		heal := s.stock(edge, 10)
		s.viewers(edge, 1)
		s.Machines[edge].Crash(powerLoss)
		if heal(); drops {
			s.startWithoutLastSyncs(edge, 1)
		}
		s.Start(edge)
		s.Run(5 * time.Second)
	})
}
