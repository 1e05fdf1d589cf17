package admit

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/work"
)

// This file counts, for operators, the room that reservations keep past their expiries because no stopwatch measured a gap.

const (
	// leastOverdue leaves out what will be free before anybody has read of it.
	leastOverdue = time.Second
	// A count follows the last after a second, and this for each reservation.
	restPerEntry = 20 * time.Microsecond
)

// census is the last count, and the next.
type census struct {
	last   view.Overdue
	job    work.Job
	nextAt unit.Mono
}

// Overdue is as of the last count.
func (d *Desk) Overdue() view.Overdue { return d.census.last }

// countOverdue does a slice of a count, and returns when the next is due.
func (d *Desk) countOverdue() unit.Mono {
	c, now, mono := &d.census, d.Clock.Now(), d.Clock.Mono()
	if d.due(0, now).Sub(now) < leastOverdue {
		*c = census{}
		return unit.Never
	}
	if c.job == nil && mono >= c.nextAt {
		c.job = d.counting()
	}
	if c.job == nil {
		return c.nextAt
	}
	if done := d.Pacer.Run(c.job); !done {
		return unit.Never // The pacer wakes the edge.
	}
	c.job, c.nextAt = nil, mono.Add(time.Second+time.Duration(d.Book.Live())*restPerEntry)
	return c.nextAt
}

func (d *Desk) counting() work.Job {
	var found view.Overdue
	return work.InOrder(
		work.Scanning(d.Book.Scan, func(_ book.Key, _ []byte, entry book.Entry) {
			now := d.Clock.Now()
			if due := d.due(entry.Term()); entry.Expires <= now && due.Sub(now) >= leastOverdue {
				found = view.Overdue{Count: found.Count + 1, Rate: found.Rate + entry.Rate, Until: max(found.Until, due)}
			}
		}),
		func() bool { d.census.last = found; return true },
	)
}
