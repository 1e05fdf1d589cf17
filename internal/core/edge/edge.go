// Package edge is one access node's admission state machine. It answers requests from the
// quota that it holds, and from nothing else. In the background it trades quota with stewards
// and ships its log to backups.
//
// This package holds the order of a step, and joins the parts. Each of those imports only ones above it:
//
//	record   the log's format
//	contact  finding a steward's leader
//	start    the verdict: continue or break
//	quota    the accounts with the stewards, and the shares of links
//	routes   where reservations lie, and their moves
//	events   the latest events, and their readers
//	store    what a log rebuilds, and the recording of each change to that
//	durable  frames, compaction, space, backups and the close
//	charge   the one way to change a reservation, which asserts that it fits
//	admit    the decisions
package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/codec"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/start"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// Edge is one run in one process. It begins with a whole log, which nothing but its own work changes.
type Edge struct {
	*site
	plan  *plan.Plan
	state *record.State

	log     *commitlog.Log
	records *recorder
	frames  *durableLog
	quota   *quota
	desk    *desk

	verdict     start.Verdict
	from        unit.Mark // The log that the start took ended here.
	startRecord unit.Position
	registered  unit.Mark    // The log was synced this far when home checked the run in. It is zero until then.
	dismissal   *call.Answer // It is set once the run has been abandoned.

	adoption      *adoption
	planConfirmed bool // At some time after a peer had named its plan to this process, the edge's was current.
}

// openEdge begins or resumes the run that a start has decided on.
func openEdge(s *site, p *plan.Plan, out *start.Outcome[*replayed], boot disk.Boot) *Edge {
	e := &Edge{site: s, plan: p, state: out.Log.state, verdict: out.Verdict, from: out.From}
	resumed := out.Kind == view.Resumed
	e.log = commitlog.New(e.env, e.state.Lineage.Head().Pos)
	if !resumed && !out.Rewritten {
		e.startRecord = e.log.Next()
	}
	e.records = openRecorder(out.Log.image, e.log, e.clock, &e.pacer, resumed && e.clock.Trusted())
	e.quota = newQuota(quotaConfig{
		holder: e, state: e.state, save: e.records.saveState, self: e.self, plan: p, env: e.env, rand: e.rand, clock: e.clock, log: e.log, pacer: &e.pacer,
	})
	e.frames = openLog(logConfig{
		self: e.self, plan: p, env: e.env, clock: e.clock, pacer: &e.pacer, log: e.log, records: e.records, diskSpace: e.diskSpace, planStalled: e.planStalled,
		sums: func() *usage.Table { return e.desk.usage }, home: e.quota.homeLeader, witnesses: e.quota.takeWitnesses, bypassed: func() { e.markRun(false) },
	}, out)
	e.records.book.CountIn(&e.pacer)
	e.records.fit(e.memory)
	first := e.quota.newAdoption(p)
	for done := false; !done; {
		done = first.prepare()
	}
	e.switchTo(first, usage.New(nil, nil))
	e.desk = openDesk(deskConfig{env: e.env, clock: e.clock, pacer: &e.pacer, log: e.log, disk: e.frames, mode: e.mode, listing: e.rand.Uint64()}, e.self, p, e.records, e.quota)

	if resumed {
		e.quota.resumeAccounts(boot)
		e.register()
	}
	for _, s := range out.Standings {
		if !e.state.Lineage.Lacks(start.Testimony(s.Standing)) { // One that came after the verdict will come again.
			e.quota.receive(s.From, s.Standing)
		}
	}
	return e
}

func (e *Edge) run() wire.Run {
	head := e.state.Lineage.Head()
	return wire.Run{Number: head.Number, ID: head.Run}
}

func (e *Edge) isRegistered() bool { return e.registered != unit.Mark{} }

// register lets the run answer, ship and check in elsewhere. Any later start must now hear of it.
func (e *Edge) register() {
	e.registered = e.frames.end()
	e.markRun(true)
	e.quota.register()
	e.frames.beginShipping()
}

func (e *Edge) markRun(resumable bool) {
	if e.isRegistered() {
		e.env.Remember(runKey, codec.Marshal(&start.Run{Mark: e.registered, Resumable: resumable}))
	}
}

// serves reports whether requests may be decided.
func (e *Edge) serves() bool { return e.isRegistered() && !e.frames.isClosing() }

// receive takes a message that does not speak against the run.
func (e *Edge) receive(from unit.NodeID, m wire.Message) {
	if e.log.Sealed() {
		e.quota.hearClosed(from, m)
	} else {
		e.quota.receive(from, m)
	}
	e.frames.shipper.Receive(e.clock.Mono(), from, m)
}

func (e *Edge) saved(frames int) {
	e.frames.saved(frames)
	e.quota.saved()
}

// flush does what is due, starts the next write, and returns when to call it again.
func (e *Edge) flush() unit.Mono {
	now := e.clock.Mono()
	if e.log.Sealed() {
		return min(e.frames.feedBackups(now), e.quota.flushOffers(now))
	}
	if !e.isRegistered() && e.log.Synced() >= e.startRecord && !e.quota.awaitsHome() {
		e.register()
	}
	e.planConfirmed = e.planConfirmed || e.heardPlan != plan.Rank{} && e.planCurrent()
	e.frames.measureSpace()
	e.desk.advanceForfeit()
	wake := min(e.reviewDoubt(), e.desk.work(now), e.quota.review(now), e.quota.flush(now), e.frames.feedBackups(now))
	wake = min(wake, e.frames.commit(now, e.quota.witnessFrameAt()))
	if e.log.Sealed() {
		e.offerSlack()
	}
	return wake
}

// close stops the answering of requests, and begins to end the run.
func (e *Edge) close(alone bool) {
	if !e.frames.isClosing() {
		e.desk.dismissWaiting()
	}
	e.frames.beginClose(alone)
}

func (e *Edge) offerSlack() {
	from, until := e.clock.Earliest(), e.clock.Now()
	e.records.each(func(_ book.Key, _ []byte, entry book.Entry) { until = max(until, entry.Expires) })
	if !e.clock.Trusted() {
		from, until = 0, 0
	}
	e.quota.beginOffers(from, until.Sub(from))
}

// abandon ends the run at once, with one answer to all that waits. What it has not yet written is lost.
func (e *Edge) abandon(answer *call.Answer) {
	e.markRun(false)
	e.dismissal = answer
	e.desk.dismissWaiting()
	e.log.Abandon(answer)
}

// lastExpiry is a time after which none of the edge's reservations is live.
func (e *Edge) lastExpiry() unit.Time { return e.records.book.Latest() }

// caughtUpOnExpiry reports whether use is free of all that has expired.
func (e *Edge) caughtUpOnExpiry() bool { return e.desk.caughtUpOnExpiry() }

// holdsExpired reports whether the book has an entry that expires by a time.
func (e *Edge) holdsExpired(by unit.Time) bool {
	next, ok := e.records.book.NextExpiry()
	return ok && next <= by
}

// forfeit begins to end the reservations on a steward's links, unless another forfeit is under way.
func (e *Edge) forfeit(of unit.StewardID, done func()) (begun bool) {
	if begun = e.desk.beginForfeit(of, done); begun {
		e.env.Note("an operator freed this edge's quota while it was dead, so its reservations on that steward's links end", "steward", e.plan.Stewards[of].Name)
	}
	return begun
}
