package edge

import (
	"slices"

	"headroom/internal/core/backup"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// restorer gets an earlier incarnation's log back from the backups, one copy at a time.
type restorer struct {
	fetchers []*backup.Fetcher
	intake   *intake
	marked   unit.Mark // A run on this machine got this far in this boot.
}

// intake is a copy whose records are in the book, but not yet all in the log. Until they are,
// the lineage must not claim them, and the backup must keep them.
type intake struct {
	from      unit.NodeID
	record    *recovery.Record
	state     state
	reaches   unit.Time
	inherited bool          // The copy was closed, and its image has replaced this edge's.
	savedAt   unit.Position // This frame completes it. It is zero until that is written.
}

// busy reports whether a copy is on its way, which the run must not be vouched for without.
func (r *restorer) busy(now unit.Mono) bool {
	return r.intake != nil || slices.ContainsFunc(r.fetchers, func(f *backup.Fetcher) bool { return !f.Stuck(now) })
}

func (r *restorer) fetcher(node unit.NodeID) *backup.Fetcher {
	if i := slices.IndexFunc(r.fetchers, func(f *backup.Fetcher) bool { return f.Node == node }); i >= 0 {
		return r.fetchers[i]
	}
	return nil
}

// fetch begins to restore a node's copy if it has anything to restore, and reports whether the copy is still needed.
func (e *Edge) fetch(node unit.NodeID, has unit.Mark) bool {
	switch r := &e.restorer; {
	case r.intake != nil && r.intake.from == node, r.fetcher(node) != nil:
	case e.recovery.Wants(has):
		r.fetchers = append(r.fetchers, backup.NewFetcher(e.clock.Mono(), node))
	default:
		return false
	}
	return true
}

func (e *Edge) hearChunk(from unit.NodeID, c *wire.Chunk) {
	// The copy may have become a rival's since the backup last said where it ends.
	if _, stands := e.hearWitness(c.Copy); !stands {
		return
	}
	if f := e.restorer.fetcher(from); f != nil {
		f.Hear(e.clock.Mono(), c)
	}
}

// restore drives the fetches, takes the finished copies in, and returns when to look again.
func (e *Edge) restore(now unit.Mono) unit.Mono {
	r, wake := &e.restorer, unit.Never
	if in := r.intake; in != nil && in.savedAt != 0 && in.savedAt <= e.log.Synced() {
		e.shipper.Clear(in.from)
		r.intake = nil
	}
	r.fetchers = slices.DeleteFunc(r.fetchers, func(f *backup.Fetcher) bool {
		if !f.Done || r.intake != nil || !e.clock.Trusted() {
			wake = min(wake, f.Flush(now, e.env))
			return f.Stuck(now) && !slices.Contains(e.plan.Nodes[e.self].Backups, f.Node)
		}
		if !e.recovery.Wants(f.Copy) || !e.takeIn(f) {
			e.shipper.Clear(f.Node)
		}
		return true
	})
	return wake
}

// takeIn brings a copy into the book, and reports whether it was readable.
func (e *Edge) takeIn(f *backup.Fetcher) bool {
	theirs := newImage()
	for _, frame := range f.Frames {
		if err := theirs.replay(frame); err != nil {
			e.env.Note("a backup's copy is unreadable", "backup", f.Node, "error", err)
			return false
		}
	}
	if theirs.replayed == nil {
		return false
	}
	e.dateTombstones() // A merge forgets the tombstones whose time has passed, and an undated one would seem to be such.
	in := &intake{from: f.Node, record: theirs.replayed, state: theirs.state, reaches: theirs.watermark}
	if in.inherited = e.recovery.MayInherit(in.record, e.restorer.marked); in.inherited {
		// Whatever the closed run saw expire must not be live here, since it may have returned that quota.
		e.clock.NotBefore(theirs.watermark)
		theirs.state = e.state
		e.image = theirs
		e.openAdmission()
		e.log.SkipPast(in.record.Lineage.Head().Pos)
		e.env.Note("took over the log of a run that stopped cleanly", "backup", f.Node, "reservations", e.book.Live())
	} else {
		e.merge(theirs, e.recovery.Newest(in.record))
		e.env.Note("restored reservations from a backup", "backup", f.Node, "restored", e.restored)
	}
	e.restorer.intake, e.compaction.wanted = in, true
	e.log.Touch()
	return true
}

// finishIntake is called as a compaction ends, when the log is about to hold the whole book and nothing else.
func (e *Edge) finishIntake() {
	in := e.restorer.intake
	if in == nil || in.savedAt != 0 {
		return
	}
	if in.inherited {
		e.state = in.state
		e.recovery.Inherit(in.record)
		e.beginRun()
		e.resetAccounts() // Every witness is judged afresh, against the inherited ancestry.
		e.restorer.fetchers = nil
	} else {
		e.recovery.Merged(in.record, in.reaches)
	}
	in.savedAt = e.log.Latest()
}
