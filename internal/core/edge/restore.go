package edge

import (
	"math"
	"slices"
	"time"

	"headroom/internal/core/backup"
	"headroom/internal/core/book"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// mergeWindow is how long after a lost disk a backup's copy is still restored. Ids that end in
// that time are remembered to its end, so that a late copy cannot revive them.
const mergeWindow = 10 * time.Minute

// merged is a copy whose records are in the book, but not yet all in the log. Until they are,
// the lineage must not claim them, and the backup must keep them.
type merged struct {
	from    unit.NodeID
	lineage lineage.Lineage
	newest  bool          // it includes all that was restored before
	savedAt unit.Position // the frame that completes it; zero until that is written
}

// settle lets shipping to a backup go on, unless its copy has records to restore first.
func (e *Edge) settle(node unit.NodeID, has unit.Mark) {
	w := &e.witness
	switch {
	case w.merged != nil && w.merged.from == node, e.fetcher(node) != nil:
	case e.wants(has):
		w.fetchers = append(w.fetchers, backup.NewFetcher(e.clock.Mono(), node))
	default:
		e.shipper.Clear(node)
	}
}

func (e *Edge) wants(m unit.Mark) bool {
	return e.state.Lost && !e.state.Lineage.Includes(m) && (e.state.Born == 0 || e.clock.Now() < e.state.Born.Add(mergeWindow))
}

func (e *Edge) fetcher(node unit.NodeID) *backup.Fetcher {
	if i := slices.IndexFunc(e.witness.fetchers, func(f *backup.Fetcher) bool { return f.Node == node }); i >= 0 {
		return e.witness.fetchers[i]
	}
	return nil
}

func (e *Edge) hearChunk(from unit.NodeID, c *wire.Chunk) {
	if f := e.fetcher(from); f != nil {
		f.Hear(e.clock.Mono(), c)
	}
}

// restore drives the fetches, and merges the finished copies one at a time.
func (e *Edge) restore(now unit.Mono) unit.Mono {
	w, wake := &e.witness, unit.Never
	if m := w.merged; m != nil && m.savedAt != 0 && m.savedAt <= e.log.saved {
		e.shipper.Clear(m.from)
		w.merged = nil
	}
	w.fetchers = slices.DeleteFunc(w.fetchers, func(f *backup.Fetcher) bool {
		if !f.Done || w.merged != nil || !e.clock.Trusted() {
			wake = min(wake, f.Flush(now, e.env))
			return !slices.Contains(e.plan.Nodes[e.self].Backups, f.Node)
		}
		if !e.wants(f.Copy) || !e.merge(f) {
			e.shipper.Clear(f.Node)
		}
		return true
	})
	return wake
}

// merge restores a backup's copy into the book, and reports whether it was readable. What this
// life has admitted or ended stands; the rest is as the newest copy has it.
func (e *Edge) merge(f *backup.Fetcher) bool {
	theirs := newImage()
	for _, frame := range f.Frames {
		if err := theirs.replay(frame); err != nil {
			e.env.Note("a backup's copy is unreadable", "backup", f.Node, "error", err)
			return false
		}
	}
	if len(f.Frames) == 0 {
		return false
	}
	m := &merged{from: f.Node, lineage: theirs.state.Lineage, newest: theirs.state.Lineage.Includes(e.state.Basis)}
	e.book.Forget(e.clock.Now(), math.MaxInt) // an old disk's tombstones say nothing of ids that were used again
	if m.newest {
		e.each(func(k book.Key, _ []byte, entry book.Entry) {
			if entry.Restored {
				e.book.Drop(k)
			}
		})
	}
	e.mergeEnded(theirs)
	theirs.each(func(k book.Key, id []byte, entry book.Entry) {
		if mine, state := e.book.Find(k); state == book.Unknown || mine.Restored && mine.Expires < entry.Expires {
			r := theirs.routes.byNumber[entry.Route]
			entry.Route, entry.Restored = e.route(r.path, r.links).number, true
			e.book.Put(k, string(id), entry)
		}
	})
	e.doubtEnded(theirs)
	e.recount()
	e.env.Note("restored reservations from a backup", "backup", f.Node, "restored", e.restored)
	e.witness.merged, e.sweep.wanted = m, true
	e.log.changed()
	return true
}

func (e *Edge) mergeEnded(theirs *image) {
	theirs.eachEnded(func(k book.Key, _ unit.Time) {
		if mine, state := e.book.Find(k); state != book.Live || mine.Restored {
			e.book.End(k, e.deadUntil())
		}
	})
}

// doubtEnded marks a copy's ended ids as lapsed too. They stay dead, but cannot be called so for
// certain: a later life that lacked this copy may have admitted one of them.
func (e *Edge) doubtEnded(theirs *image) {
	theirs.eachEnded(func(k book.Key, _ unit.Time) {
		if _, state := e.book.Find(lapsedKey(k)); state == book.Unknown {
			e.book.End(lapsedKey(k), e.deadUntil())
		}
	})
}

func (m *image) eachEnded(visit func(book.Key, unit.Time)) {
	for cursor := m.book.ScanDead(0, math.MaxInt32, visit); cursor != 0; {
		cursor = m.book.ScanDead(cursor, math.MaxInt32, visit)
	}
}

// finishMerge is called as a sweep ends, when the log is about to hold the whole book.
func (e *Edge) finishMerge() {
	m := e.witness.merged
	if m == nil || m.savedAt != 0 {
		return
	}
	if e.state.Lineage = e.state.Lineage.Absorb(m.lineage); m.newest {
		e.state.Basis = m.lineage.Head()
	}
	e.saveState()
	m.savedAt = e.log.needed
}
