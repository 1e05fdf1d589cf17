package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// In these stories an edge answers from its own state, which lacks what would change the answer. All are expected to fail.

// admitsOn reports whether a machine admits a request, which the checker may take for a violation.
func (s *stage) admitsOn(m *world.Machine, r call.Request) (admitted bool) {
	s.AskOn(m, r, func(a *call.Answer) { admitted = a.Outcome == call.OK })
	s.Run(100 * time.Millisecond)
	return admitted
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

func TestKnownIssueAnEdgeThatIsCutOffAdmitsOnALinkThatIsDown(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		heal := s.stock(edge, 10)
		s.SetLinkDown(core, true)
		s.Run(5 * time.Second)
		s.knownIssue(s.admitsOn(s.Machines[edge], s.request("out", unit.Mbps, time.Second)), "it admits on the link 5 s after the order")
		s.SetLinkDown(core, false)
		heal()
	})
}

func TestKnownIssueAModifyWithNoRevisionUndoesALaterOne(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		id := s.viewers(edge, 1)[0]
		earlier := call.Request{Op: call.Modify, ID: id, Rate: 5 * unit.Mbps}
		s.obtain(time.Second, "the earlier change", edge, earlier)
		s.obtain(time.Second, "the later change", edge, call.Request{Op: call.Modify, ID: id, Rate: 10 * unit.Mbps})
		s.knownIssue(s.ask(edge, earlier).Outcome == call.OK, "a copy of the earlier change, held up on its way, is applied")
	})
}

func TestKnownIssueAReserveThatIsOverAMinuteLateRevivesItsID(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, r := s.outsider(), s.request("out", unit.Mbps, time.Minute)
		s.obtain(time.Second, "an admit", edge, r)
		s.obtain(time.Second, "a release", edge, call.Request{Op: call.Release, ID: r.ID})
		s.Run(3 * time.Minute)
		s.knownIssue(s.Await(2*time.Second, tick, func() bool { return s.ask(edge, r).Outcome == call.OK }), "a copy of the Reserve is admitted")
	})
}

func TestKnownIssueTheReleaseOfAnUnknownIDNeedsMoreThanOneStewardAndOneBackup(t *testing.T) {
	scriptOn(t, separateStewards, 2, func(s *stage) {
		edge, live := s.outsider(), s.request("home", unit.Mbps, time.Hour)
		s.obtain(time.Second, "an admit", edge, live)
		s.stop(edge)
		s.startApartFrom(edge, core)
		apart, backup := s.Net.Blocked, s.Plan().Nodes[edge].Backups[0]
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return apart(from, to, m) || from == edge && to == backup && ships(m)
		}
		s.Run(5 * time.Second)
		s.obtain(time.Second, "the release of a live id", edge, call.Request{Op: call.Release, ID: live.ID})
		s.knownIssue(s.ask(edge, call.Request{Op: call.Release, ID: "unknown"}).Outcome == call.Unavailable, "the release of an unknown id gives unavailable")
		s.Net.Blocked = nil
	})
}

// The edges take turns at half of the link. Each would have to hold that half beforehand, and only two can.
func TestKnownIssueAThinLinkRejectsWhileItHasRoom(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		round := func() (rejected int) {
			for _, edge := range s.Active() {
				r := s.request("out", capacity/2, time.Minute)
				if s.ask(edge, r).Outcome != call.OK {
					rejected++
				}
				s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
				s.Run(100 * time.Millisecond)
			}
			return rejected
		}
		for began := s.Now(); s.Now()-began < 15*time.Second; {
			round()
		}
		s.knownIssue(round() > 0, "after 15 s of steady demand, requests are rejected on an empty link")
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
			s.keepRestored(id)
		}
		s.Run(call.DeadTime)
		r := s.request("out", unit.Mbps, time.Second)
		s.knownIssue(s.Await(2*time.Second, tick, func() bool { return s.ask(holder, r).Outcome == call.OK }), "it admits on the link that was declared down")
	})
}
