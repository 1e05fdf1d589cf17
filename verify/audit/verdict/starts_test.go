package verdict

import (
	"time"

	"headroom/verify/audit/history"
)

func (s *script) wiped() { s.fault(history.DiskLoss, "wipe", 2, 3) }

// kept has a lose its disk at lost, and keeps what it restored at 4 s.
func (s *script) kept(lost float64) {
	s.fault(history.DiskLoss, "wipe", lost, 3)
	s.event(history.Fault{Kind: history.FenceEnded, Edges: []string{"a"}}, 4)
}

// crashedCutOff kills a inside a cut. It admits again so long after its restart.
func (s *script) crashedCutOff(after float64) {
	s.Edges[0].Horizons["wide"] = at(100)
	s.fault(history.Cut, "cut", 1.5, 6)
	s.fault(history.Crash, history.Kill, 2, 3)
	s.Faults[1].Ending = at(3.5 - after)
}

// stopped stops a, whose reservation lasts until 14 s.
func (s *script) stopped(quota history.Kbps) {
	s.show(1.5, history.Extend, "a1", 60, 14)
	s.fault(history.Crash, history.Stop, 2, 20)
	s.Links = append(s.Links, history.LinkStatus{Link: "wide", Sent: at(12.1), Done: at(12.1), Quota: map[string]history.Kbps{"a": quota}})
}

// reused has a1, which expires at 6 s, missed only at 40 s and admitted again, as by a starved load. Its steward holds nothing in between.
func (s *script) reused(when float64) {
	s.Length = 2 * time.Minute
	s.call(40, history.Get, "a1", history.NotFound)
	s.admit(when, "a1", 60, when+5)
	s.show(when+1, history.Get, "a1", 60, when+5)
	s.Links = append(s.Links, history.LinkStatus{Link: "wide", Sent: at(30), Done: at(30), Quota: map[string]history.Kbps{}})
}

// silentAfterFence shows a's fence until 11 s, and then a new leader that has yet to hear from a's new life.
func (s *script) silentAfterFence(when float64) {
	s.wiped()
	s.steward(4, 11)
	s.steward(when, 21)
	s.Links[len(s.Links)-1].Fenced = nil
	s.steward(when+0.2, 0)
}

// stoppedHolding has a steward still hold the bandwidth of that reservation.
func (s *script) stoppedHolding(when float64) {
	s.stopped(60)
	s.Links = append(s.Links,
		history.LinkStatus{Link: "wide", Sent: at(when), Done: at(when), Quota: map[string]history.Kbps{"a": 60}},
		history.LinkStatus{Link: "wide", Sent: at(17), Done: at(17)})
}

// elected shows a leader of a steward that has had just enough members since 2 s, and has each edge admit.
func (s *script) elected(when, admitted float64) {
	for _, id := range []string{"a2", "b2", "c2"} {
		s.admit(admitted, id, 1, 9).First = true
	}
	s.Faults = append(s.Faults, history.Fault{Kind: history.BareMajority, Link: "wide", Start: at(2), Began: at(2), Ending: at(5), Ended: at(5)})
	s.Links = append(s.Links, history.LinkStatus{Link: "wide", Leader: "a", Sent: at(when), Done: at(when)})
}

// forked clones a. Its original goes on from 3 s, is heard at 7 s, and admits ao.
func (s *script) forked(when float64) {
	s.fault(history.DiskLoss, "clone", 2, 3)
	s.Faults = append(s.Faults, history.Fault{Kind: history.Forked, Edges: []string{"a"}, Start: at(3.1), Began: at(3.1), Ending: at(7), Ended: at(7)})
	s.Exits = []history.Exit{{Node: "a", Status: history.Superseded}}
	s.admit(when, "ao", 60, when+3).Original = true
}

func (s *script) fencedAt(when float64) {
	s.Edges = append(s.Edges, history.EdgeStatus{Edge: "a", Done: at(when), Fenced: true, Horizons: map[string]time.Duration{}})
}

var startCases = []example{
	{"unconfirmed until a refounded steward answers", right, func(s *script) { s.event(history.Fault{Kind: history.Refounded}, 4); s.unconfirmedAt(4.005) }},
	{"unconfirmed before the refounding", Unconfirmed, func(s *script) { s.event(history.Fault{Kind: history.Refounded}, 4); s.unconfirmedAt(3.9) }},
	{"reserved a minute after its last release", right, func(s *script) {
		s.call(2, history.Release, "b1", history.Uncertain)
		s.call(30, history.Release, "b1", history.Released)
		s.admit(90.1, "b1", 10, 95)
	}},
	{"reserved a minute after its first release", Revived, func(s *script) {
		s.call(2, history.Release, "b1", history.Uncertain)
		s.call(30, history.Release, "b1", history.Released)
		s.admit(74, "b1", 10, 79)
	}},

	{"renewed", right, func(s *script) {
		s.wiped()
		s.show(4, history.Modify, "a1", 39, 6)
		s.show(5, history.Get, "a1", 39, 6)
	}},
	{"renewed without new quota", EarlyReclaim, func(s *script) { s.wiped(); s.show(4, history.Extend, "a1", 60, 8) }},
	{"a restored id cannot be renewed", WrongNotFound, func(s *script) { s.wiped(); s.call(4, history.Extend, "a1", history.Ended) }},
	{"a lost extension ends with the terms of a renewal", right, func(s *script) {
		s.show(1.95, history.Extend, "a1", 60, 7.9)
		s.kept(2)
		s.show(3.9, history.Modify, "a1", 39, 6)
		s.call(7, history.Get, "a1", history.NotFound)
	}},
	{"a lost extension is denied", WrongNotFound, func(s *script) {
		s.show(1.95, history.Extend, "a1", 60, 7.9)
		s.wiped()
		s.call(7, history.Get, "a1", history.NotFound)
	}},
	{"a renewal undoes an extension that a backup has", StaleAnswer, func(s *script) {
		s.show(1.5, history.Extend, "a1", 60, 7.5)
		s.wiped()
		s.show(4, history.Modify, "a1", 39, 6)
	}},
	{"a forgotten id is not live between its lives", right, func(s *script) {
		s.fault(history.DiskLoss, "wipe", 1.05, 3)
		s.admit(13, "b1", 100, 15)
		s.admit(63.1, "a1", 60, 68.1)
	}},
	{"vouched for after a rollback", EarlyReclaim, func(s *script) { s.fault(history.DiskLoss, "rollback", 2, 3); s.show(4, history.Get, "a1", 60, 6) }},
	{"a reboot takes the last 100 ms", NotRestored, func(s *script) {
		s.fault(history.DiskLoss, history.Reboot, 1.05, 3)
		s.call(4, history.Get, "a1", history.DataLoss)
	}},

	{"kept, and the rest freed", right, func(s *script) { s.kept(2); s.show(4.1, history.Get, "a1", 60, 6); s.admit(4.1, "b1", 40, 9) }},
	{"kept, and freed too", Overbooked, func(s *script) { s.kept(2); s.admit(4.1, "b1", 41, 9) }},
	{"kept, and still unconfirmed", Unconfirmed, func(s *script) {
		s.show(1.5, history.Extend, "a1", 60, 7)
		s.kept(2)
		s.show(6.1, history.Get, "a1", 60, 7).Got.Unconfirmed = true
	}},
	{"dropped although kept", WrongNotFound, func(s *script) { s.kept(2); s.call(4.1, history.Get, "a1", history.NotFound) }},
	{"lost with the disk, and freed by the operator's word", right, func(s *script) { s.kept(1.05); s.admit(4.1, "b1", 100, 9) }},
	{"a new life is silent after its fence", right, func(s *script) { s.silentAfterFence(11.1) }},
	{"it is so in the fence's place", EarlyReclaim, func(s *script) { s.silentAfterFence(8) }},
	{"a kept fence stays", QuotaStuck, func(s *script) { s.kept(2); s.steward(6.1, 12) }},
	{"a renewed id outlasts the fence's end", right, func(s *script) {
		s.unfenced("a")
		s.show(3.7, history.Modify, "a1", 39, 6)
		s.show(4.1, history.Get, "a1", 39, 6)
	}},
	{"a renewed id is dropped with the fence", WrongNotFound, func(s *script) {
		s.unfenced("a")
		s.show(3.7, history.Modify, "a1", 39, 6)
		s.call(4.1, history.Get, "a1", history.NotFound)
	}},

	{"fenced after a wipe", right, func(s *script) { s.wiped(); s.fencedAt(4) }},
	{"fenced after a clean stop", NeedlessDoubt, func(s *script) { s.fault(history.Crash, history.Stop, 2, 3); s.fencedAt(4) }},
	{"fenced long after the fence was kept", NeedlessDoubt, func(s *script) { s.kept(2); s.fencedAt(7) }},
	{"in doubt after a crash", NeedlessDoubt, func(s *script) {
		s.fault(history.Crash, history.Kill, 2, 3)
		s.call(4, history.Get, "a2", history.DataLoss)
	}},
	{"goes on cut off", right, func(s *script) { s.crashedCutOff(0.9) }},
	{"waits for the heal", SlowRestart, func(s *script) { s.crashedCutOff(1.1) }},
	{"slack given back", right, func(s *script) { s.stopped(60) }},
	{"more than the slack given back", Unbacked, func(s *script) { s.stopped(59); s.Links[0].Sent, s.Links[0].Done = at(5), at(5) }},
	{"that in a slow answer", Unbacked, func(s *script) { s.stopped(59); s.Links[0].Sent, s.Links[0].Done = at(3.5), at(5) }},
	{"nothing is held between two lives of an id", right, func(s *script) { s.reused(66.1) }},
	{"the second life comes too soon", Revived, func(s *script) { s.reused(65.9); s.Links = s.Links[:len(s.Links)-1] }},
	{"nothing is held for the second life", Unbacked, func(s *script) {
		s.reused(66.1)
		s.Links[len(s.Links)-1].Sent, s.Links[len(s.Links)-1].Done = at(68), at(68)
	}},
	{"a slow answer from before the admit", right, func(s *script) { s.stopped(59); s.Links[0].Sent, s.Links[0].Done = at(0.1), at(5) }},
	{"the rest given back", right, func(s *script) { s.stoppedHolding(15.9) }},
	{"the rest kept", QuotaStuck, func(s *script) { s.stoppedHolding(16.1) }},
	{"a bare majority elects", right, func(s *script) { s.elected(3.9, 3.9) }},
	{"its edges wait", SlowRestart, func(s *script) { s.elected(3.9, 4.1) }},
	{"a bare majority waits", SlowRefill, func(s *script) { s.elected(4.1, 3.9) }},
	{"slack kept", QuotaStuck, func(s *script) { s.stopped(61) }},

	{"the original reuses its quota", right, func(s *script) {
		s.forked(6.5)
		s.admit(6.5, "a2", 40, 9)
		s.call(6.6, history.Get, "ao", history.DataLoss)
	}},
	{"both copies spend one quota", Overbooked, func(s *script) { s.Edges = nil; s.forked(6.5); s.admit(6.5, "a2", 41, 9) }},
	{"the clone denies the original's admit", WrongNotFound, func(s *script) { s.forked(6.5); s.call(6.6, history.Get, "ao", history.NotFound) }},
	{"the original goes on once heard", SlowPlan, func(s *script) { s.forked(9.1) }},
}
