package verdict

import (
	"time"

	"headroom/verify/audit/history"
)

// replaced has a's disk wiped from 2 s to 3 s, in a record that outlasts the minute.
func (s *script) replaced() {
	s.Length = at(90)
	s.fault(history.DiskLoss, "wipe", 2, 3)
}

func (s *script) refuseNew(when float64, id string) *history.Op {
	op := s.refuse(when, id, 1, history.Rejected)
	op.First, op.Reason, op.RetryAfter = true, history.CatchingUp, max(at(63)-op.Sent, time.Millisecond)
	return op
}

// refusing has a refuse a new id at one time, and admit one at another.
func (s *script) refusing(refused, admitted float64) {
	s.replaced()
	s.refuseNew(refused, "a2")
	s.admit(admitted, "a3", 1, admitted+1).First = true
}

// lostRelease has a1 released in the last 100 ms before the wipe.
func (s *script) lostRelease() {
	s.call(1.95, history.Release, "a1", history.Released)
	s.replaced()
}

// repeat shows a1 to a repeat of its Reserve.
func (s *script) repeat(when float64) *history.Op {
	op := s.admit(when, "a1", 60, 6)
	op.TTL = at(5)
	return op
}

// unheardRelease has a release a2 after a snapshot, and admit it after being put back across a reboot.
func (s *script) unheardRelease(cutAt float64) {
	s.fault(history.Cut, "cut", cutAt, 2.6)
	s.Faults = append(s.Faults, history.Fault{Kind: history.Pause, Label: history.Snapshot, Edges: []string{"a"}, Start: at(1.5), Began: at(1.5), Ending: at(1.5), Ended: at(1.5)})
	s.call(1.7, history.Release, "a2", history.Released)
	s.fault(history.DiskLoss, history.RollbackAndReboot, 2, 2.5)
	s.admit(20, "a2", 1, 25)
}

// renewal has a extend a session, late in its minute.
func (s *script) renewal(outcome history.Outcome) {
	s.refusing(62, 63.1)
	s.regain(8, "a4", 1, 14)
	op := s.show(13, history.Extend, "a4", 1, 19)
	op.Outcome, op.Link = outcome, "wide"
}

// delayed has some of five edges cut off until 7 s after a's repair. Edge a admits a new id a minute after that.
func (s *script) delayed(edges ...string) {
	s.Network.Edges = append(s.Network.Edges, history.Edge{ID: "d"}, history.Edge{ID: "e"})
	s.refusing(62, 70.1)
	s.Faults = append(s.Faults, history.Fault{Kind: history.Cut, Edges: edges, Start: at(2.5), Began: at(2.5), Ending: at(10), Ended: at(10)})
}

// crashedInMinute has a down for a second, after its doubt and before the end of its minute.
func (s *script) crashedInMinute(answered, admitted float64) {
	s.refusing(62.9, admitted)
	s.Faults = append(s.Faults, history.Fault{Kind: history.Crash, Edges: []string{"a"}, Start: at(30), Began: at(30), Ending: at(31), Ended: at(31)})
	s.refuseNew(answered, "a4")
}

// batonInMinute has the baton's leader killed while b refuses new ids, which it does until 62.9 s.
func (s *script) batonInMinute(passed float64) {
	s.Length = at(90)
	s.Faults = append(s.Faults, history.Fault{Kind: history.DiskLoss, Edges: []string{"b"}, Start: at(2), Began: at(2), Ending: at(3), Ended: at(3)})
	s.regain(3.5, "b-lost", 1, 4)
	s.Faults = append(s.Faults, history.Fault{Kind: history.Crash, Edges: []string{"a"}, Start: at(30), Began: at(30), Ending: at(31), Ended: at(31)})
	s.admit(31.5, "a2", 1, 32).First = true
	s.refuseNew(62.9, "b-refused")
	s.admit(63.1, "b-new", 1, 64).First = true
	s.batons(1, 1.5, passed, 64.5, 65)
}

var minuteCases = []example{
	{"new ids are refused for the minute", right, func(s *script) { s.refusing(62.9, 63.1) }},
	{"a new id is admitted within it", Revived, func(s *script) { s.refusing(62, 62.9) }},
	{"the first new id comes in time", right, func(s *script) { s.refusing(62, 65) }},
	{"the first new id comes late", SlowRestart, func(s *script) { s.refusing(62, 65.1) }},
	{"no new id ever comes", SlowRestart, func(s *script) { s.replaced(); s.refuseNew(62, "a2") }},
	{"a new id is refused after the minute", FalseRejects, func(s *script) { s.refusing(62, 63.1); s.refuseNew(65.1, "a4") }},
	{"another edge refuses in the minute", FalseRejects, func(s *script) { s.refusing(62, 63.1); s.refuseNew(30, "b1") }},
	{"another reason is given in the minute", FalseRejects, func(s *script) { s.refusing(62, 63.1); s.refuseNew(30, "a4").Reason = "REASON_LINK_FULL" }},
	{"no answer is given in the minute", FalseRejects, func(s *script) { s.refusing(62, 63.1); s.refuse(30, "a4", 1, history.Uncertain).First = true }},
	{"new ids are refused after a reboot", FalseRejects, func(s *script) { s.fault(history.DiskLoss, history.Reboot, 2, 3); s.refuseNew(30, "a2") }},
	{"a refusal is no first admit", SlowRestart, func(s *script) {
		s.replaced()
		s.Ops = s.Ops[:1]
		s.refuseNew(3.1, "a2")
		s.admit(63.1, "a3", 1, 64).First = true
	}},
	{"the news of the loss waits for the edge", right, func(s *script) { s.delayed("a") }},
	{"it waits for a backup", right, func(s *script) { s.delayed("b") }},
	{"it waits for a majority", right, func(s *script) { s.delayed("d", "e") }},
	{"it waits for no other node", SlowRestart, func(s *script) { s.delayed("d") }},
	{"it waits for any node of three", right, func(s *script) { s.delayed("c"); s.Network.Edges = s.Network.Edges[:3] }},
	{"a restart in the minute answers, and admits after it", right, func(s *script) { s.crashedInMinute(31.9, 63.8) }},
	{"it answers late", SlowRestart, func(s *script) { s.crashedInMinute(32.1, 63.8) }},
	{"it answers, and admits late", SlowRestart, func(s *script) { s.crashedInMinute(31.9, 64) }},
	{"a baton that waits for the minute is passed after it", right, func(s *script) { s.batonInMinute(63.8) }},
	{"it is passed late", SlowRefill, func(s *script) { s.batonInMinute(64) }},
	{"renewed in the minute", right, func(s *script) { s.renewal(history.Live) }},
	{"not renewed in the minute", FalseRejects, func(s *script) { s.renewal(history.Rejected) }},
	{"not renewed beside a refounding's fence", right, func(s *script) { s.renewal(history.Rejected); s.event(history.Fault{Kind: history.Refounded}, 4) }},

	{"a lost release reads as unconfirmed", right, func(s *script) { s.lostRelease(); s.show(4, history.Get, "a1", 60, 6).Got.Unconfirmed = true }},
	{"its repeat is not answered", right, func(s *script) { s.lostRelease(); s.refuse(4, "a1", 60, history.Uncertain) }},
	{"its repeat is shown what was restored", Revived, func(s *script) { s.lostRelease(); s.repeat(4).Got.Unconfirmed = true }},
	{"its repeat is shown an ordinary reservation", WrongAnswer, func(s *script) { s.lostRelease(); s.repeat(4) }},
	{"its repeat is shown what was renewed", LimitLostRelease, func(s *script) { s.lostRelease(); s.show(3.9, history.Extend, "a1", 60, 6); s.repeat(4) }},
	{"its repeat is shown what an operator kept", Revived, func(s *script) {
		s.lostRelease()
		s.event(history.Fault{Kind: history.FenceKept, Edges: []string{"a"}}, 4)
		s.repeat(4.5)
	}},
	{"its repeat is shown what only the lost disk could have renewed", Revived, func(s *script) {
		s.call(1.95, history.Release, "a1", history.Released)
		s.call(1.96, history.Extend, "a1", history.Uncertain).Done = at(2.1)
		s.replaced()
		s.repeat(4)
	}},
	{"its repeat is admitted anew", Revived, func(s *script) { s.lostRelease(); s.admit(61, "a1", 60, 66) }},
	{"its id is used after the minute", right, func(s *script) { s.lostRelease(); s.admit(63.1, "a1", 60, 68) }},
	{"an unheard release is undone by an old disk", LimitLostRelease, func(s *script) { s.unheardRelease(1.4) }},
	{"the same, but others heard more than the disk holds", Revived, func(s *script) { s.unheardRelease(1.6) }},
}
