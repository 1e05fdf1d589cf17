package verdict

import (
	"slices"

	"headroom/verify/audit/history"
)

func (s *script) event(f history.Fault, when float64) {
	f.Start, f.Began, f.Ending, f.Ended = at(when), at(when+0.01), at(when+0.01), at(when+0.01)
	s.Faults = append(s.Faults, f)
}

// unfenced wipes a at 2 s, and ends the fence of the edge at 4 s.
func (s *script) unfenced(edge string) {
	s.fault(history.DiskLoss, "wipe", 2, 3)
	s.event(history.Fault{Kind: history.FenceEnded, Edges: []string{edge}}, 4)
}

func (s *script) refoundedTwice() {
	for _, when := range []float64{2, 8} {
		s.event(history.Fault{Kind: history.Refounded, Link: "baton"}, when)
	}
}

// detour moves a's path to a link of 50 kbps at 2 s.
func (s *script) detour() {
	s.Network.Links["spare"] = history.Link{Capacity: 50}
	plan := s.Network
	plan.Edges = slices.Clone(plan.Edges)
	plan.Edges[0].Paths = map[string][]string{"wide": {"spare"}}
	s.event(history.Fault{Kind: history.Replanned, Plan: &plan}, 2)
}

// putOff has a renewal wait for a link's steward, after a detour to a link that its reservation does not fit.
func (s *script) putOff(when float64, link string) {
	s.detour()
	op := s.call(when, history.Extend, "a1", history.Rejected)
	op.Reason, op.Link = history.CatchingUp, link
}

func onSpare(op *history.Op) { op.Got.Astray, op.Got.Links = true, "spare" }

func (s *script) removal(when float64, retired ...string) {
	plan := s.Network
	plan.Edges = plan.Edges[1:]
	s.event(history.Fault{Kind: history.Replanned, Edges: retired, Plan: &plan}, when)
}

func (s *script) addition(when float64) {
	s.event(history.Fault{Kind: history.Replanned, Plan: &s.Network}, when)
}

// inOrder makes the last calls one batch.
func (s *script) inOrder(calls int) {
	for i := range calls {
		s.Ops[len(s.Ops)-calls+i].Place = i + 1
	}
}

var operatorCases = []example{
	{"a renewal waits for a new link's steward", right, func(s *script) { s.putOff(2.1, "spare") }},
	{"it still waits for it after 2 s", Unconfirmed, func(s *script) { s.putOff(4.1, "spare") }},
	{"it waits for it before the plan", Unconfirmed, func(s *script) { s.putOff(1.9, "spare") }},
	{"it waits for the old link's", Unconfirmed, func(s *script) { s.putOff(2.1, "wide") }},
	{"quota used once its fence is ended", right, func(s *script) { s.unfenced("a"); s.admit(6.1, "b1", 100, 9) }},
	{"quota used before its fence is ended", EarlyReclaim, func(s *script) {
		s.unfenced("a")
		s.call(3.2, history.Release, "a1", history.Released)
		s.admit(3.9, "b1", 60, 9)
	}},
	{"quota used once another fence is ended", EarlyReclaim, func(s *script) { s.unfenced("c"); s.admit(7, "b1", 60, 9) }},
	{"dropped with its fence", WrongNotFound, func(s *script) { s.unfenced("a"); s.call(4.1, history.Get, "a1", history.NotFound) }},
	{"kept after its fence", right, func(s *script) { s.unfenced("a"); s.show(4.1, history.Get, "a1", 60, 6) }},
	{"a new admit is dropped with the fence", EndedEarly, func(s *script) {
		s.unfenced("a")
		s.admit(3.7, "a2", 10, 8)
		s.call(4.1, history.Get, "a2", history.NotFound)
	}},
	{"an ended fence stays", QuotaStuck, func(s *script) { s.unfenced("a"); s.steward(6.1, 12) }},
	{"rejected 2 s after a fence is ended", FalseRejects, func(s *script) { s.unfenced("a"); s.refuse(6.1, "b1", 1, history.Rejected).First = true }},

	{"a refounded steward moves quota", right, func(s *script) {
		s.event(history.Fault{Kind: history.Refounded, Link: "baton"}, 2)
		s.batons(1, 13.9)
	}},
	{"a refounded steward moves none", QuotaStuck, func(s *script) {
		s.event(history.Fault{Kind: history.Refounded, Link: "baton"}, 2)
		s.batons(1, 14.1)
	}},
	{"refounded again within the fence", right, func(s *script) { s.refoundedTwice(); s.batons(1, 19.9) }},
	{"refounded again, and then stuck", QuotaStuck, func(s *script) { s.refoundedTwice(); s.batons(1, 20.1) }},

	{"old and new routes side by side", right, func(s *script) {
		s.detour()
		s.strandedAt(3)
		onSpare(s.admit(3, "a2", 50, 8))
	}},
	{"the new route is overbooked", Overbooked, func(s *script) { s.detour(); onSpare(s.admit(3, "a2", 51, 8)) }},
	{"the old route is forgotten", Overbooked, func(s *script) { s.detour(); s.admit(3, "b1", 41, 8); s.strandedAt(3.5) }},
	{"the old route is free after a move", right, func(s *script) {
		s.detour()
		s.Network.Links["spare"] = history.Link{Capacity: 60}
		s.admit(2.5, "b1", 100, 8)
		onSpare(s.show(3, history.Get, "a1", 60, 6))
	}},
	{"the new route before it is applied", WrongMove, func(s *script) { s.detour(); onSpare(s.admit(1.5, "a2", 1, 8)) }},
	{"a reservation follows its path without room", Overbooked, func(s *script) { s.detour(); onSpare(s.show(3, history.Get, "a1", 60, 6)) }},
	{"it neither follows nor is stranded", SlowMove, func(s *script) { s.detour(); s.show(4.1, history.Get, "a1", 60, 6) }},
	{"a changed path rejects an extension", right, func(s *script) { s.detour(); s.call(5, history.Extend, "a1", history.Rejected).Link = "spare" }},
	{"a changed path ends a session", EndedEarly, func(s *script) { s.detour(); s.call(5, history.Extend, "a1", history.Ended) }},
	{"no extension on a removed path", right, func(s *script) { s.removal(2); s.call(5, history.Extend, "a1", history.Ended) }},
	{"no extension before it is removed", EndedEarly, func(s *script) { s.removal(2); s.call(1.5, history.Extend, "a1", history.Ended) }},
	{"extended on a removed path", SlowPlan, func(s *script) { s.removal(2); s.show(5, history.Extend, "a1", 60, 9) }},

	{"a removed edge has no paths", right, func(s *script) { s.removal(2); s.refuse(5, "a2", 1, history.Invalid).First = true }},
	{"a removed edge admits", SlowPlan, func(s *script) { s.removal(2); s.admit(5, "a2", 1, 9).First = true }},
	{"a removed edge forgets", EndedEarly, func(s *script) { s.removal(2); s.call(5, history.Get, "a1", history.NotFound) }},
	{"an edge that is back has no paths", WrongAnswer, func(s *script) { s.removal(2); s.addition(5); s.refuse(7.1, "a2", 1, history.Invalid) }},
	{"an old id on a new edge", right, func(s *script) { s.removal(7, "a"); s.addition(10); s.admit(11, "a1", 60, 16) }},
	{"an old id on an edge that is back", Revived, func(s *script) { s.removal(7); s.addition(10); s.admit(11, "a1", 60, 16) }},

	{"a batch in order", right, func(s *script) {
		s.show(2, history.Get, "a1", 60, 6)
		s.call(2, history.Release, "a1", history.Released)
		s.call(2, history.Get, "a1", history.NotFound)
		s.inOrder(3)
	}},
	{"a read overtakes a release", Revived, func(s *script) {
		s.call(2, history.Release, "a1", history.Released)
		s.show(2, history.Get, "a1", 60, 6)
		s.inOrder(2)
	}},
	{"a release overtakes a reserve that waits", WrongAnswer, func(s *script) {
		s.refuse(2, "a2", 1, history.Ended)
		s.call(2, history.Release, "a2", history.Released)
		s.inOrder(2)
	}},
	{"a release overtakes a read", EndedEarly, func(s *script) {
		s.call(2, history.Get, "a1", history.NotFound)
		s.call(2, history.Release, "a1", history.Released)
		s.inOrder(2)
	}},
}
