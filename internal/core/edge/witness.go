package edge

import (
	"errors"
	"slices"
	"time"

	"headroom/internal/core/backup"
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/disk"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// witnessWait is how long a start waits for the other backups once one has answered.
const witnessWait = 250 * time.Millisecond

// ancient is the birth time of a disk that init made: before any steward was founded.
const ancient = plan.FirstFounding - 1

// witnessState is how far this run has got in learning whether its disk is current.
type witnessState struct {
	unused    bool      // this life began in this run and has yet to be vouched for, so it can serve as the new one after a loss
	since     unit.Mono // no other life has held the edge after this
	vouchAt   unit.Mono // when to stop waiting for more backups; zero until one has answered
	vouched   bool      // backups have answered, and what they hold has been restored
	confirmed bool      // every steward has checked the run in as well

	fetchers []*backup.Fetcher
	merged   *merged
}

// begin starts the run, and a new life too unless the disk is this node's own.
func (e *Edge) begin(c Config, stored disk.Contents) {
	if len(stored.Frames) == 0 {
		e.state = state{Format: format, Lost: stored.Damaged || !c.Founder}
		if !e.state.Lost {
			e.state.Born = ancient
		}
		e.beginRun(e.newLife())
		e.log.buf, e.sweep.wanted = nil, true
		e.planSweep(e.clock.Mono())
		return
	}
	head := e.state.Lineage.Head()
	e.log.written, e.log.saved = head.Pos, head.Pos
	if c.Copied {
		e.env.Note("the data folder is a copy, so its quota is fenced and its reservations restored from backups")
		e.loseDisk()
	} else {
		e.beginRun(head.Life)
	}
	for _, r := range e.routes.byNumber { // replay numbered them afresh
		e.log.buf = appendRoute(e.log.buf, r)
	}
}

func (e *Edge) newLife() unit.LifeID {
	e.witness = witnessState{unused: true}
	return lineage.Undated(e.rand.Uint64())
}

func (e *Edge) beginRun(life unit.LifeID) {
	e.witness.since = e.clock.Mono()
	e.extendLineage(life)
	e.shipper.Begin(e.state.Lineage.Head(), e.plan.Nodes[e.self].Backups)
	e.saveState()
}

func (e *Edge) extendLineage(life unit.LifeID) {
	run := unit.RunID(e.rand.Uint64() | 1)
	e.state.Lineage = e.state.Lineage.Begin(unit.Mark{Life: life, Run: run, Pos: e.log.written})
}

// loseDisk ends the disk's life. Checking in under a new one fences the quota of the old.
func (e *Edge) loseDisk() {
	s := &e.state
	if i := slices.IndexFunc(s.Lineage, func(m unit.Mark) bool { return m.Run == s.Vouched }); i >= 0 {
		s.Basis = s.Lineage[i]
	}
	s.Lost, s.Born, s.Vouched = true, 0, 0
	e.markRestored()
	e.beginRun(e.newLife())
	for _, a := range e.accounts {
		a.reset(e.plan, a.group.Steward)
	}
	e.sweep.wanted = true
}

// hearWitness acts on what another node remembers of this edge, however late it speaks up.
func (e *Edge) hearWitness(from unit.NodeID, m unit.Mark) lineage.Verdict {
	verdict := e.state.Lineage.Judge(m)
	if verdict != lineage.Behind {
		return verdict
	}
	known := e.restoring() // and so about to be fenced
	if !known {
		e.env.Note("the disk is empty or out of date, so its quota is fenced and its reservations restored from backups", "witness", from)
	}
	if !known && !e.witness.unused || m.Life == e.state.Lineage.Head().Life {
		e.loseDisk()
		e.recount()
	}
	e.state.Lost, e.state.Born, e.state.Lineage = true, 0, e.state.Lineage.Acknowledge(m)
	e.saveState()
	return lineage.Former
}

func (e *Edge) hearReceipt(from unit.NodeID, r *wire.Receipt) {
	if !slices.Contains(e.plan.Nodes[e.self].Backups, from) {
		return
	}
	e.hearWitness(from, r.Has)
	if e.shipper.Hear(from, r) {
		e.settle(from, r.Has)
	}
}

// Retry takes the news that a node has started. If it is a backup, it may have missed the question.
func (e *Edge) Retry(node unit.NodeID) { e.shipper.Retry(node) }

// catchUp does what waits on the clock and the backups, and returns when to look again.
func (e *Edge) catchUp(now unit.Mono) unit.Mono {
	if e.clock.Trusted() {
		e.date()
	}
	wake, w := e.restore(now), &e.witness
	if w.vouched || !e.clock.Trusted() {
		return wake
	}
	heard, unheard := e.shipper.Cleared()
	if heard > 0 && w.vouchAt == 0 {
		w.vouchAt = now.Add(witnessWait)
	}
	busy := w.merged != nil || slices.ContainsFunc(w.fetchers, func(f *backup.Fetcher) bool { return !f.Stuck(now) })
	switch {
	case busy, heard == 0 && unheard > 0:
	case unheard > 0 && !w.unused && !e.shipper.Witnessed(): // a backup that is new or was wiped cannot tell an old disk
	case unheard > 0 && now < w.vouchAt:
		return min(wake, w.vouchAt)
	case e.restoring() && now < e.datableAt():
		return min(wake, e.datableAt())
	default:
		e.vouch()
	}
	return wake
}

// date fills in the times that had to wait for a trusted clock.
func (e *Edge) date() {
	if e.state.Born == 0 {
		// The latest that a sound clock may now read. A disk that seemed older than a steward which the
		// last one founded would found it again.
		e.state.Born = e.clock.Now().Add(e.clock.Lag() + clock.Accuracy)
		e.saveState()
	}
	if e.inDoubt() || e.state.Lost && !e.witness.confirmed {
		// Checked again and again, since a wiped node may learn only later that max_ttl was once higher.
		e.doubtUntil(e.state.Born.Add(max(e.plan.MaxTTL, e.plan.Reach) + clock.MaxLead))
	}
	for _, k := range e.undated {
		if _, state := e.book.Find(k); state == book.Dead {
			e.book.End(k, e.deadUntil())
			e.log.buf = book.AppendEnd(e.log.buf, k, e.deadUntil())
			e.log.changed()
		}
	}
	e.undated = nil
}

// datableAt is when the earliest that the time may be is sure to lie within this run. A life that
// is named for that time comes after every life before it, whatever their clocks' errors.
func (e *Edge) datableAt() unit.Mono { return e.witness.since.Add(e.clock.Lead() + e.clock.Lag()) }

func (e *Edge) vouch() {
	if e.restoring() {
		e.extendLineage(lineage.Dated(e.clock.Now().Add(-e.clock.Lead())))
		e.sweep.wanted = true // the backups need a base under that name
	}
	e.witness.vouched, e.witness.unused = true, false
	e.shipper.Vouch(e.state.Lineage.Head().Life)
	e.state.Vouched = e.state.Lineage.Head().Run
	e.saveState()
	for _, a := range e.accounts {
		a.wake = 0
	}
	e.confirm()
}

func (e *Edge) confirm() {
	e.witness.confirmed = e.witness.confirmed || e.witness.vouched && e.unchecked() == nil
}

// unchecked returns an account that has not checked in, or nil.
func (e *Edge) unchecked() *account {
	if i := slices.IndexFunc(e.accounts, func(a *account) bool { return !a.checkedIn }); i >= 0 {
		return e.accounts[i]
	}
	return nil
}

// restoring reports whether the book is known to be out of date, with backups still to be heard.
func (e *Edge) restoring() bool { return e.state.Lost && e.state.Vouched == 0 }

// inDoubt reports whether a reservation that this disk knows nothing of may still be live.
func (e *Edge) inDoubt() bool {
	return e.state.Lost && (e.state.Born == 0 || e.clock.Now() < e.state.DoubtUntil)
}

func (e *Edge) doubtUntil(t unit.Time) {
	if t > e.state.DoubtUntil {
		e.state.DoubtUntil = t
		e.saveState()
	}
}

// EndFences ends every restored reservation and gives the fenced quota back. The operator
// attests that the old process is gone, and that nothing it admitted is still in use.
func (e *Edge) EndFences() error {
	if !e.witness.vouched || e.unchecked() != nil || !e.clock.Trusted() {
		return errors.New("the edge is waiting for " + e.waiting())
	}
	until := e.clock.Now().Add(call.DeadTime)
	e.clearRestored(until)
	e.recount()
	e.log.buf = appendClear(e.log.buf, until)
	e.state.Lost, e.state.DoubtUntil = false, 0
	e.saveState()
	for _, a := range e.accounts {
		if a.fenced {
			a.endFences, a.gate, a.renewAt, a.wake = true, e.log.needed, 0, 0
		}
	}
	return nil
}
