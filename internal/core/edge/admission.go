package edge

import (
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/view"
	"headroom/internal/core/work"
)

// admission is the state of deciding requests. None of it is logged: it follows from the image, the
// plan and what the stewards say.
type admission struct {
	memory int64 // The process may use this many bytes. Zero means no limit.
	budget budget
	pacer  work.Pacer

	router  router
	linkIDs map[string]unit.LinkID // These are the links of its paths.

	adoption *adoption
	dropped  work.Queue[*share] // The plan no longer has these limits.

	wroteAt unit.Mono // The last frame was written then.
	listing uint64    // Random, and tells page tokens from those of an earlier book.

	heardPlan     plan.Rank // This is the newest that a peer has.
	planConfirmed bool      // At some time after a peer had named its plan to this process, the edge's was current.

	unwitnessed bool // It is in doubt, and is the only voter of some steward.

	commonEvents uint64 // Every run that began from this log has the events before this one.

	usage   *usage.Table
	mover   mover
	readers readers
	waits   waits

	// These are reused by each request.
	choices  [call.MaxOptions]choice
	replaced holding   // The reservation that it would change takes this.
	refused  unit.Kbps // The choice that its rejection is about has this rate.
	reply    call.Answer

	replayedTo unit.Time // An earlier run may have freed whatever expired by then.

	extensions heldExtensions

	restored *restoredSums
	admits   uint64
	rejects  view.Rejects
	admitted unit.Kbps
}

// Pacer returns the pacer that the whole node shares.
func (e *Edge) Pacer() *work.Pacer { return &e.pacer }

// AnswersWait reports whether any answer waits for the disk.
func (e *Edge) AnswersWait() bool { return e.log.Waiting() > 0 }

// openAdmission readies admission for an image that was replayed or inherited.
func (e *Edge) openAdmission() {
	e.replayedTo, e.listing = e.watermark, e.rand.Uint64()
	e.noted, e.commonEvents = nil, e.commonEnd()
	e.extensions = heldExtensions{}
	e.book.CountIn(&e.pacer)
	e.readers.pacer, e.readers.answer = &e.pacer, func(t call.Ticket, r *call.Request) { e.conclude(t, r, e.decide(r, false)) }
	e.setBudget()
	e.recallLastTerms()
	e.records.beginEra()
	if e.history.stream == 0 {
		e.records.breakStream(0)
	}
	for _, s := range e.quota.shares {
		s.down = false // An inherited image brings its own word on the links, which may be none.
	}
	e.forgetCounts()
	if e.linkIDs == nil {
		e.linkIDs = map[string]unit.LinkID{}
	}
	e.recallListed()
	e.bindPlan()
	e.recount()
	e.presumeListed()
}

// work does admission's share of a Flush, and returns when there is more.
func (e *Edge) work(now unit.Mono) unit.Mono {
	wake := unit.Never
	e.planConfirmed = e.planConfirmed || e.heardPlan != plan.Rank{} && e.planCurrent()
	bound := e.router.sweep()
	if len(e.undated) > 0 && e.clock.Trusted() {
		e.pacer.Run(e.dateTombstone)
	}
	if e.rules().Show { // Before that, a backup may know of a release or an extension.
		wake = min(e.expire(), e.retryExtensions(now))
	}
	if e.rules().Show && e.recovery.Confirmed() { // A move must not revive what another run has released.
		wake = min(wake, e.mover.flush(now, bound))
	}
	if len(e.waits.kept) > 0 {
		wake = min(wake, e.waits.repeatKept(now))
	}
	return min(wake, e.readers.answerDue(now, e.eventCursor(e.history.next)))
}

// describeAdmission adds what only admission knows to a view whose accounts list every share.
func (e *Edge) describeAdmission(v *view.Edge) {
	v.Stranded, v.PlanUnsure, v.AdmitsInPart = e.router.stranded, !e.planConfirmed && !e.planCurrent(), e.admitsInPart()
	v.PlanBehind, v.PlanUnheard = e.heardPlan.After(e.plan.Rank()), e.heardPlan == plan.Rank{} && len(e.plan.Nodes[e.self].Peers) > 0
	for i := range v.Accounts {
		a := &v.Accounts[i]
		all := a.Links
		a.Links = all[:0]
		for _, shown := range all {
			shown.Down = e.quota.shares[shown.Link].down
			if plan.IsLimit(shown.Link) {
				a.Limits = append(a.Limits, shown)
			} else {
				a.Links = append(a.Links, shown)
			}
		}
	}
}
