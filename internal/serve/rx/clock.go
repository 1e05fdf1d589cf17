package rx

import (
	"context"
	"sync"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// This file turns an edge's times into moments on the gateway's monotonic clock, since its wall clock may be wrong by any amount.

// reading says that an edge's clock had reached a time by a moment.
type reading struct{ reached, by time.Time }

// when returns a moment by which the edge's clock shows a time.
func (r reading) when(t time.Time) time.Time { return r.by.Add(t.Sub(r.reached)) }

// edgeClock keeps the best reading of one edge.
type edgeClock struct {
	mu   sync.Mutex
	best reading
}

func (c *edgeClock) when(t time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.best.when(t)
}

// shows takes the time at which the edge has just answered.
func (c *edgeClock) shows(t time.Time) reading {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.best = reading{t, time.Now()}
	return c.best
}

// hasPassed takes the time of something that the edge has done, however long ago.
func (c *edgeClock) hasPassed(t time.Time) reading {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := time.Now(); c.best.by.IsZero() || c.best.when(t).After(now) {
		c.best = reading{t, now}
	}
	return c.best
}

// hasMade takes the time of a reservation's last change. Many quick changes put that ahead of the clock.
func (c *edgeClock) hasMade(r *v1.Reservation) reading {
	return c.hasPassed(changedAt(r).Add(-maxJobsPerSession * call.RevisionGrain))
}

// endOf returns when the reservation of an answer expires.
func (c *edgeClock) endOf(r *v1.Reservation, answer *v1.Result) time.Time {
	expiry := r.GetExpiresAt().AsTime()
	return c.shows(expiry.Add(-answer.ExpiresIn.AsDuration())).when(expiry)
}

// changedAt is the edge's time of the last Reserve or Modify, rounded down.
func changedAt(r *v1.Reservation) time.Time { return call.Revision(r.GetRevision()).Made().Std() }

// askTime reads one of the calls on a page, since a listing does not show how old they are. It reports whether it has.
func (e *edge) askTime(ctx context.Context, page []*v1.Reservation) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, r := range page {
		if k, d, ok := keyIn(r.GetId()); ok {
			if o := e.applyUntil(ctx, time.Time{}, []*v1.Operation{k.get(d)}); !o.isGone() {
				return o.ok()
			}
		}
	}
	return false
}
