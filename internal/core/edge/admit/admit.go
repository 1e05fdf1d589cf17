// Package admit decides an edge's requests. It sends no message, and knows of starts and breaks only by a Mode.
package admit

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/edge/charge"
	"headroom/internal/core/edge/events"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/edge/store"
	"headroom/internal/core/env"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/work"
)

// Mode is all that a decision knows of how the run began, and how it stands.
type Mode struct {
	Refusal     *call.Answer // If it is set, no request is decided.
	InDoubt     bool         // What a break has lost may still be in use.
	OnlyRenews  bool         // No fence need cover that, so nothing new is taken on.
	PlanCurrent bool         // The plan is as new as any that the edge has answered under, or has heard of.
	Gaps        lineage.Gaps
	Incarnation unit.IncarnationID // It is zero if the edge has never broken.
}

// diskRoom is what a decision must know of the disk.
type diskRoom interface {
	Stalled() bool
	OutOfSpace() bool
	FillsDisk() bool
	RoomLeft() int
	TakesTombstones() bool
	CompactionFirst() bool
}

// Config is what a desk works with.
type Config struct {
	Env     env.Env
	Clock   *clock.Clock
	Pacer   *work.Pacer
	Log     *commitlog.Log
	Archive *events.Archive
	Disk    diskRoom
	Mode    func() Mode
	Started unit.Mono // The process began then, or gave up its last run.
	Listing uint64    // It is random, and tells page tokens from those of an earlier process.
}

// Desk decides requests. None of its state is logged.
type Desk struct {
	Config
	*charge.Books
	readers    events.Lobby
	waits      waits
	hints      hints
	budget     budget
	expected   expected
	announcing announcement
	census     census
	lull       lull
	replayedTo unit.Time // An earlier run may have freed whatever expired by then.
	forfeiting work.Job  // It ends the reservations whose quota an operator has freed.
	forfeitsBy unit.Mono // Expiries wait no longer for word of one. It is zero until they first do.

	// These are reused by each request.
	mode     Mode
	choices  [call.MaxOptions]choice
	replaced charge.Holding // The reservation that it would change takes this.
	refused  unit.Kbps      // The choice that its rejection is about has this rate.
	asker    view.Asker     // That rate counts once for it.
	reply    call.Answer
	batch    batch

	admits   uint64
	Rejects  view.Rejects
	admitted unit.Kbps
	lapsed   uint64

	dateRequests call.DateRequests[book.Key, struct{}] // Rejects has yet to count these.
	datesAgedAt  unit.Mono

	refusedExtends bool // Until this is set, no entry of the book is Refused.
}

// Open returns a desk, which can be used once the job has charged a replayed log's reservations to the shares of the plan that the accounts have adopted.
func Open(c Config, self unit.NodeID, p *plan.Plan, rec *store.Store, q *quota.Accounts) (*Desk, work.Job) {
	d := &Desk{Config: c, replayedTo: rec.Watermark}
	d.waits = waits{clock: c.Clock, pacer: c.Pacer, decide: d.decide, conclude: d.conclude, overtaken: d.overtaken, patience: d.patience, plan: func() *plan.Plan { return d.Router.Plan }}
	d.readers = events.Lobby{Archive: c.Archive, Conclude: d.conclude, Decide: func(r *call.Request) *call.Answer { return d.decide(r, false) }}
	rt := routes.NewRouter(routes.Config{Self: self, Routes: &rec.Routes, Quota: q, Books: d, Clock: c.Clock, Pacer: c.Pacer})
	rt.Rebind(p, rec.State.Plan)
	books, charging := charge.New(rec, q, rt)
	d.Books = books
	d.Book.Due = d.due
	return d, work.InOrder(charging, d.recallDoubts(), rec.History.Renewals(d.recallRenewal), func() bool {
		rt.Rebind(p, rec.State.Plan) // Which routes need a move depends on what has now been counted on them.
		return true
	})
}

// Mode returns the edge's as it was when the present decision or Work began. Neither can change it.
func (d *Desk) Mode() *Mode { return &d.mode }

// Work does the chores that are due, and returns when there is more.
func (d *Desk) Work(now unit.Mono) unit.Mono {
	d.mode = d.Config.Mode()
	bound := d.Router.Sweep()
	d.DateTombstones()
	d.AgeTenants(now)
	d.ageDateRequests(now)
	d.announceCover()
	d.SortLong()
	d.Foresee()
	wake := min(d.expire(), d.Router.MoveSome(now, bound), d.SeekExcess(now), d.countOverdue())
	if bound {
		wake = min(wake, d.ReviewCover(now))
	}
	if len(d.waits.kept) > 0 {
		wake = min(wake, d.waits.repeatKept(now))
	}
	d.noteLull()
	return wake
}

// Backlogged reports whether work which can wait should, for the disk or for a compaction to make space on it.
func (d *Desk) Backlogged() bool { return d.aheadOfDisk() || d.Disk.OutOfSpace() }

func (d *Desk) aheadOfDisk() bool { return d.Overfull() || d.Archive.Behind(d.Clock.Mono()) }

// BeginForfeit starts to end the reservations on a steward's links, unless another forfeit is under way. Each gets its event,
// and is ended by itself, so requests are decided in between, and a restart goes on from wherever the log ends.
// Those that had expired by the time of the order end as expired.
func (d *Desk) BeginForfeit(steward unit.StewardID, at unit.Time, done func()) (begun bool) {
	if d.forfeiting != nil {
		return false
	}
	d.forfeiting = work.InOrder(
		work.Scanning(d.Book.Scan, func(k book.Key, _ []byte, entry book.Entry) {
			switch {
			case !slices.ContainsFunc(d.Router.RouteOf(&entry).Shares, func(s *quota.Share) bool { return s.KeptBy(steward) }):
			case entry.Expires <= at && d.expired(entry):
				d.Free(k, entry, d.endOfExpired(&entry), d.DeadUntil())
			default:
				d.Free(k, entry, call.Dropped, d.DeadUntil())
			}
		}),
		func() bool { done(); d.forfeitsBy = 0; return true },
	)
	return true
}

// AdvanceForfeit does a slice of that. The log wakes the edge when it has caught up.
func (d *Desk) AdvanceForfeit() {
	if d.forfeiting == nil {
		return
	}
	for turn := d.Pacer.Turn(); d.forfeiting != nil && !d.endsMustWait() && turn.Lasts(); {
		d.Pacer.Spend(work.Glance)
		if done := d.forfeiting(); done {
			d.forfeiting = nil
		}
	}
}

// Count adds the desk's figures to a view.
func (d *Desk) Count(v *view.Edge) {
	v.Live, v.Unconfirmed, v.Stranded = d.Book.Live(), d.Router.CountUnconfirmed(), d.Router.Stranded
	v.StrandedRate, v.Overdue = d.Router.StrandedRate(), d.Overdue()
	v.Admits, v.Rejects, v.Admitted = d.admits, d.Rejects, d.admitted
	v.Tenants, v.Lapsed = d.DescribeTenants(), d.lapsed
	if d.Router.Plan.Allows(plan.GrowthFeatures) {
		v.Hints = d.hints.describe()
	}
}
