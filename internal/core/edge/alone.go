package edge

import (
	"cmp"

	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/start"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// This file drives a start beside the run that has gone on without it. That run deals only with its backups,
// until it has its number and its verdict. It then checks in as any other does, and has answered all along.

// start returns the one that is under way, or nil.
func (r *Runner) start() *start.Machine { return cmp.Or(r.starting, r.judging) }

func (r *Runner) hearAlone(from unit.NodeID, m wire.Message) {
	r.judging.Receive(from, m)
	if r.heedVerdict(); r.edge != nil { // The start has found nothing in it against the log.
		r.edge.frames.Shipper.Receive(r.clock.Mono(), from, m)
	}
}

// judgeAlone returns when to call it again.
func (r *Runner) judgeAlone() unit.Mono {
	wake := r.judging.Flush()
	if r.heedVerdict(); r.edge == nil {
		return r.clock.Mono()
	}
	return wake
}

func (r *Runner) heedVerdict() {
	failed, contradicted := r.judging.Failed()
	switch standings, passed := r.judging.Passed(); {
	case r.judging.Superseded():
		r.standDown(nil)
	case failed && contradicted:
		r.wentBack = start.Contradicted
		r.refute(record.Refutation{Why: start.Contradicted})
	case failed: // The next start waits for the same verdict, and can break.
		r.disk.Overruled = true
		r.restart()
	case passed:
		r.judging = nil
		r.edge.takeNumber(standings)
	}
}

// takeNumber logs the number that the start has given the run, and lets the run check in.
func (e *Edge) takeNumber(standings []start.Standing) {
	e.records.SaveState()
	e.startRecord = e.log.Latest()
	e.quota.Wake()
	e.hearStandings(standings)
}

// goOnAlone lets a run answer that its home has not checked in, if its start allows that, and returns when to look again.
func (e *Edge) goOnAlone(now unit.Mono) unit.Mono {
	if e.isRegistered() {
		return unit.Never
	}
	if e.alone = now >= e.aloneAt; !e.alone {
		return e.aloneAt
	}
	if e.log.Synced() >= e.startRecord {
		e.frames.ShipAlone()
	}
	return unit.Never
}

// mayAnswerAlone reports whether the run need not wait for its check-in. A plan that withdraws the disk's trust ends that.
func (e *Edge) mayAnswerAlone() bool { return e.alone && e.plan.LeaseOf(e.self) > 0 }

// describeAlone is for a run that answers, although its home has not checked it in.
func (e *Edge) describeAlone(v *view.Edge) {
	if v.Stage, v.Unmeasured = view.Alone, e.quota.Unmeasured(); e.state.Lineage.Alone() > 0 {
		v.Run = 0
	}
}
