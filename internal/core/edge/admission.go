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
	budget budget

	router  router
	linkIDs map[string]unit.LinkID // These are the links of its paths.

	adoption *adoption
	dropped  work.Queue[*share] // The plan no longer has these limits.

	wroteAt unit.Mono // The last frame was written then.
	listing uint64    // Random, and tells page tokens from those of an earlier book.

	planConfirmed bool // At some time after a peer had named its plan to this process, the edge's was current.

	usage     *usage.Table
	mover     mover
	readers   readers
	waits     waits
	dismissal *call.Answer // It is set once the run has been abandoned.

	// These are reused by each request.
	choices  [call.MaxOptions]choice
	replaced holding   // The reservation that it would change takes this.
	refused  unit.Kbps // The choice that its rejection is about has this rate.
	reply    call.Answer

	replayedTo unit.Time // An earlier run may have freed whatever expired by then.

	admits   uint64
	rejects  view.Rejects
	admitted unit.Kbps
}

// openAdmission readies admission for an image that was replayed.
func (e *Edge) openAdmission() {
	e.replayedTo, e.listing = e.watermark, e.rand.Uint64()
	e.noted, e.linkIDs = nil, map[string]unit.LinkID{}
	e.book.CountIn(&e.pacer)
	e.readers.pacer, e.readers.answer = &e.pacer, func(t call.Ticket, r *call.Request) { e.conclude(t, r, e.decide(r, false)) }
	e.fit(e.site)
	e.forgetCounts()
	e.recallListed()
	e.bindPlan()
	e.recount()
}

// work does admission's share of a Flush, and returns when there is more.
func (e *Edge) work(now unit.Mono) unit.Mono {
	e.planConfirmed = e.planConfirmed || e.heardPlan != plan.Rank{} && e.planCurrent()
	bound := e.router.sweep()
	if len(e.undated) > 0 && e.clock.Trusted() {
		e.pacer.Run(e.dateTombstone)
	}
	wake := min(e.expire(), e.mover.flush(now, bound))
	if len(e.waits.kept) > 0 {
		wake = min(wake, e.waits.repeatKept(now))
	}
	return min(wake, e.readers.answerDue(now, e.history.cursor(e.history.next)))
}

// describeAdmission adds what only admission knows to a view whose accounts list every share.
func (e *Edge) describeAdmission(v *view.Edge) {
	v.Stranded, v.PlanUnsure, v.AdmitsInPart = e.router.stranded, !e.planConfirmed && !e.planCurrent(), e.admitsInPart()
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
