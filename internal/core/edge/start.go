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

// This file carries out what package recovery decides, from the start until the run is serving.

// Config is what an edge is started with.
type Config struct {
	Self    unit.NodeID
	Plan    *plan.Plan
	Trail   *recovery.Trail // It is the edge's Env.
	Boot    disk.Boot
	Rand    *rand.Rand
	Founder bool  // The disk is as init made it.
	Copied  bool  // The disk is a copy, and so of unknown age.
	PutBack bool  // An operator has declared that the disk was put back.
	Memory  int64 // The process may use this many bytes. Zero means no limit.
}

// Open starts or continues a run on what the disk holds.
func Open(c Config, logs map[disk.LogID]disk.Contents, now unit.Instant) (*Edge, error) {
	e := &Edge{
		image: newImage(), self: c.Self, plan: c.Plan, env: c.Trail, trail: c.Trail, rand: c.Rand,
		shipper:   backup.NewShipper(c.Trail),
		admission: admission{memory: c.Memory, shares: map[unit.LinkID]*share{}},
	}
	stored := logs[commitlog.ID]
	for _, f := range stored.Frames {
		if err := e.replay(f); err != nil {
			return nil, fmt.Errorf("reservation log: %w", err)
		}
		e.shipper.Append(wire.Part{End: e.replayed.Lineage.Head(), Frame: f})
		e.compaction.recall(f)
	}
	e.disk.memo = recall[clock.Memo](c.Boot, clockKey)
	e.clock = clock.Resume(now, e.watermark, e.disk.memo, c.Rand)
	e.restorer = restorer{e: e, marked: recall[unit.Mark](c.Boot, tipLog)}
	facts := recovery.Facts{
		Record: e.replayed, Reached: e.watermark, Founder: c.Founder && !stored.Damaged, Copied: c.Copied, PutBack: c.PutBack, Trusted: e.distrust() == "",
		Contested: c.Boot.Contested, EdgeLog: c.Trail.Found(commitlog.ID), PlanLog: c.Trail.Found(disk.LogID{Kind: disk.Plan}),
		Marked: e.restorer.marked, Tip: readTip(logs[tipLog]),
	}
	e.recovery = recovery.Start(facts, e.clock, c.Rand, e.saveState)
	e.log = commitlog.New(e.env, e.recovery.Head().Pos)
	if e.recovery.Verdict().Proof == recovery.NoProof && !facts.OnlyUntrusted() {
		e.trail.Void(commitlog.ID) // Whatever spoke against this log may be gone by the next start.
	}
	e.trail.BelieveWrites(commitlog.ID)

	if len(stored.Frames) == 0 {
		e.compaction.wanted = true
		e.planCompaction(now.Mono)
	}
	verdict := e.recovery.Verdict()
	if verdict.Proof == recovery.NoProof {
		e.enterDoubt()
		e.doubtAll()
		e.noteDoubt()
	} else {
		e.beginRun()
	}
	e.openAdmission()
	e.setNeeds()
	e.recallLeaders()
	if verdict.Proof == recovery.SameBoot {
		e.resume(c.Boot)
	}
	return e, nil
}

// beginRun logs the run, and has every backup asked about it.
func (e *Edge) beginRun() {
	e.saveState()
	e.shipper.Begin(e.recovery.Head(), e.plan.Nodes[e.self].Backups)
}

// enterDoubt follows the machine into a new incarnation. Checking in under it fences the old quota.
func (e *Edge) enterDoubt() {
	e.env.Note("this start has no proof; unless a backup holds a closed log, the old quota is fenced and the reservations are restored", "because", e.recovery.Verdict().Why)
	e.state.Ending = nil
	e.beginRun()
	e.resetAccounts()
}

func (e *Edge) resetAccounts() {
	for _, a := range e.accounts {
		a.reset(e.plan, a.group.Steward)
	}
	e.recallLeaders()
	e.setNeeds()
}

// hearWitness acts on what another node remembers of this edge, and reports whether the run goes on as it was.
func (e *Edge) hearWitness(mark unit.Mark) (finding recovery.Finding, stands bool) {
	if e.recovery.Stage() == recovery.Closed {
		return recovery.Consistent, true // The next start will be judged by the same witnesses.
	}
	switch finding = e.recovery.Hear(mark); finding {
	case recovery.Disproved:
		e.enterDoubt()
		e.doubting = e.doubtJob()
	case recovery.Overtaken:
		e.standDown()
	}
	return finding, finding != recovery.Overtaken
}

func (e *Edge) hearReceipt(from unit.NodeID, r *wire.Receipt) {
	if !slices.Contains(e.plan.Nodes[e.self].Backups, from) {
		return
	}
	if _, stands := e.hearWitness(r.Has); stands && e.shipper.Hear(e.clock.Mono(), from, r) && !e.restorer.fetch(from, r.Has) {
		e.shipper.Clear(from)
	}
}

// hearHolding answers a former backup, which keeps its copy until the present ones have the whole log.
func (e *Edge) hearHolding(from unit.NodeID, h *wire.Holding) {
	if _, stands := e.hearWitness(h.Has); stands && !e.restorer.fetch(from, h.Has) && e.shipper.Complete() {
		e.env.Send(from, &wire.Discard{Has: h.Has})
	}
}

// Retry takes the news that a node has started. If it is a backup, it may have missed the question.
func (e *Edge) Retry(node unit.NodeID) { e.shipper.Retry(node) }

// recover does what waits on the clock and the backups, and returns when to look again.
func (e *Edge) recover(now unit.Mono) unit.Mono {
	e.markClock()
	e.recovery.Date(max(e.plan.MaxTTL, e.plan.Reach))
	e.recovery.Back(e.backing())
	e.advance(&e.doubting)
	if e.doubting != nil {
		return unit.Never
	}
	e.advance(&e.orders.forfeit)
	e.finishFenceEnd()
	wake := e.restorer.flush(now)
	if e.rules().Show || e.restorer.busy(now) {
		return wake
	}
	heard, unheard := e.shipper.Cleared()
	if at := e.recovery.VouchAt(recovery.Backups{Heard: heard, Unheard: unheard, Witnessed: e.shipper.Witnessed()}); now < at {
		return min(wake, at)
	}
	if e.recovery.Stage() == recovery.Restoring {
		e.compaction.wanted = true // The backups need a base under the incarnation's final name.
	}
	e.recovery.Vouch()
	e.shipper.Vouch(e.recovery.Head().Incarnation)
	e.wakeAccounts()
	if len(e.accounts) == 0 {
		e.breakStream() // No steward can say that another run has not shown other events after this log.
		e.recovery.CheckedIn(true)
	}
	return wake
}

func (e *Edge) backing() recovery.Backing {
	switch synced, witnesses, all := e.shipper.Synced(e.recovery.Head().Run); {
	case all > 0 && witnesses == all:
		return recovery.EveryBackup
	case all == 0 || synced > 0:
		return recovery.OneBackup
	}
	return recovery.NoBackup
}

func (e *Edge) wakeAccounts() {
	for _, a := range e.accounts {
		a.wake = 0
	}
}

// unchecked returns an account that has not checked in, or nil.
func (e *Edge) unchecked() *account {
	if i := slices.IndexFunc(e.accounts, func(a *account) bool { return !a.checkedIn }); i >= 0 {
		return e.accounts[i]
	}
	return nil
}

// FromClosedLog reports whether this start believes its log because the last run stopped cleanly.
func (e *Edge) FromClosedLog() bool { return e.recovery.Verdict().Proof == recovery.SealedLog }

// Attest lets a start go on without its backups, on an operator's word, and reports whether it was waiting for them.
func (e *Edge) Attest() bool { return e.recovery.Attest() }

// Distrust puts the run in doubt on an operator's word that its disk was put back.
func (e *Edge) Distrust() { e.disprove(recovery.DeclaredPutBack) }

// loseWitness takes the news that a steward was refounded before it checked this run in. A seal or a trusted
// disk is a proof only because the stewards remember any later run, so nothing is left of that proof.
func (e *Edge) loseWitness() {
	if e.recovery.Record().Unconfirmed {
		e.disprove("a steward was refounded before it could confirm that no other run followed this log")
	}
}

func (e *Edge) disprove(why string) {
	if e.recovery.Disprove(why) {
		e.enterDoubt()
		e.doubting = e.doubtJob()
	}
}
