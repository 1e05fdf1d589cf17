package intake

import (
	"sync"
	"sync/atomic"
	"time"
)

// Backlogs are in bytes of batches, of which a core takes about 25 KB a millisecond.
//
// Refusing begins late, because the backlog after a pause clears by itself and callers would rather
// wait. Once it has begun it keeps the backlog short, because then a longer one would gain nothing.
const (
	// shortBacklog is shared by the connections that are behind.
	shortBacklog = 128 << 10
	// minBacklog is the least that a connection is allowed. With less, it does not count as behind.
	minBacklog = 2 * slice
	// A backlog is deep at deepFactor times its share, or at maxBacklog.
	deepFactor = 4
	maxBacklog = 256 << 10
	// patience is how long a connection's backlog must stay over its share before it is first refused.
	// It is also how long the edge stays strict after a refusal.
	patience = 100 * time.Millisecond
)

// Kind is what a request holds.
type Kind uint8

// The kinds.
const (
	Single Kind = iota // one operation
	Batch
	queued // see AwaitTurn
)

var rules = [...]struct {
	weight  int   // the work in a byte of backlog
	crowded int64 // how many connections must be behind before any is refused
}{
	Single: {weight: 2, crowded: 1},
	// A bulk load is always behind, and wants to be slowed by flow control, not refused.
	// Four of them also fit within the edge's limit on work in flight.
	Batch: {weight: 1, crowded: 5},
	// Its backlog is counted in calls, so that 256 are deep and 128 short. A pool of no more
	// connections than that is slowed, and not refused.
	queued: {weight: 1 << 10},
}

// singlesRun is how many singles in a row show that a connection's backlog is made of them. Until then,
// a call that shares its connection with a bulk load must not be blamed for that load's bytes.
const singlesRun = 1024

// Excessive reports whether the request that is about to be served has too long a backlog behind it.
func (c *Conn) Excessive(kind Kind) bool {
	if kind == Batch {
		c.excess.singles.Store(0)
	} else if c.excess.singles.Add(1) < singlesRun {
		kind = Batch
	}
	return c.listener.crowd.excessive(&c.excess, int(c.backlog.Load()), kind)
}

// A connection is behind from when its backlog passes minBacklog until it has to wait for data.
const (
	level int32 = iota
	behind
	gone
)

// excess is what the crowd remembers of one connection.
type excess struct {
	state   atomic.Int32
	singles atomic.Int64 // since its last batch
	over    atomic.Bool  // its backlog was over its share when last judged
	since   time.Time    // when that began
	refused time.Time    // when it was last judged excessive
}

// crowd is the connections that are behind.
type crowd struct {
	size atomic.Int64

	mu          sync.Mutex
	strictUntil [len(rules)]time.Time
}

func (c *crowd) join(e *excess) {
	if e.state.CompareAndSwap(level, behind) {
		c.size.Add(1)
	}
}

func (c *crowd) leave(e *excess) {
	if e.state.CompareAndSwap(behind, level) {
		c.size.Add(-1)
	}
}

func (c *crowd) leaveForGood(e *excess) {
	if e.state.Swap(gone) == behind {
		c.size.Add(-1)
	}
}

func (c *crowd) share() int { return max(minBacklog, shortBacklog/int(max(1, c.size.Load()))) }

func (c *crowd) deepShare() int { return min(deepFactor*c.share(), maxBacklog) }

func (c *crowd) excessive(e *excess, backlog int, kind Kind) bool {
	if backlog *= rules[kind].weight; backlog <= minBacklog && !e.over.Load() {
		return false
	}
	return c.judge(e, backlog, kind, time.Now())
}

func (c *crowd) judge(e *excess, backlog int, kind Kind, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	over := backlog > c.share()
	if wasOver := e.over.Swap(over); !wasOver {
		e.since = now
	}
	// Even a strict edge is patient with a connection that it has not been refusing.
	if !over || now.Sub(e.since) < patience && now.Sub(e.refused) >= patience {
		return false
	}
	strict := now.Before(c.strictUntil[kind])
	if (strict || backlog > c.deepShare()) && c.size.Load() >= rules[kind].crowded {
		strict, c.strictUntil[kind] = true, now.Add(patience)
	}
	if strict {
		e.refused = now
	}
	return strict
}
