package verdict

import (
	"slices"
	"time"

	"headroom/verify/audit/history"
)

const (
	backupLag = 100 * time.Millisecond
	// copySync is how long a backup may leave its copy unsynced.
	copySync = time.Second
	// stopsBackup is the silence after which an edge ships nothing more to a backup.
	stopsBackup = 10 * time.Second
	// recovery is how long after a repair its effects may last.
	recovery = 2 * time.Second
)

// loss is a start that must break.
type loss struct {
	history.Fault
	edge    string
	backups []string
	crash   time.Duration // the edge was alive until this, at least
	back    time.Duration // it first answered again
	heard   time.Duration // it is due to know the topology again
	safe    time.Duration // a surviving copy must have all that it had answered by this
	cut     time.Duration // answers show that all which was sent after this is undone
}

func (j *judge) findLosses() {
	for _, f := range j.Faults {
		for _, edge := range f.Edges {
			if f.Kind != history.DiskLoss {
				continue
			}
			l := &loss{Fault: f, edge: edge, backups: j.lastStatus(edge, f.Began).Backups, crash: f.Start, back: j.firstAnswer(f, edge), cut: history.Never}
			l.heard = j.heardBy(f.Ended, edge)
			for _, op := range j.byEdge[edge] {
				if op.Outcome == history.Live && op.Sent < f.Began && !op.Original {
					l.crash = max(l.crash, op.Sent)
				}
			}
			for _, backup := range l.backups {
				l.safe = max(l.safe, j.copied(l, backup))
			}
			j.losses = append(j.losses, l)
		}
	}
}

// firstAnswer is when an edge that a fault had killed first decided a call.
func (j *judge) firstAnswer(f history.Fault, edge string) time.Duration {
	first := history.Never
	for _, op := range j.byEdge[edge] {
		if op.Sent > f.Began && op.Done > f.Ending && op.Decided() && !op.Original {
			first = min(first, op.Done)
		}
	}
	return first
}

// copied is the time up to which a backup must have an edge's answers, and the start must read them.
func (j *judge) copied(l *loss, backup string) time.Duration {
	gaps := j.apart(l, backup)
	for _, f := range j.Faults {
		switch {
		case f.Start > l.back:
		case f.Kind == history.GaveUp && f.Hits(l.edge) && f.Start > l.Start && j.silent(backup, span{f.Start, f.Ended}):
			return 0
		case !f.Hits(backup):
		case losesDisk(f) && f.Label != history.Reboot:
			gaps = append(gaps, span{0, f.Ended + recovery})
		case f.Kills() && f.Label != history.Kill && !f.Stops():
			gaps = append(gaps, span{f.Start - copySync - backupLag, f.Ended})
		}
	}
	last := l.crash - backupLag
	for _, gap := range merged(gaps) {
		if gap.has(last) {
			return gap.from
		}
	}
	return last
}

// apart gives the times before a loss in which the edge's answers need not have reached a backup.
// After a long one the edge needs its home too.
func (j *judge) apart(l *loss, backup string) (gaps []span) {
	for _, f := range j.Faults {
		if f.Start < l.Start && (f.Hits(l.edge) || f.Hits(backup)) && (f.Silences() || f.Kind == history.Degrade) {
			gaps = append(gaps, span{f.Start - backupLag, f.Ended + recovery})
		}
	}
	gaps = merged(gaps)
	for i, gap := range gaps {
		if gap.to-gap.from > stopsBackup {
			gaps[i].to = j.heardBy(gap.to-recovery, l.edge)
		}
	}
	return merged(gaps)
}

func (j *judge) silent(node string, during span) bool {
	return slices.ContainsFunc(j.Faults, func(f history.Fault) bool { return f.Silences() && f.Hits(node) && f.Overlaps(during.from, during.to) })
}

// lastStatus is the last that an edge gave of itself as it served.
func (j *judge) lastStatus(edge string, before time.Duration) history.EdgeStatus {
	for _, seen := range slices.Backward(j.Edges) {
		if seen.Edge == edge && seen.Done < before && len(seen.Horizons) > 0 {
			return seen
		}
	}
	return history.EdgeStatus{}
}

// between reports whether a fault that matches came between two calls on one edge.
func (j *judge) between(earlier, later *history.Op, matches func(history.Fault) bool) bool {
	return slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
		return earlier.Sent < f.Began && f.Ending < later.Done && matches(f) && f.Hits(later.Edge)
	})
}

func losesDisk(f history.Fault) bool { return f.Kind == history.DiskLoss }

// fences reports whether the edge is sure to notice the loss, and so to begin a new life.
func fences(f history.Fault) bool { return losesDisk(f) && f.Label != history.Corrupt }

// mayTake reports whether an answer may be in the loss's tail.
func (l *loss) mayTake(answer *history.Op) bool {
	return l.edge == answer.Edge && l.Label != history.Reboot && l.safe < answer.Done && answer.Sent <= l.Began
}

// mayForget reports whether a break may have undone an answer before a later call.
func (j *judge) mayForget(answer, later *history.Op) bool {
	return slices.ContainsFunc(j.losses, func(l *loss) bool { return l.mayTake(answer) && l.Ending <= later.Done })
}

// lastLoss is when the edge last lost a disk before the time, or zero.
func (j *judge) lastLoss(edge string, before time.Duration) (at time.Duration) {
	for _, l := range j.losses {
		if l.edge == edge && l.Began < before {
			at = l.Began
		}
	}
	return at
}
