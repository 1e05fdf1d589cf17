package edge

import (
	"headroom/internal/core/commitlog"
	"headroom/internal/core/unit"
)

// WatchPlans tells the edge how to find out whether a newer plan waits for the disk.
func (e *Edge) WatchPlans(unsaved func() (since unit.Mono, unsaved bool)) { e.unsavedPlan = unsaved }

// Stalled reports whether the disk has stopped saving the log or the plan. On a full disk the log goes on in the
// space that it has reserved, but the edge knows that its paths, capacities and link numbers may have changed.
func (e *Edge) Stalled() bool {
	if e.unsavedPlan != nil {
		if since, unsaved := e.unsavedPlan(); unsaved && e.clock.Mono().Sub(since) >= commitlog.StallAfter {
			return true
		}
	}
	return e.logStalled() || e.outOfSpace()
}

func (e *Edge) logStalled() bool { return e.clock.Mono() >= e.log.StallsAt() }

// WatchSaves returns a function that reports whether every change so far is synced.
func (e *Edge) WatchSaves() func() bool {
	latest := e.log.Latest()
	return func() bool { return e.log.Synced() >= latest }
}
