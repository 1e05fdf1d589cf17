// Package edge is one access node's admission state machine. It answers requests from the
// quota that it holds, and from nothing else. In the background it trades quota with stewards
// and ships its log to backups.
package edge

import (
	"headroom/internal/core/backup"
	"headroom/internal/core/codec"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/start"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// Edge is one run in one process. It begins with a whole log, which nothing but its own work changes.
type Edge struct {
	*site
	*image
	admission
	plan *plan.Plan

	verdict     start.Verdict
	from        unit.Mark // The log that the start took ended here.
	startRecord unit.Position
	registered  unit.Mark // The log was synced this far when home checked the run in. It is zero until then.

	log        *commitlog.Log
	records    recorder
	synced     unit.Mark
	inFlight   []wire.Part // These frames are not yet synced.
	shipped    int         // So many of them have gone to the backups all the same.
	compaction compaction
	space      disk.Space
	shipper    *backup.Shipper
	closing    closing
	leap       leap

	quota   quota
	forfeit work.Job // It ends the reservations whose quota an operator has freed.
}

// openEdge begins or resumes the run that a start has decided on.
func openEdge(s *site, p *plan.Plan, out *start.Outcome[*replayed], boot disk.Boot) *Edge {
	e := &Edge{site: s, image: out.Log.image, plan: p, verdict: out.Verdict, from: out.From, synced: out.From}
	e.log = commitlog.New(e.env, e.state.Lineage.Head().Pos)
	e.records = recorder{Encoder: record.NewEncoder(e.log), image: e.image, log: e.log, clock: e.clock, pacer: &e.pacer, outOfSpace: e.outOfSpace}
	e.quota = quota{
		edge: e, state: e.state, save: e.records.saveState, shares: map[unit.LinkID]*share{},
		self: e.self, plan: p, env: e.env, rand: e.rand, clock: e.clock, log: e.log, pacer: &e.pacer,
	}
	if home, ok := p.Home(e.self); ok {
		e.quota.home = e.quota.openAccount(home)
	}
	e.mover = mover{books: e, quota: &e.quota, records: &e.records, pacer: &e.pacer}
	e.waits = waits{clock: e.clock, pacer: &e.pacer, decide: e.decide, conclude: e.conclude}
	e.shipper = backup.NewShipper(e.env, e.self, p, func() (wire.Group, unit.NodeID) { return e.quota.home.Group, e.quota.home.Leader })
	for i, f := range out.Log.frames {
		e.compaction.recall(f)
		if record.Shippable(f) {
			e.shipper.Append(wire.Part{End: out.Log.ends[i], Frame: f})
		}
	}

	resumed := out.Kind == view.Resumed
	switch {
	case out.Rewritten:
		e.synced, e.compaction.wanted = e.state.Lineage.Head(), true // No copy can go on from those frames.
	case !resumed:
		e.startRecord = e.log.Next()
	}
	e.watchReleases(resumed && e.clock.Trusted())
	e.measureSpace()
	e.resumeCompaction(out.Log.frames, e.clock.Mono())
	e.records.beginEra()
	e.openAdmission()
	if resumed {
		e.quota.resumeAccounts(boot)
		e.register()
	}
	for _, s := range out.Standings {
		if !e.state.Lineage.Lacks(start.Testimony(s.Standing)) { // One that came after the verdict will come again.
			e.quota.hearStanding(s.From, s.Standing)
		}
	}
	return e
}

func (e *Edge) run() wire.Run {
	head := e.state.Lineage.Head()
	return wire.Run{Number: head.Number, ID: head.Run}
}

// register lets the run answer, ship and check in elsewhere. Any later start must now hear of it.
func (e *Edge) register() {
	e.registered = e.synced
	e.quota.register()
	e.markRun(true)
	if e.quota.home != nil {
		e.shipper.Begin(e.synced, e.state.Backups)
	}
}

func (e *Edge) markRun(resumable bool) {
	if e.quota.registered {
		e.env.Remember(runKey, codec.Marshal(&start.Run{Mark: e.registered, Resumable: resumable}))
	}
}

// serves reports whether requests may be decided.
func (e *Edge) serves() bool { return e.quota.registered && !e.closing.begun }

// receive takes a message that does not speak against the run.
func (e *Edge) receive(from unit.NodeID, m wire.Message) {
	if e.log.Sealed() {
		e.quota.hearClosed(from, m)
	} else {
		e.quota.receive(from, m)
	}
	e.shipper.Receive(e.clock.Mono(), from, m)
}

// flush does what is due, starts the next write, and returns when to call it again.
func (e *Edge) flush() unit.Mono {
	now := e.clock.Mono()
	if e.log.Sealed() {
		return e.flushClosed(now)
	}
	if home := e.quota.home; !e.quota.registered && e.log.Synced() >= e.startRecord && (home == nil || home.checkedIn) {
		e.register()
	}
	e.measureSpace()
	e.advance(&e.forfeit)
	wake := min(e.reviewDoubt(), e.work(now), e.quota.review(now), e.quota.flush(now), e.shipper.Flush(now))
	if e.shipper.Changed() {
		e.state.Backups = e.shipper.List()
		e.records.saveState()
		e.shipper.Logged(e.log.Latest())
	}
	return min(wake, e.commit(now))
}
