package verdict

import (
	"slices"
	"time"

	"headroom/verify/audit/history"
)

const (
	backupLag = 100 * time.Millisecond
	// recovery is how long after a repair its effects may last.
	recovery = 2 * time.Second
)

// loss is a disk that was lost.
type loss struct {
	history.Fault
	edge    string
	crash   time.Duration // the edge was alive until this, at least
	backups []string
}

func (j *judge) findLosses() {
	for _, f := range j.Faults {
		for _, edge := range f.Edges {
			if f.Kind != history.DiskLoss {
				continue
			}
			l := loss{Fault: f, edge: edge, crash: f.Start, backups: j.lastStatus(edge, f.Began).Backups}
			for _, op := range j.byEdge[edge] {
				if op.Outcome == history.Live && op.Sent < f.Began && !op.Original {
					l.crash = max(l.crash, op.Sent)
				}
			}
			j.losses = append(j.losses, l)
		}
	}
}

func (j *judge) lastStatus(edge string, before time.Duration) history.EdgeStatus {
	for _, seen := range slices.Backward(j.Edges) {
		if seen.Edge == edge && seen.Done < before {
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

// mayForget reports whether the guarantees let a lost disk take an answer before a later call:
// it came in the last 100 ms, or the edge had no sound backup in reach.
func (j *judge) mayForget(answer, later *history.Op) bool {
	for _, l := range j.losses {
		if l.edge != answer.Edge || l.Label == history.Reboot || answer.Sent > l.Began || later.Done < l.Ending {
			continue
		}
		troubled := func(edge string, until time.Duration, matches func(history.Fault) bool) bool {
			return slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
				return f.Start != l.Start && f.Hits(edge) && matches(f) && f.Overlaps(answer.Done-recovery, until)
			})
		}
		unreachable := troubled(l.edge, answer.Done+backupLag, func(f history.Fault) bool { return f.Kind == history.Cut || f.Label == history.Slow })
		backedUp := slices.ContainsFunc(l.backups, func(backup string) bool {
			return !troubled(backup, min(later.Done, l.Ended+recovery), func(history.Fault) bool { return true })
		})
		if answer.Done > l.crash-backupLag || unreachable || !backedUp {
			return true
		}
	}
	return false
}

// rolledBackPast reports whether, by the later call, the edge had rebooted on a disk rolled back in place
// to a snapshot from before the earlier one was answered.
func (j *judge) rolledBackPast(earlier, later *history.Op) bool {
	return j.between(earlier, later, func(f history.Fault) bool {
		return f.Label == history.RollbackAndReboot && j.snapshotBefore(f, later.Edge) < earlier.Done
	})
}

func (j *judge) snapshotBefore(f history.Fault, edge string) (at time.Duration) {
	for _, o := range j.Faults {
		if o.Label == history.Snapshot && o.Hits(edge) && o.Start < f.Start {
			at = o.Start
		}
	}
	return at
}

// mayBeUnvouched reports whether an edge may still be waiting to hear that its disk is old: a fault
// has only just ended, and the edge has not shown the id since the disk was lost.
func (j *judge) mayBeUnvouched(s story, op *history.Op) bool {
	troubled := slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
		return f.Kind != history.Shift && f.Overlaps(op.Sent-recovery, op.Done)
	})
	return troubled && !slices.ContainsFunc(s, func(o *history.Op) bool {
		return o.Outcome == history.Live && o.Done < op.Sent && !j.between(o, op, losesDisk)
	})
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
