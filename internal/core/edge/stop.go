package edge

import (
	"cmp"
	"errors"
	"fmt"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// This file ends the process, cleanly or because a later start has taken over.

// ErrUnbacked says that a run has stopped, and that its disk must be kept.
var ErrUnbacked = errors.New("keep this folder")

// ErrSuperseded says why a run has stopped for good.
var ErrSuperseded = errors.New("a later start of this edge, on another disk or machine, has taken over; starting this one again would fence that one in turn")

var superseded = call.Answer{Outcome: call.Unavailable, Cause: "another machine has taken over this edge"}

// standDown is for a start or a run that has heard of a later one. That ends the folder for good, unless it is on the edge's other machine.
func (r *Runner) standDown(news wire.Message) {
	_, paired := r.plan.Partner(r.machine)
	if m, ok := news.(*wire.Register); paired || ok && !m.NewestOn.Has(r.self, r.machine) {
		r.makeWay()
	} else {
		r.endForGood()
	}
}

func (r *Runner) endForGood() {
	r.env.Note("this run has been superseded, and stops for good")
	r.drop(&superseded)
	r.ended = view.Superseded
}

// Close stops the answering of requests, and begins to end the run. Its log is closed by the given time, whatever the backups lack.
func (r *Runner) Close(by unit.Mono) {
	if r.starting != nil {
		r.starting.Stop()
	}
	if r.judging = nil; r.edge != nil {
		r.edge.close(by)
	} else {
		r.half.relieved = r.half.relieved || r.standby != nil && r.standby.Led()
		r.drop(nil)
	}
	r.ended = cmp.Or(r.ended, view.Closed)
}

// CallStewards has each steward asked for a statement, and reports whether there is a run to ask.
func (r *Runner) CallStewards() bool {
	if r.edge != nil {
		r.edge.quota.ReportCondition()
	}
	return r.edge != nil
}

// RunEnded reports whether the run is closed or superseded, so that nothing can change it any more.
func (r *Runner) RunEnded() bool { return r.ended != "" }

// Sealed reports whether the process has written its last frame.
func (r *Runner) Sealed() bool { return r.RunEnded() && (r.edge == nil || r.edge.log.Sealed()) }

// Closed reports whether a stopping process has nothing more to wait for.
func (r *Runner) Closed() bool {
	return r.RunEnded() && (r.edge == nil || r.edge.frames.Closed(r.edge.quota.Offering()))
}

// Unbacked returns ErrUnbacked if the process is stopping, and a new folder could not take over from it.
func (r *Runner) Unbacked() error {
	_, hasHome := r.plan.Home(r.self)
	backed := r.edge != nil && r.edge.frames.Secured() || r.half.relieved
	if r.ended != view.Closed || backed || !hasHome || len(r.state.Lineage) == 0 {
		return nil
	}
	return fmt.Errorf("%w: no backup has confirmed a whole copy of the closed log, so a new folder would be fenced and may lack reservations", ErrUnbacked)
}

// Superseded returns ErrSuperseded once the process must stop.
func (r *Runner) Superseded() error {
	if r.ended == view.Superseded {
		return ErrSuperseded
	}
	return nil
}
