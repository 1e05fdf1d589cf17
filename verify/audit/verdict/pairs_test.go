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

func (s *script) wipedHalf() {
	s.takeover(2.1)
	s.Faults[0].Kind = history.DiskLoss
	s.admit(1.999, "a2", 1, 6).Half = "a"
}

// withholding has the steward hold 1 kbps too little for a, and withhold so much, while b has 1 kbps live and nothing in the books.
func (s *script) withholding(withheld history.Kbps) {
	s.admit(1, "b1", 1, 6)
	s.Links = []history.LinkStatus{{Link: "wide", Leader: "c", Sent: at(3), Done: at(3), Quota: map[string]history.Kbps{"a": 59}, Withheld: withheld}}
}

// planned announces that b's path will also cross a link of 50 kbps from 12 s. So much is admitted past that, and released in time.
func (s *script) planned(kbps history.Kbps) {
	s.Network.Links["detour"] = history.Link{Capacity: 50}
	later := newScript().Network
	later.Edges[1].Paths["wide"] = []string{"wide", "detour"}
	s.Faults = append(s.Faults, history.Fault{Kind: history.Replanned, Plan: &later, Link: "detour", Announced: at(2), Start: at(12), Began: at(12), Ending: at(12), Ended: at(12)})
	s.admit(9, "b1", kbps, 13)
	s.call(11, history.Release, "b1", history.Released)
}

func (s *script) keptAhead(ttl float64) {
	op := s.refuse(10, "b2", 1, history.Rejected)
	op.First, op.TTL, op.Reason, op.Link = true, at(ttl), history.Kept, "detour"
}

// leadsPastLoss has b lead from the time until 3 s. The edge a starts on an empty disk at 1.5 s.
func (s *script) leadsPastLoss(from float64) {
	s.fault(history.DiskLoss, "wipe", 1.2, 1.5)
	s.staleMajority("a", "b")
	s.steward(from, 0)
	s.steward(3, 0)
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
	{"it answers, and then still says that it does not lead", Usurper, func(s *script) { s.lateClaim(6.6) }},
	{"it answers, and then still claims no lead", Usurper, func(s *script) {
		s.lateClaim(6.4)
		s.Leads = append(s.Leads, history.Lead{Half: "a", Sent: at(6.6), Done: at(6.6)})
	}},
	{"what it turned away takes effect", Phantom, func(s *script) {
		s.takeover(2.5)
		s.refuse(4.1, "a2", 1, history.NotLeader).Half = "a"
		s.show(4.2, history.Get, "a2", 1, 9.1).Half = "ab"
	}},
	{"a half's last admit outlives its disk", right, func(s *script) { s.wipedHalf(); s.show(5, history.Get, "a2", 1, 6) }},
	{"it is lost like a tail", EndedEarly, func(s *script) { s.wipedHalf(); s.call(5, history.Get, "a2", history.NotFound) }},
	{"its edge breaks", NeedlessDoubt, func(s *script) { s.wipedHalf(); s.admit(8, "a3", 1, 9).Incarnation++ }},

	{"two lost grants are withheld", right, func(s *script) { s.withholding(2) }},
	{"only one of them is", Unbacked, func(s *script) { s.withholding(1) }},
	{"the books were asked for before the second", right, func(s *script) { s.withholding(1); s.Links[0].Sent = at(0.9) }},
	{"they were asked for after it", Unbacked, func(s *script) { s.withholding(1); s.Links[0].Sent = at(1.1) }},
	{"more is withheld than may float", QuotaStuck, func(s *script) { s.withholding(3) }},

	{"a planned outage's link is promised whole", right, func(s *script) { s.planned(50) }},
	{"more is promised than it has", NoRoomKept, func(s *script) { s.planned(51) }},
	{"its room is kept at 95%", right, func(s *script) { s.planned(48); s.keptAhead(5) }},
	{"and below that", FalseRejects, func(s *script) { s.planned(47); s.keptAhead(5) }},
	{"and from what ends sooner", FalseRejects, func(s *script) { s.planned(48); s.keptAhead(1.9) }},

	{"a leader from before a lost disk has yet to stand down", right, func(s *script) { s.leadsPastLoss(1.4) }},
	{"it was elected after that disk came back", StaleVote, func(s *script) { s.leadsPastLoss(1.6) }},

	{"a hint reserves nothing", right, func(s *script) {
		s.call(2, history.Hint, "b1", history.Hinted)
		s.call(3, history.Get, "b1", history.NotFound)
	}},
	{"a hint reserves", Phantom, func(s *script) { s.call(2, history.Hint, "b1", history.Hinted); s.show(3, history.Get, "b1", 1, 4) }},
	{"a hint is rejected", WrongAnswer, func(s *script) { s.call(2, history.Hint, "b1", history.Rejected).Link = "wide" }},
}
