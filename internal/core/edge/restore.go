package edge

import (
	"slices"

	"headroom/internal/core/backup"
	"headroom/internal/core/disk"
	"headroom/internal/core/lineage"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// restorer gets an earlier incarnation's log back from the backups, one copy at a time.
type restorer struct {
	*runParts
	fetchers []*backup.Fetcher
	intake   *intake
	taken    []takenCopy
	offered  map[unit.NodeID]offeredCopy
	reads    map[unit.NodeID]int // Each node's copy has been read so often in this doubt.
	spent    []unit.NodeID       // These backups have nothing more for this doubt.
	level    bool                // The run has served with no copy on its way. A later one does not take its readiness back.
	askAt    unit.Mono           // The former backups that are not spent are asked for their copies then.
	ordered  func() bool         // An operator's order about the restored reservations stands, and must not meet any more of them.
	marked   unit.Mark           // A run on this machine got this far in this boot.
	wokeAt   unit.Mono           // The process was last seen to run then.
}

// takenCopy is a copy that has been read. The lineage says so only of a whole one. Any other stands for no copy
// but itself, since two that end at one mark may begin at different bases.
type takenCopy struct {
	from unit.NodeID
	end  unit.Mark
}

// intake is a copy on its way into the book and the log. Until it is saved, the backup must keep it.
type intake struct {
	from    unit.NodeID
	unread  []disk.Frame
	theirs  *image        // It is one unbroken stretch of the copy, which most copies are in full.
	job     work.Job      // What is left of reading and merging it, or nil.
	merging bool          // The job is changing the book.
	heir    *inheritance  // Set if the copy was closed, and its image has replaced this edge's.
	savedAt unit.Position // This frame completes it. It is zero until that is written.

	twins map[unit.NodeID]unit.Mark // These nodes must keep their copies until then too.
}

// inheritance is what becomes of the edge's own state once the log has restated a closed copy's book.
type inheritance struct {
	record  *recovery.Record
	reaches unit.Time
	state   state
}

// busy reports whether a copy is on its way, which the run must not be vouched for without. One that waits
// for an order does not count, since only a run with a proof has an order, and needs its stewards to carry that out.
func (r *restorer) busy(now unit.Mono) bool {
	return r.intake != nil || slices.ContainsFunc(r.fetchers, func(f *backup.Fetcher) bool { return r.coming(now, f) })
}

func (r *restorer) coming(now unit.Mono, f *backup.Fetcher) bool {
	return !f.Stuck(now) && (!f.Done || !r.ordered())
}

func (r *restorer) fetcher(node unit.NodeID) *backup.Fetcher {
	if i := slices.IndexFunc(r.fetchers, func(f *backup.Fetcher) bool { return f.Node == node }); i >= 0 {
		return r.fetchers[i]
	}
	return nil
}

func (r *restorer) wants(node unit.NodeID, end unit.Mark) bool {
	return r.machine.Wants(end) && !slices.Contains(r.taken, takenCopy{node, end})
}

// overtaken reports whether other copies have given all that a fetch could, so that nothing need wait for its end.
func (r *restorer) overtaken(f *backup.Fetcher) bool {
	return !r.wants(f.Node, r.offered[f.Node].end) && !r.wants(f.Node, f.Copy)
}

func (r *restorer) spend(node unit.NodeID) {
	delete(r.offered, node)
	r.machine.NoteRead(node, true)
	if !slices.Contains(r.spent, node) {
		r.spent = append(r.spent, node)
	}
}

func (r *restorer) hear(from unit.NodeID, c *wire.Chunk) {
	if f := r.fetcher(from); f != nil {
		f.Hear(r.clock.Mono(), c)
	}
	if len(c.Frames) > 0 {
		r.noteStall(from, false)
	}
}

// abandon gives up what is not done. A merge that stops halfway claims nothing, so the next start does it again.
// One that has ended may never be saved, so the copies may give way only to a book that is restated after it.
func (r *restorer) abandon() {
	if r.intake != nil {
		r.shipper.SetFloor(r.log.Latest())
	}
	r.fetchers, r.intake = nil, nil
}

// flush drives the fetches, takes the finished copies in, and returns when to look again.
func (r *restorer) flush(now unit.Mono) unit.Mono {
	r.level = !r.starting() && (r.level || !r.behind())
	wake := r.askFormers(now)
	if in := r.intake; in != nil && in.savedAt != 0 && in.savedAt <= r.log.Synced() {
		r.intake = nil
		r.release(in.from)
		r.releaseTwins(in)
	}
	var needless []unit.NodeID
	r.fetchers = slices.DeleteFunc(r.fetchers, func(f *backup.Fetcher) bool {
		switch {
		case r.intake == nil && r.overtaken(f):
			needless = append(needless, f.Node)
		case !f.Done || r.intake != nil || !r.clock.Trusted():
			wake = min(wake, f.Flush(now, r.env))
			if !f.Stuck(now) || slices.Contains(r.edge.backups(), f.Node) {
				return false
			}
			r.noteStall(f.Node, true)
		case !r.wants(f.Node, f.Copy):
			needless = append(needless, f.Node)
		case r.ordered():
			r.shipper.Shelve(f.Node)
			return false
		default:
			r.intake, r.taken = &intake{from: f.Node, unread: f.Frames, twins: map[unit.NodeID]unit.Mark{}}, append(r.taken, takenCopy{f.Node, f.Copy})
			r.read(r.intake)
		}
		return true
	})
	for _, node := range needless {
		r.release(node)
		wake = now
	}
	if in := r.intake; in != nil && in.job != nil {
		wake = min(wake, r.work(now, in))
	}
	return wake
}

// work does a slice of an intake, and returns when to go on, unless the pacer says so.
func (r *restorer) work(now unit.Mono, in *intake) unit.Mono {
	switch done := r.edge.advance(&in.job); {
	case !done:
		return unit.Never
	case in.merging:
		r.finishMerge(in)
	default:
		r.choose(in)
	}
	return now
}

// read begins to replay a copy's next stretch. A backup that fell behind has an old one and the start of a new one, and
// each is a history by itself: what had ended before the gap may have been admitted again within it.
func (r *restorer) read(in *intake) {
	theirs := newImage()
	theirs.book.CountIn(r.pacer)
	in.theirs, in.merging = theirs, false
	in.job = func() bool {
		if len(in.unread) == 0 || theirs.partsAt(in.unread[0]) {
			return true
		}
		err := theirs.replay(in.unread[0])
		in.unread = in.unread[1:]
		if err != nil {
			r.env.Note("a backup's copy is unreadable in part", "backup", in.from, "error", err)
			theirs.whole = false
			for len(in.unread) > 0 && !in.unread[0].Base {
				in.unread = in.unread[1:]
			}
		}
		return err != nil
	}
}

// choose decides what to do with a stretch that has been read.
func (r *restorer) choose(in *intake) {
	switch theirs := in.theirs; {
	case theirs.replayed == nil:
		r.goOn(in)
	case len(in.unread) == 0 && r.mayInherit(theirs):
		in.heir = &inheritance{theirs.replayed, theirs.watermark, r.edge.adopt(theirs)}
		r.env.Note("took over the log of a run that stopped cleanly", "backup", in.from, "reservations", theirs.book.Live())
	default:
		theirs.migrateDoubt()
		in.job, in.merging = r.edge.mergeJob(theirs), true
	}
}

// mayInherit reports whether a copy may replace the book, and with it all that other copies have added. A close record
// says that the log was complete, and nothing of whether this copy of it is.
func (r *restorer) mayInherit(theirs *image) bool {
	runs := theirs.replayed.Lineage
	outruns := func(c takenCopy) bool {
		return !runs.Includes(c.end) && !lineage.Precedes(c.end.Incarnation, runs.Head().Incarnation)
	}
	return theirs.whole && !slices.ContainsFunc(r.taken, outruns) && r.machine.MayInherit(theirs.replayed, r.marked)
}

func (r *restorer) finishMerge(in *intake) {
	if in.theirs.whole {
		r.machine.Merged(in.theirs.replayed, in.theirs.watermark)
	}
	r.env.Note("restored reservations from a backup", "backup", in.from, "reservations", in.theirs.book.Live())
	r.goOn(in)
}

// goOn reads the next stretch, or else waits for the log to save what it has taken.
func (r *restorer) goOn(in *intake) {
	if len(in.unread) > 0 {
		r.read(in)
		return
	}
	in.theirs, in.unread, in.savedAt = nil, nil, r.log.Latest()
}

// compacted is called as a compaction ends, when the log is about to hold the whole book and nothing else.
func (r *restorer) compacted() {
	in := r.intake
	if in == nil || in.heir == nil || in.savedAt != 0 {
		return
	}
	r.machine.Inherit(in.heir.record, in.heir.reaches)
	r.edge.inherit(in.heir.state)
	r.fetchers, r.taken, in.savedAt = nil, nil, r.log.Latest()
}
