package verdict

import (
	"slices"

	"headroom/verify/audit/history"
)

func (s *script) unconfirmedAt(when float64) {
	s.show(when, history.Get, "a1", 60, 6).Got.Unconfirmed = true
}

// unconfirmedLater has a show a1 unconfirmed at 6.5 s, while so much is frozen.
func (s *script) unconfirmedLater(frozen history.Kbps) {
	s.show(1.5, history.Extend, "a1", 60, 7)
	s.Links = append(s.Links, history.LinkStatus{Link: "wide", Leader: "b", Sent: at(6), Done: at(6), FrozenKbps: frozen})
	s.show(6.5, history.Get, "a1", 60, 7).Got.Unconfirmed = true
}

// putOffLater is unconfirmedLater, and then has a refuse to vouch for a repeat.
func (s *script) putOffLater(frozen history.Kbps) {
	s.unconfirmedLater(frozen)
	s.refuse(6.6, "a1", 60, history.Rejected).Reason = history.CatchingUp
}

// tailOfTwo has a admit a2 and then a3 in the last 100 ms before a wipe, and restore the ones that are named.
func (s *script) tailOfTwo(restored ...string) {
	s.wiped()
	for i, id := range []string{"a2", "a3"} {
		s.admit(1.94+0.02*float64(i), id, 1, 7).Got.Revision = 1
		if slices.Contains(restored, id) {
			s.show(4, history.Get, id, 1, 7).Got.Revision = 1
		} else {
			s.call(4, history.Get, id, history.DataLoss)
		}
	}
}

// tailAfterA2 has a lose a2's admit, and show a4, which is older, as a later call left it or as it was before.
func (s *script) tailAfterA2(kbps history.Kbps) {
	s.admit(1, "a4", 5, 7).Got.Revision = 1
	s.show(1.98, history.Modify, "a4", 4, 7).Got.Revision = 2
	s.tailOfTwo()
	s.show(4, history.Get, "a4", kbps, 7).Got.Revision = uint64(6 - kbps)
}

func (s *script) extendA4(revision uint64, outcome history.Outcome) {
	s.tailAfterA2(5)
	op := s.show(4.5, history.Extend, "a4", 5, 8)
	op.Outcome, op.Revision, op.Got.Revision = outcome, revision, 1
}

func (s *script) askAgain(outcome history.Outcome) {
	s.tailOfTwo()
	op := s.admit(4.5, "a3", 1, 9)
	op.Outcome, op.Revision = outcome, 1
}

// backupCrash is one of b, which is a's backup.
func (s *script) backupCrash(label string, from, to float64) {
	s.Faults = append(s.Faults, history.Fault{Kind: history.Crash, Label: label, Edges: []string{"b"}, Start: at(from), Began: at(from), Ending: at(to), Ended: at(to)})
}

// forgets has a wiped at 2.5 s, and then deny a1.
func (s *script) forgets() {
	s.fault(history.DiskLoss, "wipe", 2.5, 3)
	s.call(4, history.Get, "a1", history.DataLoss)
}

// rereads has a's follower read a1's admit and one event more before a wipe, and gives all the events afterwards.
func (s *script) rereads(second float64) (follower, whole *history.Feed) {
	s.admit(second, "a2", 1, 30)
	events := []history.Event{{Sequence: 1, Kind: history.Admitted, At: at(1), Got: s.Ops[0].Got}, {Sequence: 2, Kind: history.Admitted, At: at(second), Got: s.Ops[1].Got}}
	s.wiped()
	admit := history.Event{Sequence: 998, Kind: history.Admitted, At: at(3.5), Got: s.Ops[2].Got}
	end := history.Event{Sequence: 999, Kind: history.Expired, At: at(3.6), Got: s.Ops[2].Got}
	expiry := history.Event{Sequence: 1000, Kind: history.Expired, At: at(6), Got: s.Ops[0].Got}
	s.Feeds = []history.Feed{{Edge: "a", To: at(1.99), Events: events}, {Edge: "a", Whole: true, To: at(20), Events: append(slices.Clone(events), admit, end, expiry)}}
	return &s.Feeds[0], &s.Feeds[1]
}

func (s *script) losesEvent(second float64) {
	_, whole := s.rereads(second)
	whole.Events = slices.Delete(whole.Events, 1, 2)
}

// lostRelease has a1 released in the tail, its bandwidth taken by b, and the fence ended.
func (s *script) lostRelease() {
	s.call(1.95, history.Release, "a1", history.Released)
	s.admit(1.98, "b1", 60, 9)
	s.unfenced("a")
}

// admitsAfterFence has a admit nothing new until a fence of so much is ended.
func (s *script) admitsAfterFence(fence history.Kbps) {
	s.fault(history.DiskLoss, history.Reboot, 2, 3)
	s.Ops = s.Ops[:1]
	s.Links = append(s.Links, history.LinkStatus{Link: "wide", Leader: "b", Sent: at(3.5), Done: at(3.5), FrozenKbps: fence})
	s.event(history.Fault{Kind: history.FenceEnded, Edges: []string{"a"}}, 7)
	s.admit(7.1, "a2", 1, 9).First = true
}

func (s *script) lateInPause(id string) {
	s.fault(history.Pause, "pause", 2, 5)
	op := s.refuse(2.5, id, 1, history.Uncertain)
	op.First, op.Done = true, at(4.5)
}

var tailCases = []example{
	{"a tail of two admits", right, func(s *script) { s.tailOfTwo() }},
	{"a tail of one", right, func(s *script) { s.tailOfTwo("a2") }},
	{"an admit survives an earlier one", TornTail, func(s *script) { s.tailOfTwo("a3") }},
	{"a change goes with an earlier admit", right, func(s *script) { s.tailAfterA2(5) }},
	{"a change survives an earlier admit", TornTail, func(s *script) { s.tailAfterA2(4) }},
	{"an admit survives an earlier release", TornTail, func(s *script) {
		s.call(1.92, history.Release, "a1", history.Released)
		s.tailOfTwo("a2")
		s.unconfirmedAt(4)
	}},
	{"an admit survives an earlier extension", TornTail, func(s *script) {
		s.show(1.92, history.Extend, "a1", 60, 7)
		s.tailOfTwo("a2")
		s.unconfirmedAt(4)
	}},

	{"a lost revision gives data_loss", right, func(s *script) { s.extendA4(2, history.DataLoss) }},
	{"a lost revision passes", HiddenLoss, func(s *script) { s.extendA4(2, history.Live) }},
	{"a kept revision passes", right, func(s *script) { s.extendA4(1, history.Live) }},
	{"a kept revision gives data_loss", NotRestored, func(s *script) { s.extendA4(1, history.DataLoss) }},
	{"a lost admit is made again", right, func(s *script) { s.askAgain(history.Live) }},
	{"a lost admit is turned away", Refused, func(s *script) { s.askAgain(history.DataLoss) }},
	{"a break names no new incarnation", HiddenLoss, func(s *script) { s.wiped(); s.hidesBreaks = true }},
	{"a power loss names one", NeedlessDoubt, func(s *script) { s.fault(history.Crash, "power-off", 2, 3); s.Ops[1].Incarnation = 1 }},
	{"an unknown id is denied under a fence", WrongNotFound, func(s *script) { s.wiped(); s.call(7, history.Get, "a9", history.NotFound) }},
	{"it is denied after the fence", right, func(s *script) { s.wiped(); s.call(12.1, history.Get, "a9", history.NotFound) }},
	{"it gives data_loss long after the fence", NeedlessDoubt, func(s *script) { s.wiped(); s.call(18, history.Get, "a9", history.DataLoss) }},
	{"it gives data_loss after the fence is ended", NeedlessDoubt, func(s *script) { s.unfenced("a"); s.call(6.1, history.Get, "a9", history.DataLoss) }},

	{"a lost release outlasts the fence unconfirmed", right, func(s *script) { s.lostRelease(); s.unconfirmedAt(5) }},
	{"the fence's end confirms it", Overbooked, func(s *script) { s.lostRelease(); s.show(5, history.Get, "a1", 60, 6) }},
	{"put off for want of room beside its fence", right, func(s *script) { s.wiped(); s.putOffLater(35) }},
	{"put off with room beside it", Unconfirmed, func(s *script) { s.wiped(); s.putOffLater(34) }},
	{"unconfirmed while nobody asks", right, func(s *script) { s.wiped(); s.unconfirmedLater(34) }},
	{"the same after damage that may be a break", right, func(s *script) { s.fault(history.DiskLoss, history.Corrupt, 2, 3); s.unconfirmedLater(34) }},
	{"unconfirmed though it is new, and its admit went unanswered", Unconfirmed, func(s *script) {
		s.wiped()
		s.refuse(4, "a2", 1, history.Uncertain).TTL = at(3)
		s.show(6.5, history.Get, "a2", 1, 7).Got.Unconfirmed = true
	}},
	{"unconfirmed again with room", Unconfirmed, func(s *script) {
		s.wiped()
		s.admit(1.2, "a2", 1, 7)
		s.show(5, history.Extend, "a2", 1, 7)
		s.show(6.5, history.Get, "a2", 1, 7).Got.Unconfirmed = true
	}},
	{"unconfirmed long after a refounding", Unconfirmed, func(s *script) { s.event(history.Fault{Kind: history.Refounded}, 4); s.unconfirmedLater(35) }},
	{"unconfirmed long after a power loss", Unconfirmed, func(s *script) { s.fault(history.Crash, "power-off", 2, 3); s.unconfirmedAt(5.6) }},
	{"a repeat is put off after a break", right, func(s *script) { s.wiped(); s.refuse(4, "a1", 60, history.Rejected).Reason = history.CatchingUp }},
	{"a repeat is put off for no reason", Unconfirmed, func(s *script) { s.refuse(4, "a1", 60, history.Rejected).Reason = history.CatchingUp }},

	{"a rebooted edge waits for the heal", right, func(s *script) { s.fault(history.Cut, "cut", 1.5, 3.4); s.fault(history.Crash, "power-off", 2, 3) }},
	{"it answers while cut off", StaleAnswer, func(s *script) { s.fault(history.Cut, "cut", 1.5, 3.6); s.fault(history.Crash, "power-off", 2, 3) }},
	{"a break waits for a dark backup", right, func(s *script) { s.wiped(); s.backupCrash(history.Kill, 1.5, 3.4) }},
	{"it does not wait", StaleAnswer, func(s *script) { s.wiped(); s.backupCrash(history.Kill, 1.5, 3.6) }},
	{"it loses what the dark backup had", NotRestored, func(s *script) { s.forgets(); s.backupCrash(history.Kill, 1.5, 3.4) }},
	{"it loses that once the backup is given up", right, func(s *script) {
		s.forgets()
		s.backupCrash(history.Kill, 1.5, 9)
		s.event(history.Fault{Kind: history.GaveUp, Edges: []string{"a"}}, 3.4)
	}},
	{"the backup's power failed within a second", right, func(s *script) { s.forgets(); s.backupCrash("power-off", 2, 3.4) }},
	{"it failed later", NotRestored, func(s *script) { s.forgets(); s.backupCrash("power-off", 2.2, 3.4) }},

	{"events outlast a disk", right, func(s *script) { s.rereads(1.5) }},
	{"an event goes with the tail", right, func(s *script) { s.losesEvent(1.95); s.Feeds[0].Broken = at(3.1) }},
	{"an event goes that a backup had", WrongEvents, func(s *script) { s.losesEvent(1.5) }},
	{"a cursor goes that a backup had", WrongEvents, func(s *script) { follower, _ := s.rereads(1.5); follower.Broken = at(3.1) }},
	{"a restored event is another", WrongEvents, func(s *script) { _, whole := s.rereads(1.5); whole.Events[1].At++ }},
	{"the sequence does not leap at a break", WrongEvents, func(s *script) {
		_, whole := s.rereads(1.5)
		for i := range whole.Events {
			whole.Events[i].Sequence = uint64(i + 1)
		}
	}},
	{"it leaps without one", WrongEvents, func(s *script) { s.feed(history.Admitted, history.Expired).Events[1].Sequence++ }},

	{"a follower is given an event twice", WrongEvents, func(s *script) {
		follower, _ := s.rereads(1.5)
		s.Feeds = append(s.Feeds, history.Feed{Edge: "a", From: at(3.1), Events: follower.Events[:1]})
	}},

	{"nothing new fits beside a fence", right, func(s *script) { s.admitsAfterFence(41) }},
	{"nothing new is admitted, with room for it", SlowRestart, func(s *script) { s.admitsAfterFence(40) }},
	{"a paused edge answers late", right, func(s *script) { s.lateInPause("a2") }},
	{"its peer does", Stalled, func(s *script) { s.lateInPause("b1") }},

	{"the original does not exit", WrongExit, func(s *script) { s.forked(6.5); s.Exits = nil }},
	{"it exits as after a crash", WrongExit, func(s *script) { s.forked(6.5); s.Exits[0].Status = "exit status 1" }},
	{"an edge without a clone exits", WrongExit, func(s *script) { s.Exits = []history.Exit{{Node: "a", Status: history.Superseded}} }},
}
