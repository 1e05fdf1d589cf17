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
	// patience is how long a backlog must stay over its share before its being deep leads to refusals.
	// It is also how long the edge stays strict after one.
	patience = 100 * time.Millisecond
)

// Excessive reports whether the request that is about to be served has too long a backlog behind it.
// weight is the work in a byte of that, where a batch's is 1. The edge turns strict, and stays so,
// only while at least crowded connections are behind.
func (c *Conn) Excessive(weight, crowded int) bool {
	backlog := weight * int(c.backlog.Load())
	if backlog <= minBacklog && !c.excess.over.Load() {
		return false
	}
	return c.listener.crowd.judge(&c.excess, backlog, crowded, time.Now())
}

// A connection is behind from when its backlog passes minBacklog until it has to wait for data.
const (
	level int32 = iota
	behind
	gone
)

// excess is what the crowd remembers of one connection.
type excess struct {
	state atomic.Int32
	over  atomic.Bool // its backlog was over its share when last judged
	since time.Time   // when that began
}

// crowd is the connections that are behind.
type crowd struct {
	size atomic.Int64

	mu          sync.Mutex
	strictUntil time.Time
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

func (c *crowd) judge(e *excess, backlog, crowded int, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	over := backlog > c.share()
	if wasOver := e.over.Swap(over); !wasOver {
		e.since = now
	}
	strict := now.Before(c.strictUntil)
	lastingAndDeep := now.Sub(e.since) >= patience && backlog > c.deepShare()
	if over && (strict || lastingAndDeep) && c.size.Load() >= int64(crowded) {
		strict, c.strictUntil = true, now.Add(patience)
	}
	return over && strict
}
