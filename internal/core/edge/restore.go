package edge

import (
	"slices"

	"headroom/internal/core/backup"
	"headroom/internal/core/disk"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// restorer gets an earlier incarnation's log back from the backups, one copy at a time.
type restorer struct {
	e        *Edge
	fetchers []*backup.Fetcher
	intake   *intake
	taken    []unit.Mark // These copies have been read. The lineage does not say so of one that was not whole.
	marked   unit.Mark   // A run on this machine got this far in this boot.
}

// intake is a copy on its way into the book and the log. Until it is saved, the backup must keep it.
type intake struct {
	from    unit.NodeID
	theirs  *image
	job     work.Job      // What is left of reading and merging it, or nil.
	merging bool          // The job is changing the book.
	heir    *inheritance  // It is set if the copy was closed, and its image has replaced this edge's.
	savedAt unit.Position // This frame completes it. It is zero until that is written.
}

// inheritance is what becomes of the edge's own state once the log has restated a closed copy's book.
type inheritance struct {
	record *recovery.Record
	state  state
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

func (r *restorer) wants(end unit.Mark) bool {
	return r.e.recovery.Wants(end) && !slices.Contains(r.taken, end)
}

// fetch begins to restore a node's copy if it has anything to restore, and reports whether the copy is still needed.
func (r *restorer) fetch(node unit.NodeID, has unit.Mark) bool {
	switch {
	case r.intake != nil && r.intake.from == node, r.fetcher(node) != nil:
	case r.wants(has):
		r.fetchers = append(r.fetchers, backup.NewFetcher(r.e.clock.Mono(), node))
	default:
		return false
	}
	return true
}

func (r *restorer) hearChunk(from unit.NodeID, c *wire.Chunk) {
	// The copy may have become a rival's since the backup last said where it ends.
	if _, stands := r.e.hearWitness(c.Copy); !stands {
		return
	}
	if f := r.fetcher(from); f != nil {
		f.Hear(r.e.clock.Mono(), c)
	}
}

// abandon gives up what is not done. A merge that stops halfway claims nothing, so the next start does it again.
func (r *restorer) abandon() { r.fetchers, r.intake = nil, nil }

// flush drives the fetches, takes the finished copies in, and returns when to look again.
func (r *restorer) flush(now unit.Mono) unit.Mono {
	e, wake := r.e, unit.Never
	if in := r.intake; in != nil && in.savedAt != 0 && in.savedAt <= e.log.Synced() {
		r.release(in.from)
	}
	r.fetchers = slices.DeleteFunc(r.fetchers, func(f *backup.Fetcher) bool {
		switch {
		case !f.Done || r.intake != nil || !e.clock.Trusted():
			wake = min(wake, f.Flush(now, e.env))
			return f.Stuck(now) && !slices.Contains(e.plan.Nodes[e.self].Backups, f.Node)
		case r.wants(f.Copy):
			r.read(f)
		default:
			e.shipper.Clear(f.Node)
		}
		return true
	})
	if in := r.intake; in != nil && in.job != nil {
		wake = min(wake, r.work(now, in))
	}
	return wake
}

// release lets the backup's copy be written over.
func (r *restorer) release(backup unit.NodeID) {
	r.e.shipper.Clear(backup)
	r.intake = nil
}

// work does a slice of an intake, and returns when to go on, unless the pacer says so.
func (r *restorer) work(now unit.Mono, in *intake) unit.Mono {
	e := r.e
	if !in.merging && e.advance(&in.job) {
		r.choose(in)
	}
	if in.merging {
		changes := e.log.Pending()
		if e.advance(&in.job) {
			r.finishMerge(in)
		}
		if e.log.Pending() != changes {
			e.breakStream()
		}
	}
	if r.intake == nil {
		return now // The next copy may be waiting.
	}
	return unit.Never
}

// read begins an intake by replaying the copy.
func (r *restorer) read(f *backup.Fetcher) {
	in := &intake{from: f.Node, theirs: newImage()}
	in.theirs.book.CountIn(&r.e.pacer)
	in.job = work.Each(f.Frames, func(frame disk.Frame) {
		if in.theirs == nil {
			return
		}
		if err := in.theirs.replay(frame); err != nil {
			r.e.env.Note("a backup's copy is unreadable", "backup", f.Node, "error", err)
			in.theirs = nil
		}
	})
	r.intake, r.taken = in, append(r.taken, f.Copy)
}

// choose decides what to do with a copy that has been read.
func (r *restorer) choose(in *intake) {
	e, theirs := r.e, in.theirs
	switch {
	case theirs == nil || theirs.replayed == nil:
		r.release(in.from)
	case e.recovery.MayInherit(theirs.replayed, r.marked):
		// Whatever the closed run saw expire must not be live here, since it may have returned that quota.
		e.clock.NotBefore(theirs.watermark)
		in.heir, theirs.state = &inheritance{theirs.replayed, theirs.state}, e.state
		e.image = theirs
		e.openAdmission()
		e.log.SkipPast(theirs.replayed.Lineage.Head().Pos)
		e.compaction.wanted = true
		e.env.Note("took over the log of a run that stopped cleanly", "backup", in.from, "reservations", e.book.Live())
	default:
		in.job, in.merging = e.mergeJob(theirs), true
	}
}

func (r *restorer) finishMerge(in *intake) {
	e := r.e
	if in.theirs.whole {
		e.recovery.Merged(in.theirs.replayed, in.theirs.watermark)
	}
	e.planMoves()
	e.env.Note("restored reservations from a backup", "backup", in.from, "restored", e.restored.count)
	in.job, in.theirs, in.savedAt = nil, nil, e.log.Latest()
}

// compacted is called as a compaction ends, when the log is about to hold the whole book and nothing else.
func (r *restorer) compacted() {
	e, in := r.e, r.intake
	if in == nil || in.heir == nil || in.savedAt != 0 {
		return
	}
	e.state = in.heir.state
	e.recovery.Inherit(in.heir.record)
	e.beginRun()
	e.resetAccounts() // Every witness is judged afresh, against the inherited ancestry.
	r.fetchers, r.taken, in.savedAt = nil, nil, e.log.Latest()
}
