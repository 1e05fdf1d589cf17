package verdict

import (
	"fmt"
	"net/http"
	"slices"

	"headroom/verify/audit/history"
)

// batch is one on the ids b1, b2 and then b1 again, with these outcomes.
func (s *script) batch(when float64, call history.Call, outcomes ...history.Outcome) {
	for i, outcome := range outcomes {
		op := s.show(when, call, fmt.Sprint("b", 1+i%2), 10, 7)
		op.Outcome, op.Bundle, op.Atomic, op.Place = outcome, "b", call != history.Get, i+1
		if outcome != history.Live {
			op.Got, op.Link = history.Reservation{}, "wide"
		}
	}
}

func (s *script) lookAfterUnanswered(outcomes ...history.Outcome) {
	s.batch(2, history.Reserve, history.Uncertain, history.Uncertain)
	s.batch(3, history.Get, outcomes...)
}

// viewed has the viewer's reservations on b last from each time for 2 s, and a knock at 3 s for 10 kbps get the status.
func (s *script) viewed(status int, kbps history.Kbps, from ...float64) {
	feed := history.Feed{Edge: "b", Whole: true, To: at(20)}
	for i, when := range from {
		got := history.Reservation{ID: history.Viewer + []string{"1", "1~again-1"}[i], Terms: wide(kbps), Expires: at(when + 2)}
		feed.Events = append(feed.Events, history.Event{Sequence: uint64(i + 1), Kind: history.Admitted, At: at(when), Got: got})
	}
	s.Feeds = append(s.Feeds, feed)
	s.Knocks = []history.Knock{{Edge: "b", ID: history.Viewer + "1", Asked: wide(10), TTL: at(2), Sent: at(3), Done: at(3.001), Status: status}}
}

// exported has a target get a1's two events in this order.
func (s *script) exported(order ...int) *history.Export {
	whole := s.feed(history.Admitted, history.Expired)
	whole.Whole, whole.Events[0].At = true, at(1)
	if s.Faults != nil {
		whole.Events[1].Sequence = 900
	}
	export := history.Export{Gaps: map[string][]string{}}
	for _, i := range order {
		export.Events = append(export.Events, history.Delivery{Edge: "a", ID: fmt.Sprint("a/", i), Event: whole.Events[i]})
	}
	s.Exports = append(s.Exports, export)
	return &s.Exports[0]
}

var toldGap = []string{"a gap is possible: its events go on at 900"}

// exportedOverBreak has the target also get an event of that time, which a wipe at 2 s then took.
func (s *script) exportedOverBreak(lost float64, told []string) *history.Tail {
	s.fault(history.DiskLoss, "wipe", 2, 3)
	s.Ops = s.Ops[:1] // The admit after it has no events.
	s.Length = at(4)
	export := s.exported(0, 1)
	export.Events = slices.Insert(export.Events, 1, history.Delivery{Edge: "a", ID: "lost", Event: history.Event{Sequence: 2, At: at(lost)}})
	export.Gaps["a"], export.Undone = told, map[string][]history.Tail{"a": {{First: 2, Last: 899}}}
	return &export.Undone["a"][0]
}

func (s *script) slowThrough(gateway string) {
	s.Faults = append(s.Faults, history.Fault{Kind: history.GatewayDown, Gateway: "g1", Start: at(2), Began: at(2), Ending: at(5), Ended: at(5)})
	op := s.refuse(3, "b1", 1, history.Uncertain)
	op.First, op.Gateway, op.Done = true, gateway, at(4.5)
}

// squeezed lowers Refuge from 200 to 100 at 2 s, under sessions of 40: one Middle, and two Ordinary.
// Each renews every second for 4 s, until it is refused at its time.
func (s *script) squeezed(refused ...float64) {
	s.Network.MaxTTL, s.Network.Links[history.Refuge] = at(60), history.Link{Capacity: 200}
	s.Network.Edges[1].Paths[history.Refuge] = []string{history.Refuge}
	s.Faults = append(s.Faults, history.Fault{Kind: history.Lowered, Link: history.Refuge, Capacity: 100, Start: at(2), Began: at(2), Ending: at(20), Ended: at(20)})
	for i, class := range []string{history.Middle, history.Ordinary, history.Ordinary} {
		id, call := fmt.Sprint("b", i), history.Reserve
		for when := 1.0; when < refused[i]; when++ {
			op := s.show(when, call, id, 40, when+4)
			op.Got.Path, op.Got.Class = history.Refuge, class
			if call == history.Reserve {
				op.Asked, op.Tags, call = op.Got.Terms, op.Got.Tags, history.Extend
			}
		}
		if refused[i] < stays {
			op := s.call(refused[i], history.Extend, id, history.Rejected)
			op.Reason, op.Link = "REASON_LINK_FULL", history.Refuge
		}
	}
}

const stays = 21

// strandedSession has Steady down from 2 s under a Middle session, which is refused at 2.5 s, and then renewed on Refuge until the time.
func (s *script) strandedSession(until float64) {
	s.Network.MaxTTL, s.Network.Protect = at(60), map[string][]string{history.Steady: {history.Refuge}}
	s.Network.Links[history.Steady], s.Network.Links[history.Refuge] = history.Link{Capacity: 50}, history.Link{Capacity: 50}
	s.Network.Edges[1].Paths[history.Steady] = []string{history.Steady}
	s.Faults = append(s.Faults, history.Fault{Kind: history.LinkDown, Link: history.Steady, Start: at(2), Began: at(2), Ending: at(20), Ended: at(20)})
	first := s.admit(1, "b1", 40, 5)
	first.Asked.Path, first.Got.Path, first.Tags.Class, first.Got.Class = history.Steady, history.Steady, history.Middle, history.Middle
	refusal := s.call(2.5, history.Extend, "b1", history.Rejected)
	refusal.Reason, refusal.Link = "REASON_QUOTA_ON_ITS_WAY", history.Refuge
	for when := 3.0; when < until; when++ {
		got := &s.show(when, history.Extend, "b1", 40, when+4).Got
		got.Path, got.Class, got.Astray, got.Links = history.Steady, history.Middle, true, history.Refuge
	}
}

// phoned has a call granted at 3 s for 6 s, on links of 10 kbps, and booked until the time.
func (s *script) phoned(granted, booked history.Kbps, until float64) {
	feed := history.Feed{Edge: "b", Whole: true, To: at(20)}
	for i, link := range history.Directions {
		s.Network.Links[link] = history.Link{Capacity: 10}
		got := history.Reservation{ID: history.CallPrefix + "c/" + link, Terms: history.Terms{Path: link, Kbps: booked}, Expires: at(until)}
		feed.Events = append(feed.Events, history.Event{Sequence: uint64(i + 1), Kind: history.Admitted, At: at(3), Got: got})
	}
	s.Feeds = append(s.Feeds, feed)
	s.Exchanges = []history.Exchange{{Edge: "b", Session: "c", Kbps: granted, Sent: at(3), Done: at(3.001), Code: history.Granted, Lifetime: at(6)}}
}

// relayed is squeezed with only a group of 120, which gets a member for 4 s each second before the time.
func (s *script) relayed(until float64) {
	s.squeezed(stays, stays, stays)
	s.Ops = slices.DeleteFunc(s.Ops, func(op history.Op) bool { return op.Got.Path == history.Refuge })
	for when := 1.0; when < until; when++ {
		op := s.admit(when, fmt.Sprint("b", when), 120, when+4)
		op.Got.Path, op.Got.Group = history.Refuge, "g"
		op.Asked = op.Got.Terms
	}
}

var doorCases = []example{
	{"an atomic batch fails whole", right, func(s *script) { s.batch(2, history.Reserve, history.Aborted, history.Rejected) }},
	{"it fails in part", HalfBatch, func(s *script) { s.batch(2, history.Reserve, history.Live, history.Rejected) }},
	{"it fails for no reason", HalfBatch, func(s *script) { s.batch(2, history.Reserve, history.Aborted, history.Aborted) }},
	{"a failed one takes effect", Phantom, func(s *script) {
		s.batch(2, history.Reserve, history.Aborted, history.Rejected)
		s.show(3, history.Get, "b1", 10, 7)
	}},
	{"all of an unanswered one lands", right, func(s *script) { s.lookAfterUnanswered(history.Live, history.Live, history.Live) }},
	{"none of it lands", right, func(s *script) { s.lookAfterUnanswered(history.NotFound, history.NotFound, history.NotFound) }},
	{"it lands between the reads", right, func(s *script) { s.lookAfterUnanswered(history.NotFound, history.Live, history.Live) }},
	{"half of it lands", HalfBatch, func(s *script) { s.lookAfterUnanswered(history.Live, history.NotFound, history.Live) }},
	{"half of an extension lands", HalfBatch, func(s *script) {
		s.batch(2, history.Reserve, history.Live, history.Live)
		s.fault(history.Degrade, "loss", 2.4, 2.6)
		s.batch(2.5, history.Extend, history.Uncertain, history.Uncertain)
		s.batch(3, history.Get, history.Live, history.Live, history.Live)
		s.Ops[len(s.Ops)-2].Got.Expires = at(7.2)
	}},

	{"a call waits in a paused gateway", right, func(s *script) { s.slowThrough("g1") }},
	{"and in the other", Stalled, func(s *script) { s.slowThrough("g2") }},
	{"an answer breaks in a crash", right, func(s *script) {
		s.fault(history.Crash, history.Kill, 3, 4)
		s.call(3, history.Get, "a1", history.Uncertain).Garbled = true
	}},
	{"it breaks in settled time", WrongAnswer, func(s *script) { s.call(3, history.Get, "a1", history.Uncertain).Garbled = true }},
	{"none comes in settled time", Stalled, func(s *script) { s.call(3, history.Get, "a1", history.Uncertain) }},
	{"a viewer is admitted", right, func(s *script) { s.viewed(http.StatusNoContent, 10, 3) }},
	{"a viewer comes back", right, func(s *script) { s.viewed(http.StatusNoContent, 10, 0.5, 3) }},
	{"a viewer is charged twice", WrongGate, func(s *script) { s.viewed(http.StatusNoContent, 10, 1.5, 3) }},
	{"a viewer passes after its expiry", WrongGate, func(s *script) { s.viewed(http.StatusNoContent, 10, 0.5) }},
	{"a viewer passes at a lower rate", WrongGate, func(s *script) { s.viewed(http.StatusNoContent, 9, 3) }},
	{"a viewer is booked above all that it asked for", WrongGate, func(s *script) {
		s.viewed(http.StatusNoContent, 11, 9)
		s.Knocks[0].Sent, s.Knocks[0].Done = at(9), at(9.001)
	}},
	{"a viewer is booked lower in mid-piece", WrongGate, func(s *script) {
		s.viewed(http.StatusNoContent, 10, 3)
		feed := &s.Feeds[len(s.Feeds)-1]
		lowered := feed.Events[0].Got
		lowered.Kbps = 9
		feed.Events = append(feed.Events, history.Event{Sequence: 2, Kind: "CHANGED", At: at(3.5), Got: lowered})
	}},
	{"a viewer has half its ttl left", right, func(s *script) { s.viewed(http.StatusNoContent, 10, 2) }},
	{"a viewer is not renewed", WrongGate, func(s *script) { s.viewed(http.StatusNoContent, 10, 1.9) }},
	{"a viewer holds for too long", WrongGate, func(s *script) { s.viewed(http.StatusNoContent, 10, 3); s.Knocks[0].TTL = at(1.9) }},
	{"a live viewer is kept out", WrongGate, func(s *script) { s.viewed(http.StatusForbidden, 10, 2) }},
	{"it is told that its edge gave no answer", FalseRejects, func(s *script) { s.viewed(http.StatusForbidden, 10, 2); s.Knocks[0].Undecided = true }},
	{"it gets a status that the gate does not have", WrongGate, func(s *script) { s.viewed(http.StatusServiceUnavailable, 10, 2) }},
	{"a viewer is kept out beside room", WrongGate, func(s *script) { s.viewed(http.StatusForbidden, 10) }},
	{"a viewer is called wrong", WrongGate, func(s *script) { s.viewed(http.StatusBadRequest, 10) }},
	{"a viewer overbooks", Overbooked, func(s *script) { s.viewed(http.StatusNoContent, 41, 3); s.Knocks = nil }},

	{"a piece fills the link", right, func(s *script) { s.viewed(http.StatusNoContent, 40, 3); s.Knocks[0].Asked.Kbps, s.Feeds = 40, nil }},
	{"a piece overbooks it", Overbooked, func(s *script) { s.viewed(http.StatusNoContent, 40, 3); s.Knocks[0].Asked.Kbps, s.Feeds = 41, nil }},

	{"a call is booked", right, func(s *script) { s.phoned(10, 10, 9) }},
	{"no peer asked for it", WrongEvents, func(s *script) { s.phoned(10, 10, 9); s.Exchanges = nil }},
	{"it is booked too low", WrongCall, func(s *script) { s.phoned(10, 9, 9) }},
	{"it is booked too briefly", WrongCall, func(s *script) { s.phoned(10, 10, 8.9) }},
	{"it overbooks", Overbooked, func(s *script) { s.phoned(11, 11, 9) }},
	{"it is aborted after its lifetime", right, func(s *script) { s.phoned(10, 10, 9); s.Aborts = []history.Abort{{Session: "c", At: at(9)}} }},
	{"it is aborted before", WrongCall, func(s *script) { s.phoned(10, 10, 9); s.Aborts = []history.Abort{{Session: "c", At: at(8.9)}} }},
	{"it outlasts its termination", WrongCall, func(s *script) {
		s.phoned(10, 10, 9)
		s.Exchanges = append(s.Exchanges, history.Exchange{Edge: "b", Session: "c", Sent: at(5), Done: at(5.001), Code: history.Granted})
	}},

	{"exported, and once again", right, func(s *script) { s.exported(0, 1, 0, 1) }},
	{"an event is not exported", WrongExport, func(s *script) { s.exported(0) }},
	{"exported out of order", WrongExport, func(s *script) { s.exported(1, 0) }},
	{"exported with other terms", WrongExport, func(s *script) { s.exported(0, 1).Events[1].Got.Kbps++ }},
	{"repeated under another id", WrongExport, func(s *script) { s.exported(0, 1, 1).Events[2].ID = "other" }},
	{"two events have one id", WrongExport, func(s *script) { s.exported(0, 1).Events[1].ID = "a/0" }},
	{"a gap is told", right, func(s *script) { s.exportedOverBreak(1.95, toldGap) }},
	{"a gap is not told", WrongExport, func(s *script) { s.exportedOverBreak(1.95, nil) }},
	{"an undone event is not taken back", WrongExport, func(s *script) { s.exportedOverBreak(1.95, toldGap).First++ }},
	{"a sound event is taken back", WrongExport, func(s *script) { s.exportedOverBreak(1.95, toldGap).First-- }},
	{"an exported event of no tail is gone", WrongExport, func(s *script) { s.exportedOverBreak(1.8, toldGap) }},
	{"a gap is made up", WrongExport, func(s *script) { s.exported(0, 1).Gaps["a"] = toldGap }},

	{"one lesser session gives way", right, func(s *script) { s.squeezed(stays, stays, 3) }},
	{"one too many does", WrongWay, func(s *script) { s.squeezed(stays, 3, 3) }},
	{"the more important one does", WrongWay, func(s *script) { s.squeezed(3, stays, stays) }},
	{"it is renewed between two refusals", SlowWay, func(s *script) {
		s.squeezed(stays, stays, 4)
		op := s.call(2.5, history.Extend, "b2", history.Rejected)
		op.Reason, op.Link = "REASON_LINK_FULL", history.Refuge
	}},
	{"it gives way late", SlowWay, func(s *script) { s.squeezed(stays, stays, 10) }},
	{"a stranded session tries again", right, func(s *script) { s.strandedSession(stays) }},
	{"it is told that there is no room", WrongWay, func(s *script) {
		s.strandedSession(stays)
		s.Ops[slices.IndexFunc(s.Ops, func(op history.Op) bool { return op.Link == history.Refuge })].Reason = "REASON_LINK_FULL"
	}},
	{"it is extended where it lies, with nobody in its way", WrongMove, func(s *script) {
		s.strandedSession(stays)
		got := &s.show(2.7, history.Extend, "b1", 40, 6.7).Got
		got.Path, got.Class, got.Stranded = history.Steady, history.Middle, true
	}},
	{"a session gives way far from the cut", Refused, func(s *script) { s.strandedSession(stays); s.givesWay() }},
	{"a group's new members stop in time", right, func(s *script) { s.relayed(8) }},
	{"they go on", WrongWay, func(s *script) { s.relayed(10) }},
	{"it lapses", WrongWay, func(s *script) { s.strandedSession(0) }},
	{"none does", SlowWay, func(s *script) { s.squeezed(stays, stays, stays) }},
}
