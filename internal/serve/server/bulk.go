package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	v1 "headroom/api/headroomv1"
)

// Most of what a flood of long batches costs comes after its stint: long frames to sync, expiries, copies and collections.
// So while tenants are calling side by side, each party's long batches are rationed. Their sender rests after each.
const (
	longBatch     = 32                     // A batch, or a group of them on a stream, is long from this many operations.
	bulkTime      = 20 * time.Microsecond  // Each of them takes this much of the ration,
	atomicTime    = 2 * bulkTime           // or this much if it is tried before it is applied.
	bulkCredit    = 100 * time.Millisecond // So much may be owed without a rest.
	longestRest   = 5 * time.Second        // What is sent meanwhile must be read long before a release of its id is forgotten.
	contestedTime = 10 * time.Second
)

// contest knows whether several parties have asked for decisions lately.
type contest struct {
	last    atomic.Pointer[party]
	changed atomic.Pointer[time.Time]
}

func (c *contest) note(p *party) {
	if c.last.Load() == p {
		return
	}
	if before := c.last.Swap(p); before != nil {
		c.changed.Store(new(time.Now()))
	}
}

func (c *contest) isOn() bool {
	changed := c.changed.Load()
	return changed != nil && time.Since(*changed) < contestedTime
}

func (a *admission) isContested() bool { return a.backend.Plan().HasTenants() && a.contest.isOn() }

// ration is one party's.
type ration struct {
	mu     sync.Mutex
	paidAt time.Time
}

// take returns how long the sender must rest.
func (r *ration) take(cost time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	owed := min(max(0, r.paidAt.Sub(now))+cost, longestRest)
	r.paidAt = now.Add(owed)
	return max(0, owed-bulkCredit)
}

// bulkCost is what a batch takes of the ration.
func bulkCost(m *v1.BatchRequest) time.Duration {
	if m.Atomic {
		return time.Duration(len(m.Operations)) * atomicTime
	}
	return time.Duration(len(m.Operations)) * bulkTime
}

// rest follows the submitting of a group that has some cost.
func (a *admission) rest(ctx context.Context, cost time.Duration) {
	if cost < longBatch*bulkTime || !a.isContested() {
		return
	}
	if rest := callerOf(ctx).party.bulk.take(cost); rest > 0 {
		select {
		case <-time.After(rest):
		case <-ctx.Done():
		case <-a.stopping.Done():
		}
	}
}
