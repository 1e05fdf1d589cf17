package verdict

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/verify/audit/history"
)

func at(seconds float64) time.Duration { return time.Duration(seconds*1000+0.5) * time.Millisecond }

// script writes records by hand, for edges a, b and c on a link of 100 kbps. Calls take 1 ms.
type script struct {
	history.Record
	hidesBreaks bool
}

func newScript() *script {
	s := &script{Record: history.Record{Length: time.Minute, Skew: 5 * time.Millisecond, Network: history.Network{
		MaxTTL: 6 * time.Second, Lease: 4 * time.Second,
		Links: map[string]history.Link{"wide": {Capacity: 100}, "baton": {Capacity: 100, Thin: true, Baton: []string{"b", "c"}}},
	}}}
	for _, id := range []string{"a", "b", "c"} {
		s.Network.Edges = append(s.Network.Edges, history.Edge{ID: id, Paths: map[string][]string{"wide": {"wide"}, "baton": {"baton"}}})
	}
	s.Edges = []history.EdgeStatus{{Edge: "a", Horizons: map[string]time.Duration{"wide": at(12)}, Backups: []string{"b"}}}
	return s
}

// call adds a call on an id, whose first letter is its edge. The result is valid until the next.
func (s *script) call(when float64, call history.Call, id string, outcome history.Outcome) *history.Op {
	s.Ops = append(s.Ops, history.Op{Call: call, Edge: id[:1], ID: id, Due: at(when), Sent: at(when), Done: at(when + 0.001), Outcome: outcome})
	return &s.Ops[len(s.Ops)-1]
}

func wide(kbps history.Kbps) history.Terms { return history.Terms{Path: "wide", Kbps: kbps} }

func (s *script) show(when float64, call history.Call, id string, kbps history.Kbps, expires float64) *history.Op {
	op := s.call(when, call, id, history.Live)
	op.Got = history.Reservation{ID: id, Terms: wide(kbps), Expires: at(expires)}
	if call == history.Reserve || call == history.Modify {
		op.Asked = wide(kbps)
	}
	if call == history.Reserve || call == history.Extend {
		op.TTL = at(expires - when)
	}
	return op
}

func (s *script) admit(when float64, id string, kbps history.Kbps, expires float64) *history.Op {
	return s.show(when, history.Reserve, id, kbps, expires)
}

func (s *script) refuse(when float64, id string, kbps history.Kbps, outcome history.Outcome) *history.Op {
	op := s.call(when, history.Reserve, id, outcome)
	op.Asked, op.TTL, op.Link = wide(kbps), at(5), "wide"
	return op
}

// fault is one on edge a, which admits again soon after.
func (s *script) fault(kind history.FaultKind, label string, from, to float64) {
	s.Faults = append(s.Faults, history.Fault{Kind: kind, Label: label, Edges: []string{"a"}, Start: at(from), Began: at(from + 0.01), Ending: at(to), Ended: at(to + 0.01)})
	s.admit(to+0.5, fmt.Sprint("a-after-", to), 1, to+0.6).First = true
}

func (s *script) outage(from, to float64) {
	s.fault(history.Crash, "kill", from, to)
	s.Faults[0].Edges = []string{"a", "b", "c"}
	s.admit(to+0.5, "b-after", 1, to+0.6).First = true
	s.admit(to+0.5, "c-after", 1, to+0.6).First = true
}

// blackoutInFence has a's fence, whose horizon is at 12 s, last seen at the time.
func (s *script) blackoutInFence(seen float64) {
	s.outage(7, 7.2)
	s.fault(history.DiskLoss, "wipe", 2, 3)
	s.steward(seen, 12)
}

func (s *script) steward(when, frozenUntil float64) {
	seen := history.LinkStatus{Link: "wide", Leader: "b", Sent: at(when), Done: at(when)}
	if frozenUntil > 0 {
		seen.Fenced = []string{"a"}
		seen.Holders, seen.Frozen = []string{"a"}, map[string]time.Duration{"a": at(frozenUntil)}
	}
	s.Links = append(s.Links, seen)
}

// unfrozen is a wipe after which a's quota is shown frozen, and then not.
func (s *script) unfrozen(holders ...string) {
	s.fault(history.DiskLoss, "wipe", 2, 3)
	s.steward(2.5, 12)
	s.steward(3.1, 0)
	s.Links[1].Holders = holders
}

func (s *script) staleMajority(edges ...string) {
	s.Faults = append(s.Faults, history.Fault{Kind: history.StaleMajority, Edges: edges, Link: "wide", Start: at(2), Began: at(2), Ending: at(6), Ended: at(6)})
}

func (s *script) lowered(to history.Kbps) {
	s.Faults = append(s.Faults, history.Fault{Kind: history.Lowered, Link: "wide", Capacity: to, Start: at(2), Began: at(2), Ending: at(20), Ended: at(20)})
}

func (s *script) batons(times ...float64) {
	s.Links = append(s.Links, history.LinkStatus{Link: "baton", Leader: "a"})
	for i, when := range times {
		op := s.admit(when, fmt.Sprint("bc"[i%2:i%2+1], i), 60, when+0.01)
		op.Asked.Path, op.Got.Path = "baton", "baton"
	}
}

// nameIncarnations has each answer name as many as its edge has had breaks.
func (s *script) nameIncarnations() {
	for i, op := range s.Ops {
		for _, f := range s.Faults {
			if fences(f) && f.Hits(op.Edge) && f.Began < op.Sent && !s.hidesBreaks {
				s.Ops[i].Incarnation++
			}
		}
	}
}

const right Name = ""

// expect wants the record to be right, or to show just one kind of violation.
func (s *script) expect(t *testing.T, only Name) {
	t.Helper()
	s.nameIncarnations()
	found := Judge(&s.Record).Violations
	delete(found, Empty)
	var want []Name
	if only != right {
		want = append(want, only)
	}
	if !slices.Equal(slices.Collect(maps.Keys(found)), want) {
		t.Errorf("want %v, got %v", want, found)
	}
}

type example struct {
	name  string
	want  Name
	write func(*script)
}

// Each wrong record stands beside a right one that differs as little as it can. All begin with
// a1, 60 kbps, admitted at 1 s until 6 s.
var cases = []example{
	{"link exactly full", right, func(s *script) { s.admit(2, "b1", 40, 5) }},
	{"one kbps over", Overbooked, func(s *script) { s.admit(2, "b1", 41, 5) }},
	{"admitted after an expiry", right, func(s *script) { s.admit(6, "b1", 60, 9) }},
	{"admitted in an extension", Overbooked, func(s *script) { s.show(2, history.Extend, "a1", 60, 8); s.admit(7, "b1", 60, 9) }},
	{"admitted after an unanswered release", right, func(s *script) {
		s.call(2, history.Release, "a1", history.Uncertain)
		s.admit(3, "b1", 60, 5)
		s.call(4, history.Get, "a1", history.NotFound)
	}},
	{"admitted after a release that was never sent", Overbooked, func(s *script) { s.call(2, history.Release, "a1", history.Unsent); s.admit(3, "b1", 60, 5) }},
	{"modified down", right, func(s *script) { s.show(2, history.Modify, "a1", 50, 6); s.admit(3, "b1", 50, 5) }},
	{"a slow listing shows a later raise", right, func(s *script) {
		s.admit(2, "b1", 10, 9)
		s.Listings = []history.Listing{{Edge: "b", Sent: at(1.5), Done: at(8), Items: []history.Reservation{s.show(7, history.Modify, "b1", 50, 9).Got}}}
	}},
	{"modified up", Overbooked, func(s *script) { s.admit(2, "b1", 40, 5); s.show(3, history.Modify, "a1", 61, 6) }},
	{"an unanswered admit that shows up", Overbooked, func(s *script) { s.refuse(2, "b1", 60, history.Uncertain); s.show(3, history.Get, "b1", 60, 7) }},

	{"gone at its expiry", right, func(s *script) { s.call(6, history.Get, "a1", history.NotFound) }},
	{"gone before it", EndedEarly, func(s *script) { s.call(5.9, history.Get, "a1", history.NotFound) }},
	{"repeat rejected", EndedEarly, func(s *script) { s.refuse(2, "a1", 60, history.Rejected) }},
	{"missing from an incomplete list", right, func(s *script) {
		s.Listings = []history.Listing{{Edge: "a", Sent: at(2), Done: at(2), Incomplete: true}}
	}},
	{"missing from a list", EndedEarly, func(s *script) { s.Listings = []history.Listing{{Edge: "a", Sent: at(2), Done: at(2)}} }},
	{"listed twice", WrongAnswer, func(s *script) {
		s.Listings = []history.Listing{{Edge: "a", Sent: at(2), Done: at(2), Items: []history.Reservation{s.Ops[0].Got, s.Ops[0].Got}}}
	}},
	{"unavailable after a crash", right, func(s *script) { s.fault(history.Crash, "kill", 2, 3); s.call(4, history.Get, "a1", history.Uncertain) }},
	{"gone after a crash", Lost, func(s *script) { s.fault(history.Crash, "kill", 2, 3); s.call(4, history.Get, "a1", history.NotFound) }},
	{"data_loss with a sound disk", Lost, func(s *script) {
		s.fault(history.DiskLoss, history.Corrupt, 0.1, 0.2) // so that doubt in itself is no violation
		s.fault(history.Crash, "kill", 2, 3)
		s.call(4, history.Get, "a1", history.DataLoss)
	}},

	{"a fence outlasts its horizon by a later blackout", LimitLateQuota, func(s *script) { s.blackoutInFence(15) }},
	{"and by more", QuotaStuck, func(s *script) { s.blackoutInFence(16) }},
	{"wiped within 100 ms", right, func(s *script) {
		s.fault(history.DiskLoss, "wipe", 1.09, 3)
		s.call(4, history.Get, "a1", history.DataLoss)
	}},
	{"wiped after 100 ms", NotRestored, func(s *script) {
		s.fault(history.DiskLoss, "wipe", 1.11, 3)
		s.call(4, history.Get, "a1", history.DataLoss)
	}},
	{"wiped while cut off", right, func(s *script) {
		s.fault(history.Cut, "cut", 0.5, 2.6)
		s.fault(history.DiskLoss, "wipe", 2, 3)
		s.call(4, history.Get, "a1", history.DataLoss)
	}},
	{"not_found after a wipe", WrongNotFound, func(s *script) {
		s.fault(history.DiskLoss, "wipe", 1.05, 3)
		s.call(4, history.Get, "a1", history.NotFound)
	}},
	{"repeat rejected after a wipe", StaleAnswer, func(s *script) { s.fault(history.DiskLoss, "wipe", 2, 3); s.refuse(3.1, "a1", 60, history.Rejected) }},
	{"an old disk answers", StaleAnswer, func(s *script) {
		s.call(1.5, history.Release, "a1", history.Released)
		s.fault(history.DiskLoss, "rollback", 2, 3)
		s.show(3.1, history.Get, "a1", 60, 6).Got.Unconfirmed = true
	}},
	{"restored and unconfirmed", right, func(s *script) {
		s.fault(history.DiskLoss, "wipe", 2, 3)
		s.show(4, history.Get, "a1", 60, 6).Got.Unconfirmed = true
	}},
	{"restored and vouched for without room beside its fence", EarlyReclaim, func(s *script) { s.fault(history.DiskLoss, "wipe", 2, 3); s.show(4, history.Get, "a1", 60, 6) }},
	{"vouched for before the wipe, and read late", right, func(s *script) {
		s.fault(history.DiskLoss, "wipe", 2, 3)
		s.show(2.009, history.Get, "a1", 60, 6).Done = at(3.1)
	}},
	{"vouched for in a call sent just after the kill", EarlyReclaim, func(s *script) {
		s.fault(history.DiskLoss, "wipe", 2, 3)
		s.show(2.011, history.Get, "a1", 60, 6).Done = at(3.1)
	}},
	{"extended and still unconfirmed", WrongAnswer, func(s *script) {
		s.fault(history.DiskLoss, "wipe", 2, 3)
		s.show(4, history.Extend, "a1", 60, 8).Got.Unconfirmed = true
	}},
	{"modified and still unconfirmed", WrongAnswer, func(s *script) {
		s.fault(history.DiskLoss, "wipe", 2, 3)
		s.show(4, history.Modify, "a1", 50, 6).Got.Unconfirmed = true
	}},
	{"a forgotten id is used with other terms", right, func(s *script) {
		s.fault(history.DiskLoss, "wipe", 1.05, 2)
		s.admit(3, "a1", 30, 8)
		s.show(4, history.Get, "a1", 30, 8)
	}},

	{"live after its release", Revived, func(s *script) {
		s.call(2, history.Release, "a1", history.Released)
		s.show(3, history.Get, "a1", 60, 6)
	}},
	{"live after an unanswered release", right, func(s *script) {
		s.call(2, history.Release, "a1", history.Uncertain)
		s.show(3, history.Get, "a1", 60, 6)
	}},
	{"live after it was gone", Revived, func(s *script) {
		s.call(2, history.Release, "a1", history.Uncertain)
		s.call(3, history.Get, "a1", history.NotFound)
		s.show(4, history.Get, "a1", 60, 6)
	}},
	{"reserved after its release", Revived, func(s *script) { s.call(2, history.Release, "b1", history.Released); s.admit(50, "b1", 10, 55) }},
	{"live after its expiry", Revived, func(s *script) { s.show(6.1, history.Get, "a1", 60, 6) }},
	{"extended after its expiry", Revived, func(s *script) { s.show(7, history.Extend, "a1", 60, 9) }},
	{"reserved after its expiry", Revived, func(s *script) { s.admit(7, "a1", 60, 12) }},
	{"repeat moves the expiry", Revived, func(s *script) { s.admit(3, "a1", 60, 8) }},
	{"live after an unanswered extend", right, func(s *script) {
		s.fault(history.Degrade, "loss", 4.9, 5.1)
		s.call(5, history.Extend, "a1", history.Uncertain).TTL = at(4)
		s.show(7, history.Get, "a1", 60, 9)
	}},

	{"ttl cut", Shortened, func(s *script) { s.admit(2, "b1", 10, 5).TTL = at(3.1) }},
	{"ttl stretched", WrongTerms, func(s *script) { s.admit(2, "b1", 10, 5).TTL = at(2.9) }},
	{"extend shortens", Shortened, func(s *script) { s.show(2, history.Extend, "a1", 60, 4) }},
	{"extension undone", Shortened, func(s *script) { s.show(2, history.Extend, "a1", 60, 8); s.show(3, history.Get, "a1", 60, 6) }},
	{"modify undone", WrongTerms, func(s *script) { s.show(2, history.Modify, "a1", 50, 6); s.show(3, history.Get, "a1", 60, 6) }},
	{"unanswered modify applied", right, func(s *script) {
		s.call(2, history.Modify, "a1", history.Uncertain).Asked = wide(50)
		s.show(3, history.Get, "a1", 50, 6)
	}},
	{"rejected modify applied", WrongTerms, func(s *script) {
		op := s.call(2, history.Modify, "a1", history.Rejected)
		op.Asked, op.Link = wide(50), "wide"
		s.show(3, history.Get, "a1", 50, 6)
	}},
	{"rejected yet live", Phantom, func(s *script) { s.refuse(2, "b1", 10, history.Rejected); s.show(3, history.Get, "b1", 10, 7) }},
	{"shed yet live", Phantom, func(s *script) { s.refuse(2, "b1", 10, history.Shed); s.show(3, history.Get, "b1", 10, 7) }},
	{"shown on other links", WrongMove, func(s *script) { s.show(2, history.Get, "a1", 60, 6).Got.Astray = true }},
	{"other terms refused", right, func(s *script) { s.refuse(2, "a1", 61, history.Exists) }},
	{"the same terms refused", WrongAnswer, func(s *script) { s.refuse(2, "a1", 60, history.Exists) }},
	{"the terms of an unanswered admit refused", WrongAnswer, func(s *script) {
		s.refuse(2, "b1", 10, history.Uncertain)
		s.show(3, history.Get, "b1", 10, 7)
		s.refuse(4, "b1", 10, history.Exists)
	}},
	{"other terms than an unanswered admit's accepted", WrongAnswer, func(s *script) {
		s.refuse(2, "b1", 10, history.Uncertain)
		s.show(3, history.Get, "b1", 10, 7)
		s.admit(4, "b1", 10, 7).Asked = wide(11)
	}},
	{"rejection without a link", WrongAnswer, func(s *script) { s.refuse(2, "b1", 50, history.Rejected).Link = "" }},

	{"quota used after the horizon", right, func(s *script) { s.fault(history.Pause, "pause", 2, 20); s.admit(12.1, "b1", 60, 15) }},
	{"quota used before it", EarlyReclaim, func(s *script) { s.fault(history.Pause, "pause", 2, 20); s.admit(11.9, "b1", 60, 15) }},
	{"fenced quota used by the new life", EarlyReclaim, func(s *script) { s.fault(history.DiskLoss, "wipe", 2, 3); s.admit(8, "a2", 60, 11) }},
	{"shown back in time", right, func(s *script) {
		s.fault(history.Crash, "kill", 2, 20)
		s.steward(13, 12)
		s.steward(13.2, 0)
	}},
	{"shown back early", EarlyReclaim, func(s *script) {
		s.fault(history.Crash, "kill", 2, 20)
		s.steward(9, 12)
		s.steward(11, 0)
	}},
	{"shown as well just before its fence", right, func(s *script) { s.unfrozen("a"); s.steward(4, 12) }},
	{"shown as well long before its fence", EarlyReclaim, func(s *script) { s.unfrozen("a"); s.steward(4.2, 12) }},
	{"shown as well in a look that was slow", right, func(s *script) {
		s.unfrozen("a")
		s.Links[len(s.Links)-1].Done += time.Second
		s.steward(4.2, 12)
	}},
	{"shown as well and never fenced", EarlyReclaim, func(s *script) { s.unfrozen("a") }},
	{"shown without quota before its fence", EarlyReclaim, func(s *script) { s.unfrozen(); s.steward(4, 12) }},
	{"shown back late", QuotaStuck, func(s *script) { s.fault(history.Crash, "kill", 2, 20); s.steward(14.1, 12) }},
	{"a horizon past max_ttl and lease", QuotaStuck, func(s *script) { s.fault(history.Crash, "kill", 2, 20); s.steward(9, 12.2) }},
	{"late by an outage", LimitLateQuota, func(s *script) { s.outage(3, 8); s.steward(19, 12) }},
	{"later than that", QuotaStuck, func(s *script) { s.outage(3, 8); s.steward(20.5, 12) }},
	{"late by a pause", QuotaStuck, func(s *script) { s.outage(3, 8); s.Faults[0].Kind = history.Pause; s.steward(19, 12) }},
	{"never back", QuotaStuck, func(s *script) { s.steward(50, 12) }},

	{"the old leader is still seen", right, func(s *script) { s.staleMajority("a", "c"); s.steward(3, 0) }},
	{"a stale majority elects a leader", StaleVote, func(s *script) { s.staleMajority("b", "c"); s.steward(3, 0) }},
	{"a lowered link fills", right, func(s *script) { s.lowered(50); s.admit(11, "b1", 50, 15) }},
	{"a lowered link fills as before", Overbooked, func(s *script) { s.lowered(50); s.admit(11, "b1", 51, 15) }},

	{"rejected without room", right, func(s *script) { s.refuse(3, "b1", 41, history.Rejected).First = true }},
	{"rejected at 95%", right, func(s *script) { s.admit(2, "c1", 35, 6); s.refuse(3, "b1", 1, history.Rejected).First = true }},
	{"rejected at 94%", FalseRejects, func(s *script) { s.admit(2, "c1", 34, 6); s.refuse(3, "b1", 1, history.Rejected).First = true }},
	{"rejected just after an expiry", right, func(s *script) { s.refuse(6.06, "b1", 41, history.Rejected).First = true }},
	{"rejected once it is due to be freed", FalseRejects, func(s *script) { s.refuse(6.08, "b1", 41, history.Rejected).First = true }},
	{"no answer from a healthy edge", FalseRejects, func(s *script) { s.refuse(3, "b1", 1, history.Uncertain).First = true }},
	{"rejected just after a heal", right, func(s *script) {
		s.fault(history.Cut, "cut", 2, 3)
		s.refuse(4.9, "b1", 1, history.Rejected).First = true
	}},
	{"rejected 2 s after a heal", FalseRejects, func(s *script) {
		s.fault(history.Cut, "cut", 2, 3)
		s.refuse(5.1, "b1", 1, history.Rejected).First = true
	}},
	{"rejected once a dead edge's quota is due back", FalseRejects, func(s *script) {
		s.fault(history.Crash, "kill", 2, 20)
		s.refuse(14.1, "b1", 1, history.Rejected).First = true
	}},

	{"slow answer", SlowAnswers, func(s *script) { op := s.admit(3, "b1", 1, 5); op.First, op.Due = true, at(2.99) }},
	{"slower while cut off", SlowCutOff, func(s *script) {
		s.fault(history.Cut, "cut", 2, 5)
		s.admit(3, "b1", 1, 5).First = true
		op := s.admit(3, "a2", 1, 5)
		op.First, op.Done = true, at(3.004)
	}},
	{"no admits while cut off", StopsCutOff, func(s *script) {
		s.fault(history.Cut, "cut", 2, 5)
		s.refuse(3, "a2", 1, history.Rejected).First = true
	}},
	{"slow restart", SlowRestart, func(s *script) { s.fault(history.Crash, "kill", 2, 3); s.Faults[0].Ending = at(2.4) }},
	{"refills resume", right, func(s *script) { s.fault(history.Crash, "kill", 2, 3); s.batons(1, 1.9, 2.9, 3.5, 4.1) }},
	{"refills stall", SlowRefill, func(s *script) { s.fault(history.Crash, "kill", 2, 3); s.batons(1, 1.9, 3.1, 3.5, 4.1) }},
}

func TestNamesEachViolation(t *testing.T) {
	for _, c := range slices.Concat(cases, adviceCases, operatorCases, startCases, featureCases, changeCases, tailCases, tenantCases, doorCases, pairCases, waitCases, aloneCases, detourCases) {
		t.Run(c.name, func(t *testing.T) {
			s := newScript()
			s.admit(1, "a1", 60, 6)
			c.write(s)
			s.expect(t, c.want)
		})
	}
}

func TestRefusesEmptyPasses(t *testing.T) {
	s := newScript()
	s.fault(history.Crash, "kill", 2, 4)
	s.admit(3, "a1", 10, 6)
	found := strings.Join(Judge(&s.Record, Reclaims).Violations[Empty], "\n")
	for _, lacking := range []string{transfers, fullLinks, liveReads, Reclaims, "did not land"} {
		if !strings.Contains(found, lacking) {
			t.Errorf("no complaint of %q in:\n%s", lacking, found)
		}
	}
}

func TestSlowDiskLeavesLatencyUnjudged(t *testing.T) {
	s := newScript()
	s.Syncs = []time.Duration{10 * time.Millisecond}
	if judged := Judge(&s.Record).Evidence[LatenciesJudged]; judged != 0 {
		t.Errorf("%d latencies were judged", judged)
	}
}

func TestASlowControlExplainsButDoesNotExcuse(t *testing.T) {
	s := newScript()
	for i, when := range []float64{3.01, 4.01, 5.01} {
		op := s.admit(when, fmt.Sprint("b", i), 1, 9)
		op.First, op.Done = true, at(when+0.02)
	}
	s.Ops[0].Sent = at(3.029)
	s.Ops[0].TTL -= at(0.019)
	s.Echoes = []history.Echo{{Due: at(4), Done: at(4.03)}, {Due: at(5), Done: at(5.001)}}
	v := Judge(&s.Record)
	const want = "1 only for being sent late, 1 in a tenth of a second when the bare write was too, and 1 not"
	if figures := strings.Join(v.Figures, "\n"); !strings.Contains(figures, want) || len(v.Violations[SlowAnswers]) != 1 {
		t.Errorf("got %v and:\n%s", v.Violations, figures)
	}
}

func TestSaysWhenQuotaIsNeverSeenBack(t *testing.T) {
	s := newScript()
	s.fault(history.Crash, "kill", 2, 13.5)
	s.steward(13, 12)
	if figures := strings.Join(Judge(&s.Record).Figures, "\n"); !strings.Contains(figures, "quota never seen back") {
		t.Errorf("got:\n%s", figures)
	}
}

func TestAnUpgradeCountsOnlyFaultsBetweenTwoReleases(t *testing.T) {
	for release, want := range map[string]int{"": 0, "newer": 1} {
		s := newScript()
		s.Edges[0].Release = release
		s.fault(history.Crash, history.Kill, 2, 3)
		if got := Judge(&s.Record).Evidence[MixedFaults]; got != want {
			t.Errorf("with a on the release %q, %d faults count, not %d", release, got, want)
		}
	}
}
