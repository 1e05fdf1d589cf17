package intake

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxBacklog is shared by the connections that are behind. It is about 5 ms of work.
	maxBacklog = 128 << 10
	// minBacklog is the least that a connection is allowed. With less, it does not count as behind.
	minBacklog = 2 * slice
	// patience is how long a backlog may stay too long, as after a burst or a pause, before
	// anything is refused. It is also how long the edge stays strict afterwards.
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

// Pressure judges the request that is about to be served. unread is any backlog that the caller
// holds besides the connection's own.
func (c *Conn) Pressure(unread int) Pressure {
	backlog := int(c.backlog.Load()) + unread
	if backlog <= minBacklog && !c.excess.standing.Load() {
		return Bearable
	}
	return c.listener.crowd.judge(&c.excess, backlog, time.Now())
}

// excess is what the crowd remembers of one connection.
type excess struct {
	standing atomic.Bool // its backlog was too long when last seen
	since    time.Time   // when that began
	refused  time.Time   // when it was last more than Bearable
	counted  time.Time   // the last period in which it was behind
}

// crowd counts the connections that are behind, in periods as long as patience.
type crowd struct {
	size atomic.Int64 // the larger of the last period's count and this one's

	mu     sync.Mutex
	period time.Time
	count  int64
}

func (c *crowd) allowance() int { return max(minBacklog, maxBacklog/int(max(1, c.size.Load()))) }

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

	tooLong := backlog > c.allowance()
	if wasTooLong := e.standing.Swap(tooLong); !wasTooLong {
		e.since = now
	}
	if !tooLong || now.Sub(e.since) < patience && now.Sub(e.refused) > patience {
		return Bearable
	}
	e.refused = now
	if c.size.Load() > 1 {
		return Crowding
	}
	return Alone
}
