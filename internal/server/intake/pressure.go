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
	// patience is how long a backlog must stay deep before anything is refused. It is also how long
	// the edge stays strict afterwards.
	patience = 100 * time.Millisecond
)

// Pressure is how hard a connection is pushing.
type Pressure uint8

// The pressures.
const (
	Bearable Pressure = iota
	Alone             // more than the edge can take, but no other connection is behind
	Crowding          // more than its share, among others that are behind
)

// Backlog is how many bytes are known to wait unread.
func (c *Conn) Backlog() int { return int(c.backlog.Load()) }

// Pressure judges the request that is about to be served, by the backlog behind it.
func (c *Conn) Pressure(backlog int) Pressure {
	if backlog <= minBacklog && !c.excess.deep.Load() {
		return Bearable
	}
	return c.listener.crowd.judge(&c.excess, backlog, time.Now())
}

// excess is what the crowd remembers of one connection.
type excess struct {
	deep    atomic.Bool // as its backlog was when last seen
	since   time.Time   // when that began
	refused time.Time   // when it was last more than Bearable
	counted time.Time   // the last period in which it was behind
}

// crowd counts the connections that are behind, in periods as long as patience.
type crowd struct {
	size atomic.Int64 // the larger of the last period's count and this one's

	mu     sync.Mutex
	period time.Time
	count  int64
}

func (c *crowd) share() int { return max(minBacklog, shortBacklog/int(max(1, c.size.Load()))) }

func (c *crowd) deepShare() int { return min(deepFactor*c.share(), maxBacklog) }

func (c *crowd) judge(e *excess, backlog int, now time.Time) Pressure {
	c.mu.Lock()
	defer c.mu.Unlock()
	if age := now.Sub(c.period); age >= patience {
		if age >= 2*patience {
			c.count = 0
		}
		c.size.Store(c.count)
		c.period, c.count = now, 0
	}
	if backlog > minBacklog && !e.counted.Equal(c.period) {
		e.counted = c.period
		c.count++
		c.size.Store(max(c.count, c.size.Load()))
	}

	deep := backlog > c.deepShare()
	if wasDeep := e.deep.Swap(deep); !wasDeep {
		e.since = now
	}
	strict := now.Sub(e.refused) <= patience || deep && now.Sub(e.since) >= patience
	if !strict || backlog <= c.share() {
		return Bearable
	}
	e.refused = now
	if c.size.Load() > 1 {
		return Crowding
	}
	return Alone
}
