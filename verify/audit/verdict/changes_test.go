package verdict

import (
	"slices"

	"headroom/verify/audit/history"
)

// mended has a1 on its protection, and the link up again at 3 s.
func (s *script) mended() {
	s.fibreCut(100)
	s.Faults[0].Ending, s.Faults[0].Ended = at(3), at(3)
	onSpare(s.show(2.5, history.Get, "a1", 60, 6))
}

func (s *script) renamed() {
	plan := s.Network
	plan.Renamed = "wide"
	s.event(history.Fault{Kind: history.Replanned, Plan: &plan}, 2)
}

// twoFences has a lose its disk twice, and keeps what is restored at 5 s.
func (s *script) twoFences(label string) {
	s.fault(history.DiskLoss, "wipe", 2, 2.5)
	s.fault(history.DiskLoss, history.Reboot, 3.5, 4)
	s.event(history.Fault{Kind: history.FenceEnded, Label: label, Edges: []string{"a"}}, 5)
}

func (s *script) repeated(first history.Outcome) {
	op := s.admit(3, "b1", 10, 5)
	op.Outcome, op.Link, op.Repeated = first, "wide", true
	s.refuse(3, "b1", 10, history.Rejected).Repeat = true
}

func (s *script) unknownFrom(from, to float64) {
	for _, when := range []float64{from, to} {
		s.Links = append(s.Links, history.LinkStatus{Link: "baton", Leader: "a", Sent: at(when), Done: at(when), Unknown: []string{"a"}})
	}
}

// renewedBehind has a, in doubt, admit a new id and then answer the renewal of a restored one.
func (s *script) renewedBehind(renewal history.Outcome) {
	s.Network.Links[history.ByHand], s.Network.Edges[0].Paths[history.ByHand] = history.Link{Capacity: 100}, []string{history.ByHand}
	byHand := func(op *history.Op) *history.Op {
		op.Asked.Path, op.Got.Path = history.ByHand, history.ByHand
		return op
	}
	byHand(s.admit(1, "a2", 10, 6))
	s.fault(history.DiskLoss, history.Reboot, 2, 3)
	byHand(s.admit(4, "a3", 10, 8))
	op := byHand(s.show(5, history.Extend, "a2", 10, 9))
	op.Outcome, op.Link = renewal, history.ByHand
}

// failover kills the machine that leads the baton's steward, and has the baton passed on at the time.
func (s *script) failover(next float64) {
	s.Network.Stewards = []history.Machine{{ID: "m"}}
	s.batons(1, next, next+0.4, next+0.8, next+1.2, next+1.6, next+2)
	s.Links[0].Leader = "m"
	s.Faults = append(s.Faults, history.Fault{Kind: history.Crash, Machines: []string{"m"}, Start: at(2), Began: at(2), Ending: at(5), Ended: at(5)})
}

func (s *script) givesWay() {
	op := s.call(3, history.Extend, "a1", history.Rejected)
	op.Reason, op.Link = "REASON_LINK_FULL", "wide"
}

// extendedInRace has a plan send a2 and a rival's b1 to the spare link at 2 s, and a extend a2 where it lies a second later.
func (s *script) extendedInRace(class, rival, reason string) {
	s.Network.Links["spare"] = history.Link{Capacity: 100, Thin: true}
	plan := s.Network
	plan.Edges = slices.Clone(plan.Edges)
	plan.Edges[0].Paths = map[string][]string{"wide": {"spare"}}
	plan.Edges[1].Paths = plan.Edges[0].Paths
	s.event(history.Fault{Kind: history.Replanned, Plan: &plan}, 2)
	other := s.admit(1, "b1", 1, 6)
	other.Tags.Class, other.Got.Class = rival, rival
	first := s.admit(1, "a2", 1, 6)
	first.Tags.Class, first.Got.Class = class, class
	refusal := s.refuse(2.2, "a3", 50, history.Rejected)
	refusal.Reason, refusal.Link = reason, "spare"
	got := &s.show(3, history.Extend, "a2", 1, 8).Got
	got.Class, got.Stranded = class, true
}

var changeCases = []example{
	{"an urgent call is extended while others fill its new link", right, func(s *script) { s.extendedInRace(history.Urgent, history.Ordinary, "REASON_LINK_FULL") }},
	{"an ordinary one is", WrongMove, func(s *script) { s.extendedInRace(history.Ordinary, history.Ordinary, "REASON_LINK_FULL") }},
	{"the urgent one is, beside room", WrongMove, func(s *script) { s.extendedInRace(history.Urgent, history.Ordinary, "REASON_QUOTA_ON_ITS_WAY") }},
	{"it is, though nobody there can give way", WrongMove, func(s *script) { s.extendedInRace(history.Urgent, history.Urgent, "REASON_LINK_FULL") }},
	{"moved home after link-up", right, func(s *script) { s.mended(); s.show(5.5, history.Get, "a1", 60, 6) }},
	{"left on its protection after link-up", SlowMove, func(s *script) { s.mended(); onSpare(s.show(5.5, history.Get, "a1", 60, 6)) }},
	{"moved home without room", Overbooked, func(s *script) { s.mended(); s.admit(4.1, "b1", 41, 8); s.show(4.5, history.Get, "a1", 60, 6) }},

	{"a new name", right, func(s *script) { s.renamed(); s.show(4.1, history.Get, "a1", 60, 6).Got.Renamed = true }},
	{"an old name", SlowPlan, func(s *script) { s.renamed(); s.show(4.1, history.Get, "a1", 60, 6) }},
	{"renamed without an event", WrongEvents, func(s *script) {
		s.renamed()
		s.show(4.1, history.Get, "a1", 60, 6).Got.Renamed = true
		s.feed(history.Admitted, history.Expired)
	}},

	{"every fence is ended", right, func(s *script) { s.twoFences("every"); s.steward(4.9, 12); s.steward(5.5, 0); s.admit(7, "b1", 60, 9) }},
	{"an earlier fence stays", right, func(s *script) { s.twoFences(history.KeepLatest); s.steward(7.5, 12) }},
	{"an earlier fence goes with the latest", EarlyReclaim, func(s *script) { s.twoFences(history.KeepLatest); s.admit(7, "b1", 60, 9) }},

	{"dropped by nobody", WrongEvents, func(s *script) { s.feed(history.Admitted, history.Dropped) }},

	{"a repeat ends a wait", right, func(s *script) { s.repeated(history.Rejected) }},
	{"admitted after its repeat was rejected", WrongAnswer, func(s *script) { s.repeated(history.Live) }},

	{"one transfer under an unknown fence", right, func(s *script) { s.batons(1, 3, 5); s.unknownFrom(2, 4) }},
	{"two transfers under it", EarlyReclaim, func(s *script) { s.batons(1, 3, 5); s.unknownFrom(2, 6) }},

	{"admitted within a lowered link", right, func(s *script) { s.lowered(70); s.admit(4.1, "b1", 10, 5).First = true }},
	{"admitted while it drains", Overbooked, func(s *script) { s.lowered(70); s.admit(4.1, "b1", 11, 5).First = true }},

	{"a renewal gives way on a lowered link", right, func(s *script) { s.lowered(50); s.givesWay() }},
	{"it gives way for nothing", Refused, func(s *script) { s.givesWay() }},
	{"a renewal comes first", right, func(s *script) { s.renewedBehind(history.Live) }},
	{"a renewal comes second", Refused, func(s *script) { s.renewedBehind(history.Rejected) }},

	{"a machine takes over in time", right, func(s *script) { s.failover(2.42) }},
	{"a machine takes over late", SlowRefill, func(s *script) { s.failover(2.43) }},
	{"an edge leads beside steward machines", WrongAnswer, func(s *script) { s.Network.Stewards = []history.Machine{{ID: "m"}}; s.steward(3, 0) }},
}
