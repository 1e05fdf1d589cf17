package edge

import (
	"cmp"
	"slices"

	"headroom/internal/core/backup"
	"headroom/internal/core/clock"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// recoverable is what recovery needs of the edge's book and accounts.
type recoverable interface {
	backups() []unit.NodeID
	formerBackups() []unit.NodeID
	planRank() plan.Rank
	heardEveryFence() bool
	mayHaveClosed() bool
	holdsNothing() bool
	Newcomer() bool
	Stalled() bool
	advance(job *work.Job) (done bool)

	// enterDoubt gives up the quota, and doubtJob hands the reservations over to its fence.
	enterDoubt()
	doubtJob() work.Job
	// mergeJob restores a copy into the book. adopt puts a closed copy in the book's
	// place, and inherit continues that copy's run once the log holds it.
	mergeJob(theirs *image) work.Job
	adopt(theirs *image) (own state)
	inherit(own state)
	// vouched lets the accounts check in.
	vouched(newIncarnation bool)
	standDown()
}

func (e *Edge) planRank() plan.Rank { return e.plan.Rank() }

func (e *Edge) holdsNothing() bool { return e.book.Live() == 0 }

func (e *Edge) heardEveryFence() bool {
	unheard := func(a *account) bool { return !a.checkedIn || !a.fences.heard }
	return e.clock.Trusted() && e.planCurrent() && !slices.ContainsFunc(e.quota.accounts, unheard)
}

// runParts is what recovery works with.
type runParts struct {
	edge    recoverable
	machine *recovery.Machine
	shipper *backup.Shipper
	log     *commitlog.Log
	clock   *clock.Clock
	pacer   *work.Pacer
	env     env.Env
}

// recoverer tells package recovery what the witnesses say of the run, and carries out what that decides.
type recoverer struct {
	*runParts
	doubting work.Job // Nothing else goes on until it is done.
	copies   restorer
	formers  map[unit.NodeID]formerCopy
	waitFrom unit.Mono // The wait for a closed copy began then. It is zero until a backup has answered.

	unreadable map[unit.NodeID]unreadableCopy
	starved    map[unit.NodeID]starvedCopy
}

// formerCopy is a former backup's copy that the edge needs nothing from.
type formerCopy struct {
	end        unit.Mark
	replacedAt unit.Position // The edge's own log has all of it by this frame.
}

func newRecoverer(parts *runParts, marked unit.Mark) recoverer {
	return recoverer{
		runParts: parts, copies: restorer{runParts: parts, marked: marked, reads: map[unit.NodeID]int{}, offered: map[unit.NodeID]offeredCopy{}},
		formers: map[unit.NodeID]formerCopy{}, unreadable: map[unit.NodeID]unreadableCopy{}, starved: map[unit.NodeID]starvedCopy{},
	}
}

// hear acts on what another node remembers of this edge, and reports whether the run goes on.
func (r *recoverer) hear(mark unit.Mark) (finding recovery.Finding, stands bool) {
	if r.machine.Stage() == recovery.Closed {
		return recovery.Consistent, true // The next start will be judged by the same witnesses.
	}
	finding = r.machine.Hear(mark)
	switch finding {
	case recovery.Disproved:
		r.enterDoubt()
	case recovery.Overtaken:
		r.edge.standDown()
	}
	return finding, finding != recovery.Overtaken
}

func (r *recoverer) enterDoubt() {
	r.edge.enterDoubt()
	clear(r.copies.reads)
	r.doubting, r.waitFrom = r.edge.doubtJob(), 0
}

func (r *recoverer) disprove(why string) {
	if r.machine.Disprove(why) {
		r.enterDoubt()
	}
}

// loseWitness takes the news that a steward was refounded before it checked this run in. A seal or a trusted
// disk is a proof only because the stewards remember any later run, so nothing is left of that proof.
func (r *recoverer) loseWitness() {
	if r.machine.Record().Unconfirmed {
		r.disprove("a steward was refounded before it could confirm that no other run followed this log")
	}
}

func (r *recoverer) hearReceipt(from unit.NodeID, m *wire.Receipt) {
	if !slices.Contains(r.edge.backups(), from) {
		return
	}
	delete(r.unreadable, from)
	if _, stands := r.hear(m.Has); !stands {
		return
	}
	if stopped := r.shipper.Hear(r.clock.Mono(), from, m); !stopped {
		return
	}
	if needed := r.restore(from, m.Has); !needed {
		r.shipper.Clear(from)
	}
}

// restore begins to read a node's copy if that is called for, and reports whether the copy must be kept.
func (r *recoverer) restore(from unit.NodeID, has unit.Mark) (needed bool) {
	if r.machine.Stage() == recovery.Closed {
		return !r.machine.Record().Lineage.Includes(has)
	}
	return r.copies.fetch(from, has)
}

// hearFormerCopy answers a former backup, which keeps its copy until the present ones have synced all that is in it.
func (r *recoverer) hearFormerCopy(from unit.NodeID, m *wire.FormerCopy) {
	delete(r.unreadable, from)
	if _, stands := r.hear(m.Has); !stands {
		return
	}
	// An edge that lags the sender's plan does not know who its present backups are.
	if needed := r.restore(from, m.Has); needed || m.Has == (unit.Mark{}) || m.Plan.After(r.edge.planRank()) || slices.Contains(r.edge.backups(), from) {
		delete(r.formers, from)
		return
	}
	o := r.formers[from]
	if o.end != m.Has {
		o = formerCopy{m.Has, r.log.Latest()}
		r.formers[from] = o
	}
	if len(r.edge.backups()) == 0 && !r.void(m.Has) { // The copy is the only one, and stays until its node is retired.
		return
	}
	if r.shipper.Covers(o.replacedAt) {
		r.env.Send(from, &wire.Discard{Has: m.Has})
	}
}

// void reports whether an operator has ended a copy's fence, and the saved log holds no reservation. The copy could only undo that.
func (r *recoverer) void(end unit.Mark) bool {
	return r.machine.Stage() == recovery.Serving && r.machine.Record().Word.Settles(end.Incarnation) &&
		r.edge.holdsNothing() && r.log.Synced() >= r.log.Latest()
}

func (r *recoverer) hearChunk(from unit.NodeID, m *wire.Chunk) {
	// The copy may have become a rival's since the backup last said where it ends.
	if _, stands := r.hear(m.Copy); stands {
		r.copies.hear(from, m)
	}
}

// flush does what waits on the clock and the backups, and returns when to look again.
func (r *recoverer) flush(now unit.Mono) unit.Mono {
	if pause := r.copies.discountPause(now); r.waitFrom != 0 {
		r.waitFrom = r.waitFrom.Add(pause)
	}
	if r.machine.InheritedAfterDeclaration() {
		r.disprove(recovery.DeclaredPutBack)
	}
	r.machine.Back(r.backing())
	if r.machine.Unbounded() && r.edge.heardEveryFence() {
		r.machine.Bound()
	}
	r.edge.advance(&r.doubting)
	if r.doubting != nil {
		return unit.Never
	}
	wake := r.copies.flush(now)
	if r.machine.Stage().Rules().Show || r.copies.busy(now) {
		return wake
	}
	heard, unheard := r.shipper.Cleared()
	if at := r.machine.VouchAt(recovery.Backups{Heard: heard, Unheard: unheard, Witnessed: r.shipper.Witnessed()}); now < at {
		return min(wake, at)
	}
	newIncarnation := r.machine.Stage() == recovery.Restoring
	if newIncarnation && heard > 0 {
		r.waitFrom = cmp.Or(r.waitFrom, now)
		if until := r.waitFrom.Add(r.closeWait()); now < until {
			return min(wake, until)
		}
	}
	r.machine.Vouch()
	r.shipper.Vouch(r.machine.Head().Incarnation)
	r.edge.vouched(newIncarnation)
	return wake
}

func (r *recoverer) backing() recovery.Backing {
	switch synced, witnesses, all := r.shipper.Synced(r.machine.Head().Run); {
	case all > 0 && witnesses == all:
		return recovery.EveryBackup
	case all == 0 || synced > 0:
		return recovery.OneBackup
	}
	return recovery.NoBackup
}
