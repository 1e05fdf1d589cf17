package verdict

import "headroom/verify/audit/history"

// member admits an id of the group "tv" at 2 s or later, until 5 s.
func (s *script) member(when float64, id string, kbps history.Kbps) {
	op := s.admit(when, id, kbps, 5)
	op.Asked.Group, op.Got.Group = "tv", "tv"
}

func (s *script) refuseMember(kbps history.Kbps) {
	op := s.refuse(3, "b2", kbps, history.Rejected)
	op.Asked.Group, op.First = "tv", true
}

// classed limits the ordinary class to 80%, and admits b1.
func (s *script) classed(class string, kbps history.Kbps) *history.Op {
	s.Network.UpTo, s.Ops[0].Got.Class = 80, history.Ordinary
	op := s.admit(2, "b1", kbps, 5)
	op.Tags.Class, op.Got.Class = class, class
	return op
}

func (s *script) secondChoice(best, got history.Kbps) {
	op := s.admit(3, "b1", got, 5)
	op.Asked.Kbps, op.Fallback, op.First = best, 10, true
}

func (s *script) waited(seconds float64) {
	op := s.refuse(3, "b1", 10, history.Rejected)
	op.Wait, op.Done, op.Reason = at(0.2), at(3+seconds), "REASON_QUOTA_ON_ITS_WAY"
}

// feed gives a's events, each of which shows a1 as it was admitted.
func (s *script) feed(kinds ...string) *history.Feed {
	feed := history.Feed{Edge: "a", To: at(20)}
	for i, kind := range kinds {
		feed.Events = append(feed.Events, history.Event{Sequence: uint64(i + 1), Kind: kind, At: at(6), Got: s.Ops[0].Got})
	}
	s.Feeds = append(s.Feeds, feed)
	return &s.Feeds[0]
}

// fibreCut protects every path "wide" with a spare link, and has the link down from 2 s to 20 s.
func (s *script) fibreCut(spare history.Kbps) {
	s.Network.Links["spare"], s.Network.Protect = history.Link{Capacity: spare, Thin: true}, map[string][]string{"wide": {"spare"}}
	s.Faults = append(s.Faults, history.Fault{Kind: history.LinkDown, Link: "wide", Start: at(2), Began: at(2), Ending: at(20), Ended: at(20)})
}

func (s *script) strandedAt(when float64) { s.show(when, history.Get, "a1", 60, 6).Got.Stranded = true }

// strandedBehind has a1 stranded, since b1 takes 60 of the spare link's 100.
func (s *script) strandedBehind() {
	s.fibreCut(100)
	onSpare(s.admit(2.1, "b1", 60, 8))
	s.strandedAt(4.1)
	s.strandedAt(5)
}

var featureCases = []example{
	{"a group is charged once", right, func(s *script) { s.member(2, "b1", 40); s.member(3, "b2", 40) }},
	{"at its highest rate", Overbooked, func(s *script) { s.member(2, "b1", 40); s.member(3, "b2", 41) }},
	{"and once for each edge", Overbooked, func(s *script) { s.member(2, "b1", 40); s.member(3, "c1", 40) }},
	{"a group's charge is freed with its first member", Overbooked, func(s *script) {
		s.member(2, "b1", 40)
		s.member(2, "b2", 40)
		s.call(3, history.Release, "b1", history.Released)
		s.admit(4, "c1", 1, 5)
	}},
	{"a faster member is refused", right, func(s *script) { s.member(2, "b1", 40); s.refuseMember(41) }},
	{"a member of a flowing group is refused", Refused, func(s *script) { s.member(2, "b1", 40); s.refuseMember(40) }},
	{"shown out of its group", WrongTerms, func(s *script) { s.member(2, "b1", 40); s.show(3, history.Get, "b1", 40, 5) }},

	{"a class at its limit", right, func(s *script) { s.classed(history.Ordinary, 20) }},
	{"a class over its limit", Overbooked, func(s *script) { s.classed(history.Ordinary, 21) }},
	{"an urgent call in the band", right, func(s *script) { s.classed(history.Urgent, 40) }},
	{"an urgent call refused", Refused, func(s *script) {
		s.classed(history.Urgent, 39)
		op := s.refuse(3, "b2", 1, history.Rejected)
		op.Tags.Class, op.First = history.Urgent, true
	}},
	{"rejected at a class's limit", right, func(s *script) { s.classed(history.Ordinary, 16); s.refuse(3, "b2", 1, history.Rejected).First = true }},
	{"rejected below it", FalseRejects, func(s *script) { s.classed(history.Ordinary, 15); s.refuse(3, "b2", 1, history.Rejected).First = true }},
	{"shown in another class", WrongTerms, func(s *script) { s.classed(history.Urgent, 1).Got.Class = history.Ordinary }},
	{"shown with another owner", WrongTerms, func(s *script) { s.show(2, history.Get, "a1", 60, 6).Got.Owner = "x" }},
	{"left out of another owner's listing", right, func(s *script) { s.Listings = []history.Listing{{Edge: "a", Owner: "x", Sent: at(2), Done: at(2)}} }},
	{"listed for another owner", WrongAnswer, func(s *script) {
		s.Listings = []history.Listing{{Edge: "a", Owner: "x", Sent: at(2), Done: at(2), Items: []history.Reservation{s.Ops[0].Got}}}
	}},

	{"the second choice", right, func(s *script) { s.secondChoice(41, 10) }},
	{"the second choice with room for the first", FalseRejects, func(s *script) { s.secondChoice(20, 10) }},
	{"no choice at all", WrongTerms, func(s *script) { s.secondChoice(41, 11) }},
	{"waited its time", right, func(s *script) { s.waited(0.2) }},
	{"did not wait", WrongAnswer, func(s *script) { s.waited(0.1) }},
	{"waited too long", SlowWait, func(s *script) { s.waited(1.3) }},

	{"a life's events", right, func(s *script) { s.feed(history.Admitted, history.Expired) }},
	{"no events", WrongEvents, func(s *script) { s.feed() }},
	{"no event at its end", WrongEvents, func(s *script) { s.feed(history.Admitted) }},
	{"admitted twice", WrongEvents, func(s *script) { s.feed(history.Admitted, history.Admitted, history.Expired) }},
	{"expired twice", WrongEvents, func(s *script) { s.feed(history.Admitted, history.Expired, history.Expired) }},
	{"released by nobody", WrongEvents, func(s *script) { s.feed(history.Admitted, history.WasReleased) }},
	{"a release given as an expiry", WrongEvents, func(s *script) {
		s.call(2, history.Release, "a1", history.Released)
		s.feed(history.Admitted, history.Expired)
	}},
	{"expired early", WrongEvents, func(s *script) { s.feed(history.Admitted, history.Expired).Events[1].At = at(5) }},
	{"a change without an event", WrongEvents, func(s *script) { s.show(2, history.Modify, "a1", 50, 6); s.feed(history.Admitted, history.Expired) }},
	{"an event of an unknown id", WrongEvents, func(s *script) { s.feed(history.Admitted, history.Expired, history.Admitted).Events[2].Got.ID = "a9" }},
	{"a cursor lost in a crash", WrongEvents, func(s *script) {
		s.fault(history.Crash, history.Kill, 2, 3)
		s.feed(history.Admitted, history.Expired).Broken = at(3.1)
	}},

	{"moved", right, func(s *script) { s.fibreCut(60); onSpare(s.show(3, history.Get, "a1", 60, 6)) }},
	{"moved without room", Overbooked, func(s *script) { s.fibreCut(59); onSpare(s.show(3, history.Get, "a1", 60, 6)) }},
	{"moved before the cut", WrongMove, func(s *script) { s.fibreCut(60); onSpare(s.show(1.5, history.Get, "a1", 60, 6)) }},
	{"moved back", WrongMove, func(s *script) { s.fibreCut(60); onSpare(s.show(3, history.Get, "a1", 60, 6)); s.strandedAt(3.5) }},
	{"stranded before the cut", WrongMove, func(s *script) { s.fibreCut(60); s.strandedAt(1.5) }},
	{"evicted", EndedEarly, func(s *script) { s.fibreCut(59); s.call(5, history.Get, "a1", history.NotFound) }},
	{"left on the cut link", SlowMove, func(s *script) { s.fibreCut(60); s.show(4.1, history.Get, "a1", 60, 6) }},
	{"extended on the cut link", WrongMove, func(s *script) { s.fibreCut(60); s.show(3, history.Extend, "a1", 60, 8).Got.Stranded = true }},
	{"stranded for want of room", right, func(s *script) { s.strandedBehind() }},
	{"stranded with room", SlowMove, func(s *script) { s.fibreCut(200); s.strandedAt(5) }},
	{"overtaken by a new admit", WrongMove, func(s *script) {
		s.strandedBehind()
		s.call(4.2, history.Release, "b1", history.Released)
		op := s.admit(4.5, "a2", 60, 8)
		op.First = true
		onSpare(op)
	}},
}
