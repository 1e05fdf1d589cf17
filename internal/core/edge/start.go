package edge

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"headroom/internal/core/backup"
	"headroom/internal/core/clock"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file starts a run, and is the edge's side of what recoverer.go decides.

// Config is what an edge is started with.
type Config struct {
	Self    unit.NodeID
	Plan    *plan.Plan
	Trail   *recovery.Trail // The edge's Env.
	Boot    disk.Boot
	Rand    *rand.Rand
	Founder bool  // The disk is as init made it.
	Copied  bool  // The disk is a copy, and so of unknown age.
	PutBack bool  // An operator has declared that the disk was put back.
	Memory  int64 // The process may use this many bytes. Zero means no limit.

	Space func() disk.Space // It says what the log has of the disk. Nil means no limit.
}

// Open starts or continues a run on what the disk holds.
func Open(c Config, logs map[disk.LogID]disk.Contents, now unit.Instant) (*Edge, error) {
	e := &Edge{
		image: newImage(), self: c.Self, plan: c.Plan, env: c.Trail, trail: c.Trail, rand: c.Rand,
		shipper:   backup.NewShipper(c.Trail),
		admission: admission{memory: c.Memory},
		space:     space{ask: c.Space},
	}
	e.setBudget()
	e.shipper.RecallAllowances(c.Boot)
	stored := logs[commitlog.ID]
	var unsynced []disk.Frame
	if !c.Copied && !stored.Damaged { // A folder stops counting as a copy at its first sync, which must be the verdict's.
		unsynced = e.trail.Complete(commitlog.ID, c.Boot.Marks)
	}
	frames := slices.Concat(stored.Frames, unsynced)
	saved, awaited, err := e.replayOwn(frames, len(stored.Frames))
	if err != nil {
		return nil, fmt.Errorf("reservation log: %w", err)
	}
	migrated, endedEarlier := e.migrateDoubt()
	e.state.CommonEvents = e.commonEnd()
	e.disk.memo = recall[clock.Memo](c.Boot, clockKey)
	e.clock = clock.Resume(now, e.watermark, e.disk.memo, c.Rand)
	marked := recall[unit.Mark](c.Boot, tipLog)
	facts := recovery.Facts{
		Record: e.replayed, Reached: e.watermark, Founder: c.Founder && !stored.Damaged, Copied: c.Copied, PutBack: c.PutBack, Trusted: distrust(e.plan, e.self) == "",
		Contested: c.Boot.Contested, EdgeLog: c.Trail.Found(commitlog.ID), PlanLog: c.Trail.Found(disk.LogID{Kind: disk.Plan}),
		Marked: marked, Tip: readTip(logs[tipLog]),
	}
	e.recovery = recovery.Start(facts, e.clock, c.Rand, e.records.saveState)
	e.log = commitlog.New(e.env, e.recovery.Head().Pos)
	e.log.Await(now.Mono, saved, awaited)
	e.connectParts(marked)
	if e.recovery.Verdict().Proof == recovery.NoProof && !facts.OnlyUntrusted() {
		e.trail.Void(commitlog.ID) // Whatever spoke against this log may be gone by the next start.
	}
	e.trail.BelieveWrites(commitlog.ID)

	if len(frames) == 0 {
		e.compaction.wanted = true
		e.planCompaction(now.Mono)
	}
	verdict := e.recovery.Verdict()
	if verdict.Proof == recovery.NoProof {
		e.enterDoubt()
		e.doubtAll(new(e.recovery.Record()))
		e.noteDoubt(e.commonEnd())
	} else {
		e.beginRun()
	}
	if migrated {
		e.logMigration(endedEarlier)
	}
	e.watchReleases(e.clock.Trusted())
	e.space.update()
	e.resumeCompaction(frames, now.Mono)
	e.openAdmission()
	e.fencing.setNeeds()
	e.recallLeaders()
	if verdict.Proof == recovery.SameBoot {
		e.resume(c.Boot)
	}
	return e, nil
}

// replayOwn rebuilds the image from the edge's own log, of which so many frames are on disk. It returns
// where those end, and where each of the others does.
func (e *Edge) replayOwn(frames []disk.Frame, onDisk int) (saved unit.Position, awaited []unit.Position, err error) {
	for i, f := range frames {
		if err := e.replay(f); err != nil {
			return 0, nil, err
		}
		end := e.replayed.Lineage.Head()
		e.shipper.Append(wire.Part{End: end, Frame: f})
		e.compaction.recall(f)
		if i < onDisk {
			saved = end.Pos
		} else {
			e.inFlight, awaited = append(e.inFlight, end), append(awaited, end.Pos)
		}
	}
	return saved, awaited, nil
}

// connectParts gives each part what it works with.
func (e *Edge) connectParts(marked unit.Mark) {
	e.records = recorder{image: e.image, plan: e.plan.Rank(), log: e.log, recovery: e.recovery, clock: e.clock, pacer: &e.pacer, rand: e.rand, outOfSpace: e.outOfSpace}
	e.recoverer = newRecoverer(&runParts{edge: e, machine: e.recovery, shipper: e.shipper, log: e.log, clock: e.clock, pacer: &e.pacer, env: e.env}, marked)
	e.recoverer.copies.ordered = func() bool { return e.state.Ending != nil }
	e.quota = quota{
		edge: e, fencing: &e.fencing, recoverer: &e.recoverer, recovery: e.recovery, shares: map[unit.LinkID]*share{},
		self: e.self, plan: e.plan, env: e.env, rand: e.rand, clock: e.clock, log: e.log, pacer: &e.pacer,
	}
	e.fencing = fencing{quota: &e.quota, records: &e.records, recovery: e.recovery, log: e.log}
	e.mover = mover{books: e, quota: &e.quota, records: &e.records, pacer: &e.pacer}
	e.waits = waits{clock: e.clock, pacer: &e.pacer, decide: e.decide, conclude: e.conclude}
}

// beginRun logs the run, and has every backup asked about it.
func (e *Edge) beginRun() {
	e.records.saveState()
	e.shipper.Begin(e.recovery.Head(), e.backups())
}

// enterDoubt follows the machine into a new incarnation. Checking in under it fences the old quota.
func (e *Edge) enterDoubt() {
	e.env.Note("this start has no proof; unless a backup holds a closed log, the old quota is fenced and the reservations are restored", "because", e.recovery.Verdict().Why)
	e.state.Ending, e.orders, e.recoverer.copies.spent = nil, orderWork{}, nil
	e.beginRun()
	e.resetAccounts()
}

func (e *Edge) resetAccounts() {
	for _, a := range e.quota.accounts {
		a.reset(e.plan, a.group.Steward)
	}
	e.recallLeaders()
	e.fencing.setNeeds()
}

func (e *Edge) backups() []unit.NodeID { return e.plan.Nodes[e.self].Backups }

// Retry takes the news that a node has started. If it is a backup, it may have missed the question.
func (e *Edge) Retry(node unit.NodeID) { e.shipper.Retry(node) }

// recover does recovery's share of a Flush, and returns when there is more.
func (e *Edge) recover(now unit.Mono) unit.Mono {
	e.markClock()
	if distrust(e.plan, e.self) != "" {
		e.loseTrust()
	}
	reach := max(e.plan.MaxTTL, e.plan.EarlierReach(e.clock.Earliest()))
	e.recovery.FollowArbiter(e.plan.Stewards[plan.Arbiter].FoundedAt, reach)
	e.recovery.Date(reach) // It does nothing until the clock is trusted.
	e.records.forgetSpentEndings()
	e.advance(&e.orders.forfeit)
	e.finishFenceEnd()
	wake := e.recoverer.flush(now)
	e.confirmExpiries()
	return wake
}

func (e *Edge) adopt(theirs *image) (own state) {
	// Whatever the closed run saw expire must not be live here, since it may have returned that quota.
	e.clock.NotBefore(theirs.watermark)
	theirs.migrateDoubt()
	theirs.state.CommonEvents = theirs.commonEnd()
	own, theirs.state = theirs.state, e.state
	theirs.state.Plan, theirs.state.CommonEvents = own.Plan, own.CommonEvents
	e.image, e.records.image, e.orders = theirs, theirs, orderWork{}
	e.watchReleases(false)
	e.openAdmission()
	e.log.SkipPast(theirs.replayed.Lineage.Head().Pos)
	e.compaction.abandon()
	e.compaction.wanted = true
	return own
}

func (e *Edge) inherit(own state) {
	heard := e.state.Witnessed // This process may have given a bar already.
	if e.state.Newcomer {
		own.becomeNewcomer()
	}
	e.state = own
	e.bearWitness(heard...)
	e.beginRun()
	e.resetAccounts() // Every witness is judged afresh, against the inherited ancestry.
}

func (e *Edge) vouched(newIncarnation bool) {
	if newIncarnation {
		e.compaction.wanted = true // The backups need a base under its final name.
	}
	e.quota.wakeAccounts()
	if len(e.quota.accounts) == 0 {
		e.records.breakStream(e.commonEvents) // No steward can say that another run has not shown other events after this log.
		e.recovery.CheckedIn(true)
	}
}

// loseTrust takes the news that the topology does not trust the disk, whatever the plan on that disk said at the start.
func (e *Edge) loseTrust() {
	if e.recovery.Record().OnTrust {
		e.recoverer.disprove("the last run did not stop cleanly, and the topology no longer trusts the disk")
	}
}

// FromClosedLog reports whether this start believes its log because the last run stopped cleanly.
func (e *Edge) FromClosedLog() bool { return e.recovery.Verdict().Proof == recovery.SealedLog }

// Attest lets a start go on without its backups, on an operator's word, and reports whether it was waiting for them.
func (e *Edge) Attest() bool { return e.recovery.Attest() }

// Distrust puts the run in doubt on an operator's word that its disk was put back.
func (e *Edge) Distrust() { e.recoverer.disprove(recovery.DeclaredPutBack) }
