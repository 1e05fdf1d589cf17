package edge

import (
	"errors"
	"time"

	"headroom/internal/core/commitlog"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/durable"
	"headroom/internal/core/edge/pair"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/start"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// This file has a process take its turns on an edge with two machines. It stands by, starts, leads, and stands by again.

// half is what a process remembers from one of its starts to the next.
type half struct {
	firstRun, lastRun unit.RunID     // Its starts have had the odd ids from one to the other.
	number            unit.RunNumber // It had this one when it was last superseded.
	deposals          int
	deposed           bool      // It has neither led nor followed since it was last superseded.
	openedAt          unit.Mono // Its last run was opened then.

	yielded  bool            // A start has found that it could only break, and the log has not been replaced since.
	givenUp  *unit.RunNumber // An operator has done without the other machine's log, and the next shift is to know.
	ceded    unit.RunNumber  // The next shift is to know this too. See wire.Mirrored.
	putBack  *unit.Time      // Likewise, until a leader has refilled the log.
	shown    pair.Shown
	leaving  bool
	relieved bool // It is stopping, and the other machine has the edge.
}

// nextRun names a start. Those of a half are consecutive, so that it knows them again.
func (r *Runner) nextRun() unit.RunID {
	h := &r.half
	if h.lastRun += 2; h.firstRun == 0 || r.standby == nil {
		h.firstRun = unit.RunID(r.rand.Uint64() | 1)
		h.lastRun = h.firstRun
	}
	return h.lastRun
}

func (h *half) began(run unit.RunID) bool { return run-h.firstRun <= h.lastRun-h.firstRun }

// standBy begins a shift with the disk's log, if the edge has another machine.
func (r *Runner) standBy(own *durable.Replayed) {
	partner, paired := r.plan.Partner(r.machine)
	if r.shelf.SetStandingBy(paired); !paired {
		return
	}
	r.standby = pair.NewStandby(pair.StandbyConfig{
		Machine: r.machine, Partner: partner, Shift: wire.Shift(r.rand.Uint64() | 1), Env: r.env, Clock: r.clock, Pacer: r.pacer, Shown: &r.half.shown,
		Plan: func() *plan.Plan { return r.plan }, Empty: r.pacedLog, Unsaved: r.env.unsaved, Space: r.diskSpace, Littered: r.disk.Littered,
		Write: func(f disk.Frame) {
			r.env.proves = true
			r.env.Write(commitlog.ID, f)
		},
	}, own)
	// What a running edge has learnt against its log holds of the other machine's too, so that must not continue.
	r.standby.Insists, r.standby.GivenUp, r.half.givenUp = own.Refuted.Late, r.half.givenUp, nil
	if r.disk.Origin == disk.PutBack && r.half.putBack == nil && r.plan.Allows(plan.MendedFeatures) {
		r.half.putBack = new(own.State.Breaks.Gaps.Last().To)
	}
	r.standby.Cedes, r.standby.PutBack, r.half.ceded = r.half.ceded, r.half.putBack, 0
	r.standby.Leaving, r.standby.Deposals, r.standby.Deposed = r.half.leaving, r.half.deposals, r.half.deposed
}

// endShift is for a process whose run has been opened.
func (r *Runner) endShift() {
	r.standby, r.half.yielded, r.half.deposed, r.half.openedAt = nil, false, false, r.clock.Mono()
	r.half.putBack, r.half.shown = nil, pair.Shown{}
	r.shelf.SetStandingBy(false)
}

func (r *Runner) partner() start.Partner {
	if r.standby == nil {
		return nil
	}
	return r.standby
}

// follows reports whether the process has a whole log that a leader has vouched for, and no start under way.
func (r *Runner) follows() bool {
	return r.standby != nil && r.starting == nil && r.standby.Followed() && r.standby.Whole()
}

// ReceivePartner takes a message that counts only from the edge's other machine.
func (r *Runner) ReceivePartner(from unit.NodeID, m wire.Message) {
	switch partner, paired := r.plan.Partner(r.machine); {
	case !paired || from != partner:
	case r.showsTakeover(m):
		if !r.owesLastAnswers() { // Otherwise the next beat tells it again.
			r.makeWay()
		}
	case r.edge != nil && r.edge.mustBreakFor(m): // That machine gets no frame until then, since a refill uses its declaration up.
		if !r.edge.frames.IsClosing() {
			r.env.Note("an operator has declared that the disk of the edge's other machine was put back, so this one may have gone back too")
			r.DeclarePutBack()
		}
	case r.judging != nil:
		r.judging.HearOtherHalf(m)
		r.heedVerdict()
	case r.edge != nil:
		r.edge.hearPair(from, m)
	case r.standby != nil:
		if r.starting != nil {
			r.starting.HearOtherHalf(m)
		}
		r.reviewStart()
		if r.standby.Receive(m); r.standby.Led() && !r.standby.Starting && !r.standby.Insists {
			r.starting, r.half.deposals, r.half.deposed = nil, 0, false
		}
		if mirror, ok := m.(*wire.Mirror); ok {
			for _, refusal := range mirror.Refusals {
				r.env.Remember(disk.LogID{Kind: disk.Refusal, N: uint32(refusal.Place)}, refusal.Entry)
			}
		}
	}
}

// mustBreakFor reports whether the other machine is declared put back, and neither a break of this log nor what this process has seen answers that.
// The two disks may have gone back together, and be declared in turn, each to copy the other's equally old log.
func (e *Edge) mustBreakFor(message wire.Message) bool {
	m, ok := message.(*wire.Mirrored)
	return ok && m.PutBack != nil && e.state.Breaks.PutBackAt <= *m.PutBack && !e.pair.SawGoBack(m)
}

// keepRefusal passes an entry of the boot mark on to the next run, be that in this process or on the other machine.
func (r *Runner) keepRefusal(m mark) {
	if r.boot.Marks == nil {
		r.boot.Marks = map[disk.LogID][]byte{}
	}
	if r.boot.Marks[m.key] = m.value; r.edge != nil {
		r.edge.pair.Refused(wire.Refusal{Place: uint16(m.key.N), Entry: m.value})
	}
}

// number is that of the run or the start, or zero.
func (r *Runner) number() unit.RunNumber {
	switch {
	case r.edge != nil:
		return r.edge.run().Number
	case r.starting != nil && r.starting.Register() != nil:
		return r.starting.Register().Newest.Number
	}
	return 0
}

// showsTakeover reports whether a message names a later run of an edge with two machines, or another that has this run's number.
func (r *Runner) showsTakeover(message wire.Message) bool {
	named, tied := start.Testimony(message).Number, false
	switch m := message.(type) {
	case *wire.Standing:
		tied = r.awaitsCheckIn() && m.Newest.Ties(r.edge.run())
	case *wire.Mirror:
		named = m.Number
	case *wire.Mirrored:
		named = m.End.Number
	}
	_, paired := r.plan.Partner(r.machine)
	return paired && r.number() != 0 && (named > r.number() || tied)
}

// showsTwin reports whether the run that has overtaken this process is on another machine with its own node's id.
// The two would supersede each other for ever. But until that run has checked in, this log may be the only whole one,
// and a machine that has none may be the newer.
func (r *Runner) showsTwin(message wire.Message) bool {
	switch m := message.(type) {
	case *wire.Register:
		return r.edge == nil && r.half.number != 0 && m.Newest.Number > r.half.number && r.isTwins(m) && m.Heard.Run == m.Newest.ID && len(r.state.Lineage) > 0
	case *wire.Standing: // Home has given this run's number twice, and the other run has checked in first.
		return !r.plan.HadStandby(r.self) && r.awaitsCheckIn() && r.edge.run().Ties(wire.Run{Number: m.Mark.Number, ID: m.Mark.Run})
	}
	return false
}

// awaitsCheckIn reports whether the run has a number of its own, and no more. One that has gone on alone bears that of the run before it.
func (r *Runner) awaitsCheckIn() bool {
	return r.edge != nil && !r.edge.isRegistered() && r.edge.state.Lineage.Alone() == 0
}

// owesLastAnswers reports whether a run that is handing over has yet to answer calls from before its close.
func (r *Runner) owesLastAnswers() bool {
	e := r.edge
	return e != nil && e.frames.IsClosing() && e.log.Waiting() > 0 && !e.frames.Stalled()
}

// makeWay has the process stand by again. One that is stopping first gives its last answers.
func (r *Runner) makeWay() {
	if r.RunEnded() && r.owesLastAnswers() {
		return
	}
	r.env.Note("a later run has superseded this one, so this machine stands by")
	h := &r.half
	h.number, h.deposals, h.deposed, h.relieved = r.number(), h.deposals+1, true, r.RunEnded()
	if r.drop(&superseded); !r.RunEnded() {
		r.restart()
	}
}

// reviewStart tells the standby how the start stands.
func (r *Runner) reviewStart() {
	if r.starting != nil && !r.standby.Starting {
		r.standby.SetFit(r.starting.Fit() && !r.half.yielded)
		r.standby.Starting = r.starting.Register() != nil || r.job != nil
	}
}

// followLeader replays what has come, and begins a start once the leader is gone.
func (r *Runner) followLeader() {
	s := r.standby
	if s == nil {
		return
	}
	if err := s.Replay(); err != nil {
		r.env.Note("the standby cannot read what its leader has sent, and empties its log", "error", err)
		r.restart()
		r.env.Write(commitlog.ID, record.Erasure())
		return
	}
	if r.starting == nil {
		r.state, r.half.yielded = s.Log().State, r.half.yielded && !s.Followed()
	}
	if r.half.putBack != nil && s.Followed() && s.Whole() {
		r.half.putBack, s.PutBack = nil, nil
	}
	if r.starting == nil && !s.Led() && s.Settled() {
		if !s.Whole() { // Only the disk has the log from before the refill.
			r.restart()
			return
		}
		own, d := s.Log(), r.disk
		if s.Followed() {
			d = start.Disk{Last: d.Last, Followed: true}
		}
		if r.half.putBack != nil {
			d.Refuted = start.PutBack
		}
		r.takeTime(own, false)
		r.beginStart(own, d)
	}
	r.reviewStart()
}

// flushHalf ends a turn that is over, has a standby speak, and returns when to call it again.
func (r *Runner) flushHalf() unit.Mono {
	now := r.clock.Mono()
	switch e := r.edge; {
	case r.starting != nil && r.starting.Yielded():
		r.env.Note("this start could only break, so it leaves the edge to the other machine")
		r.half.yielded, r.half.ceded = true, r.starting.Ceded()
		r.restart()
		return now
	case r.standby != nil:
		return r.standby.Flush(now)
	case e == nil, r.RunEnded():
	case e.frames.Closed(false), e.pair.Hopeless():
		r.restart()
		return now
	case e.serves() && (e.pair.MustHandBack() || r.yieldsForSpace(now)):
		e.close(0)
		return now
	}
	return unit.Never
}

// yieldsForSpace reports whether a leader whose disk is too full for new reservations can leave them to the other machine.
// It may win the start that follows itself, and then tries again after a while.
func (r *Runner) yieldsForSpace(now unit.Mono) bool {
	e := r.edge
	return e.pair.OtherHasRoom() && e.frames.FillsDisk() && !e.frames.OutgrowsCopies() && now.Sub(r.half.openedAt) > time.Second && r.CanHandOver() && e.pair.HearsHome(now)
}

// awaitedPartner lists the other machine if that is dark, and nothing but an operator's word could stand in for it.
func (r *Runner) awaitedPartner() []unit.NodeID {
	partner, paired := r.plan.Partner(r.machine)
	refused := r.standby != nil && r.standby.Dark() && r.starting != nil && r.starting.AwaitsPartner()
	if paired && (refused || r.edge != nil && r.edge.pair.Stranded()) {
		return []unit.NodeID{partner}
	}
	return nil
}

// newest is the latest run that the process knows of.
func (r *Runner) newest() unit.RunNumber {
	if r.starting != nil {
		return r.starting.Newest()
	}
	return r.state.Lineage.Head().Number
}

// GiveUpHalf takes an operator's word to do without the other machine, if no run has followed the one that was shown.
func (r *Runner) GiveUpHalf(shown unit.RunNumber) error {
	switch {
	case r.awaitedPartner() == nil:
		return errors.New("the edge is not waiting for a machine that is dark; look at it again")
	case shown != r.newest():
		return errors.New("the edge has begun another run since it was shown; look at it again")
	case r.standby != nil:
		r.standby.GivenUp = &shown
	default:
		r.half.givenUp = &shown
		r.restart()
	}
	return nil
}

// CanHandOver reports whether the other machine would take over at once if the run closed.
func (r *Runner) CanHandOver() bool {
	if r.edge == nil || !r.edge.pair.Paired() {
		return false
	}
	home, _ := homeIn(r.plan, r.self)
	_, inTouch := r.Leader(home)
	return inTouch
}

// Leave begins a stop. A paired run closes at once, for the standby to take over, and a standby asks to be done without.
// A run that is to be resumed does not close.
func (r *Runner) Leave(resumes bool) {
	switch r.half.leaving = true; {
	case r.standby != nil:
		r.standby.Leaving = true
	case r.edge != nil && r.edge.pair.Paired() && !resumes:
		r.Close(0)
	}
}

// Needed reports whether a leader's answers wait for this machine.
func (r *Runner) Needed() bool { return r.standby != nil && r.standby.Awaited() }

// Lead returns the run's number if the process serves, and whether the other machine could take over.
func (r *Runner) Lead() (run unit.RunNumber, paired bool) {
	if !r.Serves() {
		return 0, false
	}
	return r.number(), r.edge.pair.Paired()
}

// TakingOver reports whether the process is likely to be ready within a few round trips, in place of the other machine.
func (r *Runner) TakingOver() bool {
	if r.edge == nil {
		return r.standby != nil && r.standby.Followed() && !r.standby.Led() && (r.starting == nil || !r.starting.AwaitsPartner())
	}
	_, paired := r.plan.Partner(r.machine)
	return paired && !r.edge.frames.IsClosing() && r.clock.Mono().Sub(r.half.openedAt) < time.Second && r.edge.quota.Awaited() != ""
}

func (r *Runner) describePair() *view.Pair {
	v := r.describeTurn()
	if v != nil {
		v.Newest = r.newest()
	}
	return v
}

func (r *Runner) describeTurn() *view.Pair {
	_, paired := r.plan.Partner(r.machine)
	switch s := r.standby; {
	case r.edge != nil && (paired || r.edge.pair.Bound): // Only home's word frees a run, and a retirement does not.
		v := r.edge.pair.View()
		v.Leads = r.Serves() && !r.edge.pair.Overdue()
		v.Fetching = r.shelf.Restoring()
		return &v
	case !paired:
		return nil
	case s == nil || !s.Led():
		return &view.Pair{Why: "no machine is heard to lead the edge"}
	case !s.Paired():
		return &view.Pair{Why: "this machine is catching up, or is not wanted"}
	}
	return &view.Pair{Paired: true}
}
