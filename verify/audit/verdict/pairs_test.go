package verdict

import (
	"fmt"

	"headroom/verify/audit/history"
)

// takeover pauses a's own node from 2 s to 4 s. Its standby claims the lead at the time, and admits from then on.
func (s *script) takeover(when float64) {
	s.Network.Pair("a")
	s.Ops[0].Half = "a"
	s.Faults = append(s.Faults, history.Fault{Kind: history.Pause, Half: "a", Start: at(2), Began: at(2), Ending: at(4), Ended: at(4)})
	s.Leads = []history.Lead{{Half: "a", Lead: 1}, {Half: "ab", Lead: 2, Done: at(when)}}
	for ; when < 6.2; when += 0.2 {
		s.admit(when, fmt.Sprint("a-", when), 1, when+0.1).Half = "ab"
	}
}

// lateClaim has a's own node last turn a call away at the time, and admit at 6.5 s. Its claim to lead again is heard at 7.1 s.
func (s *script) lateClaim(refusal float64) {
	s.takeover(2.5)
	s.Faults = append(s.Faults, history.Fault{Kind: history.Pause, Half: "ab", Start: at(6.3), Began: at(6.3), Ending: at(7), Ended: at(7)})
	s.fault(history.Cut, "cut", 6.95, 6.96)
	s.Leads = append(s.Leads, history.Lead{Half: "a", Lead: 3, Done: at(7.1)})
	s.admit(6.5, "a2", 1, 9).Half = "a"
	s.call(refusal, history.Get, "a1", history.NotLeader).Half = "a"
}

func (s *script) slowCall(half string) {
	s.takeover(2.5)
	op := s.refuse(3.1, "a2", 1, history.Uncertain)
	op.Half, op.First, op.Done = half, true, at(4.2)
}

// pausedStandby pauses the half that stands by from 2 s to 4 s. The leader admits throughout, and claims the same run until the time.
func (s *script) pausedStandby(until float64) {
	s.takeover(2.1)
	s.Faults[0].Half = "ab"
	s.Leads[1] = history.Lead{Half: "a", Lead: 1, Sent: at(until), Done: at(until)}
	for i := range s.Ops {
		s.Ops[i].Half = "a"
	}
}

// callAfterBothCrash has a call that is sent at the time wait for over a second. Both halves were back at 3 s, and first answer at 8 s.
func (s *script) callAfterBothCrash(when float64) {
	s.Network.Pair("a")
	s.Faults = append(s.Faults,
		history.Fault{Kind: history.Crash, Edges: []string{"a"}, Start: at(2), Began: at(2), Ending: at(3), Ended: at(3)},
		history.Fault{Kind: history.Shift, Start: at(4), Began: at(4), Ending: at(7), Ended: at(7)})
	op := s.refuse(when, "a2", 1, history.Uncertain)
	op.First, op.Done = true, at(when+1.1)
	s.admit(8, "a3", 1, 9)
}

func (s *script) wipedHalf() {
	s.takeover(2.1)
	s.Faults[0].Kind = history.DiskLoss
	s.admit(1.999, "a2", 1, 6).Half = "a"
}

var pairCases = []example{
	{"a standby takes over in a second", right, func(s *script) { s.takeover(2.99) }},
	{"it takes longer", SlowTakeover, func(s *script) { s.takeover(3.01) }},
	{"it takes as long after a crash", SlowTakeover, func(s *script) {
		s.takeover(2.31)
		s.Faults[0].Kind, s.Faults[0].Label = history.Crash, history.Kill
	}},
	{"it takes over for nothing", SlowTakeover, func(s *script) { s.takeover(2.5); s.Faults = nil }},
	{"the old leader turns a read away", right, func(s *script) { s.takeover(2.5); s.call(4.1, history.Get, "a1", history.NotLeader).Half = "a" }},
	{"it answers the read", Usurper, func(s *script) { s.takeover(2.5); s.show(4.1, history.Get, "a1", 60, 6).Half = "a" }},
	{"it answers once it leads again", right, func(s *script) {
		s.takeover(2.5)
		s.Leads = append(s.Leads, history.Lead{Half: "a", Lead: 3, Done: at(7)})
		s.fault(history.Degrade, "loss", 6.9, 7)
		s.admit(6.99, "a2", 1, 9).Half = "a"
	}},
	{"its claim to lead again is heard late", right, func(s *script) { s.lateClaim(6.4) }},
	{"it is heard seconds late", right, func(s *script) { s.lateClaim(6.4); s.Leads[2].Done = at(9.5); s.fault(history.Cut, "cut", 9.3, 9.4) }},
	{"it answers, and then still says that it does not lead", Usurper, func(s *script) { s.lateClaim(6.6) }},
	{"it answers, and then still claims no lead", Usurper, func(s *script) {
		s.lateClaim(6.4)
		s.Leads = append(s.Leads, history.Lead{Half: "a", Sent: at(6.6), Done: at(6.6)})
	}},
	{"the deposed half confirms before that claim is heard", Usurper, func(s *script) {
		s.lateClaim(6.4)
		s.Faults[1].Kind = history.Cut
		s.admit(6.7, "a3", 1, 9).Half = "ab"
	}},
	{"the leader turns a read away for nothing", Stalled, func(s *script) { s.takeover(2.5); s.call(6.1, history.Get, "a1", history.NotLeader).Half = "ab" }},
	{"a call waits for the frozen half", right, func(s *script) { s.slowCall("a") }},
	{"one waits as long at the half that has taken over", Stalled, func(s *script) { s.slowCall("ab") }},
	{"a call waits for two halves that have just started", right, func(s *script) { s.callAfterBothCrash(4.9) }},
	{"one waits as long after they should lead", Stalled, func(s *script) { s.callAfterBothCrash(5.1) }},
	{"the half that has taken over does not vouch yet", right, func(s *script) { s.takeover(2.5); s.unconfirmedAt(3) }},
	{"the leader does not vouch while its standby is paused", Unconfirmed, func(s *script) { s.pausedStandby(3.1); s.unconfirmedAt(3) }},
	{"it may have begun another run by then", right, func(s *script) { s.pausedStandby(2.9); s.unconfirmedAt(3) }},
	{"what it turned away takes effect", Phantom, func(s *script) {
		s.takeover(2.5)
		s.refuse(4.1, "a2", 1, history.NotLeader).Half = "a"
		s.show(4.2, history.Get, "a2", 1, 9.1).Half = "ab"
	}},
	{"a half's last admit outlives its disk", right, func(s *script) { s.wipedHalf(); s.show(5, history.Get, "a2", 1, 6) }},
	{"it is lost like a tail", EndedEarly, func(s *script) { s.wipedHalf(); s.call(5, history.Get, "a2", history.NotFound) }},
	{"its edge breaks", NeedlessDoubt, func(s *script) { s.wipedHalf(); s.admit(8, "a3", 1, 9).Incarnation++ }},
}
