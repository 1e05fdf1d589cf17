// Package edge is one access node's admission state machine. It answers requests from the
// quota that it holds, and from nothing else. In the background it trades quota with stewards
// and ships its log to backups.
//
// This package holds the order of a step, and joins the parts. Each of those imports only ones above it:
//
//	record   the log's format
//	contact  finding a steward's leader
//	quota    the accounts with the stewards, and the shares of links
//	routes   where reservations lie, and their moves
//	events   the events, in memory and in volumes, and their readers
//	store    what a log rebuilds, and the recording of each change to that
//	durable  frames, compaction, space, backups and the close
//	pair     the stream to a standby, and that standby
//	start    the verdict: continue or break
//	charge   the one way to change a reservation, which asserts that it fits
//	admit    the decisions
package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/codec"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/admit"
	"headroom/internal/core/edge/durable"
	"headroom/internal/core/edge/events"
	"headroom/internal/core/edge/pair"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/start"
	"headroom/internal/core/edge/store"
	"headroom/internal/core/plan"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// Edge is one run in one process. It begins with a whole log, which nothing but its own work changes.
type Edge struct {
	*site
	plan  *plan.Plan
	state *record.State

	log     *commitlog.Log
	records *store.Store
	frames  *durable.Frames
	quota   *quota.Accounts
	desk    *admit.Desk
	pair    *pair.Leader

	verdict     start.Verdict
	from        unit.Mark // The log that the start took ended here.
	resequenced uint64    // See start.Outcome.
	startRecord unit.Position
	registered  unit.Mark // The log was synced this far when home checked the run in. It is zero until then.
	aloneAt     unit.Mono // It may answer from then on without that. It is Never unless the disk is trusted.
	alone       bool      // It has begun to.
	resumable   bool
	offered     bool
	shownPaired bool         // The stewards have been told so.
	dismissal   *call.Answer // It is set once the run has been abandoned, or is handed over.

	choresAt      unit.Mono // What a routine step passes over is due then.
	adoption      *quota.Adoption
	planConfirmed bool // At some time after a peer had named its plan to this process, the edge's was current.
}

// openEdge returns the run that a start has decided on, and the job that must be done before it can begin.
func openEdge(s *site, p *plan.Plan, out *start.Outcome) (*Edge, work.Job) {
	e := &Edge{site: s, plan: p, state: out.Log.State, verdict: out.Verdict, from: out.From, resequenced: out.Resequenced, aloneAt: unit.Never}
	resumed := out.Kind == view.Resumed
	e.log = commitlog.New(e.env, e.state.Lineage.End())
	if !resumed && !out.Rewritten {
		e.startRecord = e.log.Next()
	}
	e.records = store.Open(out.Log.Image, e.log, e.clock, e.pacer)
	watching := e.records.WatchReleases(resumed && e.clock.Trusted())
	e.quota = quota.New(quota.Config{
		Holder: e, State: e.state, Save: e.records.SaveState, Self: e.self, Plan: p, Env: e.env, Rand: e.rand, Clock: e.clock, Log: e.log, Pacer: e.pacer,
	})
	e.records.ChangedAccounts = e.quota.Changed
	e.pair = pair.NewLeader(pair.LeaderConfig{
		Machine: e.machine, Env: e.env, Clock: e.clock, Log: e.log, State: e.state, Save: e.records.SaveState, Home: e.quota.Leader, Mark: e.markRun,
	})
	e.pair.SetPlan(p)
	if out.Kind == view.Mirrored {
		e.pair.TookOver(out.From)
	}
	e.frames = durable.Open(durable.Config{
		Self: e.self, Plan: p, Env: e.env, Clock: e.clock, Pacer: e.pacer, Log: e.log, Records: e.records, Events: e.shelf, DiskSpace: e.diskSpace, PlanStalled: e.planStalled,
		Sums: func() *usage.Table { return e.desk.Usage }, Home: e.quota.HomeLeader, Witnesses: e.quota.TakeWitnesses, Bypassed: e.forbidResuming, Mirror: e.mirror(),
	}, out.Log, out.Rewritten)
	e.records.Book.CountIn(e.pacer)
	e.records.Fit(e.memory)
	e.records.Branch = uint64(e.run().ID) | 1
	first := e.quota.NewAdoption(p)
	for done := false; !done; {
		done = first.Prepare()
	}
	e.switchTo(first, usage.New(nil, nil))
	desk, charging := admit.Open(admit.Config{
		Archive: events.OpenArchive(&e.records.History, e.shelf, e.log, e.pacer),
		Env:     e.env, Clock: e.clock, Pacer: e.pacer, Log: e.log, Disk: e.frames, Mode: e.mode, Started: e.started, Listing: e.rand.Uint64(),
	}, e.self, p, e.records, e.quota)
	e.desk = desk
	e.records.SpareWorth = func() int { return min(e.records.SpareWorthIn(desk.Usage), e.frames.RoomLeft()/2) }
	if out.UndatedRun {
		e.records.RegainNothing(p)
	}
	if out.KeptReleases {
		e.records.NoteReleasesKept()
	}
	if out.Kind == view.Broke || e.state.Breaks.Apart {
		e.quota.CountApart()
	}
	if e.quota.CountsApart() || e.state.Breaks.InDoubt {
		charging = work.InOrder(charging, desk.TrackCover())
	}
	return e, work.InOrder(watching, charging, e.records.RememberLastEnds(p), e.records.RememberLastRevisions(), e.records.RememberRunsRevisions())
}

// begin begins or resumes the run.
func (e *Edge) begin(out *start.Outcome, boot disk.Boot) {
	e.desk.RecallRefusals(boot)
	if out.Kind == view.Resumed {
		e.quota.ResumeAccounts(boot)
		e.pair.Resume(trail.Recall[start.Run](boot, runKey).Stance)
		e.register()
	}
	if out.KeepsAccounts {
		e.aloneAt = out.AloneAt
		e.quota.KeepAccounts(out.Accounts, out.From.Run)
	}
	e.hearStandings(out.Standings)
}

func (e *Edge) hearStandings(standings []start.Standing) {
	for _, s := range standings {
		if !e.state.Lineage.Lacks(start.Testimony(s.Standing)) { // One that came after the verdict will come again.
			e.quota.Receive(s.From, s.Standing)
		}
	}
}

func (e *Edge) run() wire.Run {
	head := e.state.Lineage.Head()
	return wire.Run{Number: head.Number, ID: head.Run}
}

func (e *Edge) isRegistered() bool { return e.registered != unit.Mark{} }

// register lets the run answer, ship and check in elsewhere. Any later start must now hear of it.
func (e *Edge) register() {
	if !e.mustBranch() {
		e.records.Branch = 0
	}
	e.registered, e.resumable = e.frames.End(), true
	e.markSecret(e.state.Backups)
	e.markRun()
	e.quota.Register()
	e.pair.Begin()
	e.frames.BeginShipping()
}

func (e *Edge) forbidResuming() {
	e.resumable = false
	e.markRun()
}

func (e *Edge) markRun() {
	if e.isRegistered() {
		e.env.Remember(runKey, codec.Marshal(&start.Run{Mark: e.registered, Resumable: e.resumable, Stance: e.pair.Lasting()}))
	}
}

// serves reports whether requests may be decided.
func (e *Edge) serves() bool {
	return (e.isRegistered() || e.mayAnswerAlone()) && !e.frames.IsClosing() && !e.pair.Stuck()
}

// receive takes a message that does not speak against the run.
func (e *Edge) receive(from unit.NodeID, m wire.Message) {
	if e.log.Sealed() {
		e.quota.HearClosed(from, m)
	} else {
		e.quota.Receive(from, m)
	}
	e.frames.Shipper.Receive(e.clock.Mono(), from, m)
	e.hearPair(from, m)
}

func (e *Edge) saved(frames int) {
	e.frames.Saved(frames)
	e.quota.Saved()
}

// flush does what is due, starts the next write, and returns when to call it again.
func (e *Edge) flush() unit.Mono {
	now := e.clock.Mono()
	pairAt := e.reviewPair(now)
	wake := e.work(now)
	e.choresAt = min(e.choresAt, pairAt)
	return min(pairAt, wake, e.pair.Send(now))
}

func (e *Edge) work(now unit.Mono) unit.Mono {
	if e.log.Sealed() {
		e.offerSlack()
		return min(e.frames.FeedBackups(now), e.quota.FlushOffers(now))
	}
	if !e.isRegistered() && e.log.Synced() >= e.startRecord && !e.quota.AwaitsHome() {
		e.register()
	}
	e.planConfirmed = e.planConfirmed || e.heardPlan != plan.Rank{} && e.planCurrent()
	e.frames.MeasureSpace()
	e.desk.AdvanceForfeit()
	e.choresAt = min(e.goOnAlone(now), e.reviewDoubt(), e.desk.Work(now))
	wake := e.followRequests(now)
	e.choresAt = min(e.choresAt, e.frames.FeedBackups(now))
	wake = min(wake, e.commit(now))
	if e.log.Sealed() {
		e.offerSlack()
	}
	return wake
}

// followRequests does what any request, or the sync of its frame, may call for before the next frame.
func (e *Edge) followRequests(now unit.Mono) unit.Mono {
	return min(e.desk.Attend(now), e.quota.Review(now), e.flushAccounts(now))
}

func (e *Edge) commit(now unit.Mono) unit.Mono {
	return min(e.choresAt, e.frames.Commit(now, e.quota.WitnessFrameAt()))
}

// settled reports whether requests and syncs can give work to nothing but followRequests and commit.
func (e *Edge) settled() bool {
	return e.isRegistered() && e.serves() && e.adoption == nil && !e.state.Breaks.InDoubt && e.desk.Settled() && e.frames.Shipper.Settled() && e.pair.Settled()
}

// close stops the answering of requests, and begins to end the run.
func (e *Edge) close(by unit.Mono) {
	if !e.frames.IsClosing() {
		if e.pair.Paired() {
			e.dismissal = &handedOver
		}
		e.desk.DismissWaiting()
	}
	if e.dismissal == &handedOver { // The next run will feed the backups.
		by = 0
	}
	e.frames.BeginClose(by)
}

// offerSlack does so once, unless the standby is to take the slack over.
func (e *Edge) offerSlack() {
	if e.offered || e.log.Mirrored() {
		return
	}
	e.offered = true
	from, until := e.clock.Earliest(), e.clock.Now()
	e.records.Each(func(_ book.Key, _ []byte, entry book.Entry) {
		began, expires := entry.Term()
		until = max(until, e.records.Due(e.plan, began, expires).Add(e.clock.Count().Ahead()))
	})
	if !e.clock.Trusted() {
		from, until = 0, 0
	}
	e.quota.BeginOffers(from, until.Sub(from))
}

// abandon ends the run at once, with one answer to all that waits. What it has not yet written is lost.
func (e *Edge) abandon(answer *call.Answer) {
	e.forbidResuming()
	e.dismissal = answer
	e.desk.DismissWaiting()
	e.log.Abandon(answer)
}

// LastExpiry is a time after which none of the edge's reservations is live.
func (e *Edge) LastExpiry() unit.Time { return e.records.Book.Latest() }

// CaughtUpOnExpiry reports whether use is free of all that has expired.
func (e *Edge) CaughtUpOnExpiry() bool { return e.desk.CaughtUpOnExpiry() }

// HoldsExpired reports whether the book has an entry that expires by a time, and that is due or could still read as live.
func (e *Edge) HoldsExpired(by unit.Time) bool {
	next, ok := e.records.Book.NextExpiry()
	return ok && (next <= by || e.clock.Now() < by && len(e.clock.Count().Leaps()) > 0)
}

// AskBackups has every backup asked for a receipt at once.
func (e *Edge) AskBackups() { e.frames.Shipper.AskAll() }

// BackupsVouch reports whether the backups have shown since some time that they know of no later run, as far as those in reach can.
func (e *Edge) BackupsVouch(since unit.Mono, absent []unit.NodeID) bool {
	return e.frames.Shipper.Vouch(since, absent)
}

// Forfeit begins to end the reservations on a steward's links, unless another forfeit is under way.
func (e *Edge) Forfeit(of unit.StewardID, at unit.Time, done func()) (begun bool) {
	if begun = e.desk.BeginForfeit(of, at, done); begun {
		e.env.Note("an operator freed this edge's quota while it was dead, so its reservations on that steward's links end", "steward", e.plan.Stewards[of].Name)
	}
	return begun
}
