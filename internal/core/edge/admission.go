package edge

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/env"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/work"
)

// mode is all that a decision knows of how the run began, and how it stands.
type mode struct {
	refusal     *call.Answer // If it is set, no request is decided.
	inDoubt     bool         // What a break has lost may still be in use.
	onlyRenews  bool         // No fence need cover that, so nothing new is taken on.
	planCurrent bool         // The plan is as new as any that the edge has answered under, or has heard of.
	gaps        lineage.Gaps
	incarnation unit.IncarnationID // It is zero if the edge has never broken.
}

// diskRoom is what a decision must know of the disk.
type diskRoom interface {
	stalled() bool
	outOfSpace() bool
	fillsDisk() bool
	takesTombstones() bool
	compactionFirst() bool
}

// deskConfig is what a desk works with.
type deskConfig struct {
	env     env.Env
	clock   *clock.Clock
	pacer   *work.Pacer
	log     *commitlog.Log
	disk    diskRoom
	mode    func() mode
	listing uint64 // It is random, and tells page tokens from those of an earlier process.
}

// desk decides requests. None of its state is logged.
type desk struct {
	deskConfig
	*charged
	readers    readers
	waits      waits
	budget     budget
	replayedTo unit.Time // An earlier run may have freed whatever expired by then.
	forfeiting work.Job  // It ends the reservations whose quota an operator has freed.

	// These are reused by each request.
	choices  [call.MaxOptions]choice
	replaced holding   // The reservation that it would change takes this.
	refused  unit.Kbps // The choice that its rejection is about has this rate.
	reply    call.Answer

	admits   uint64
	rejects  view.Rejects
	admitted unit.Kbps
}

// openDesk charges a replayed log's reservations to the shares of the plan that the accounts have adopted.
func openDesk(c deskConfig, self unit.NodeID, p *plan.Plan, rec *recorder, q *quota) *desk {
	d := &desk{deskConfig: c, replayedTo: rec.watermark}
	d.waits = waits{clock: c.clock, pacer: c.pacer, decide: d.decide, conclude: d.conclude}
	d.readers = readers{pacer: c.pacer, answer: func(t call.Ticket, r *call.Request) { d.conclude(t, r, d.decide(r, false)) }}
	rt := newRouter(routerConfig{self: self, routes: &rec.routes, quota: q, books: d, clock: c.clock, pacer: c.pacer})
	rt.rebind(p, rec.state.Plan)
	d.charged = newCharged(rec, q, rt)
	rt.rebind(p, rec.state.Plan) // Which routes need a move depends on what has now been counted on them.
	return d
}

// work does what is due beside requests, and returns when there is more.
func (d *desk) work(now unit.Mono) unit.Mono {
	bound := d.router.sweep()
	d.dateTombstones()
	wake := min(d.expire(), d.router.moveSome(now, bound))
	if len(d.waits.kept) > 0 {
		wake = min(wake, d.waits.repeatKept(now))
	}
	return min(wake, d.readers.answerDue(now, d.history.cursor(d.history.next)))
}

// backlogged reports whether work which can wait should, for the disk or for a compaction to make space on it.
func (d *desk) backlogged() bool { return d.overfull() || d.disk.outOfSpace() }

// beginForfeit starts to end the reservations on a steward's links, unless another forfeit is under way. Each gets its event,
// and is ended by itself, so requests are decided in between, and a restart goes on from wherever the log ends.
func (d *desk) beginForfeit(steward unit.StewardID, done func()) (begun bool) {
	if d.forfeiting != nil {
		return false
	}
	d.forfeiting = work.InOrder(
		work.Scanning(d.book.Scan, func(k book.Key, _ []byte, entry book.Entry) {
			if slices.ContainsFunc(d.router.routeOf(&entry).shares, func(s *share) bool { return s.keptBy(steward) }) {
				d.free(k, entry, call.Dropped, d.deadUntil())
			}
		}),
		func() bool { done(); return true },
	)
	return true
}

// advanceForfeit does a slice of that. The log wakes the edge when it has caught up.
func (d *desk) advanceForfeit() {
	if d.forfeiting == nil {
		return
	}
	for turn := d.pacer.Turn(); d.forfeiting != nil && !d.backlogged() && turn.Lasts(); {
		d.pacer.Spend(work.Glance)
		if done := d.forfeiting(); done {
			d.forfeiting = nil
		}
	}
}

// count adds the desk's figures to a view.
func (d *desk) count(v *view.Edge) {
	v.Live, v.Unconfirmed, v.Stranded = d.book.Live(), d.router.countUnconfirmed(), d.router.stranded
	v.Admits, v.Rejects, v.Admitted = d.admits, d.rejects, d.admitted
}
