// Package stopwatch measures the time that reservations have left, for nodes and their callers alike.
//
// Go's monotonic clock will not do for that: time daemons slew it, and it stands still while the machine is suspended.
package stopwatch

import (
	"sync"
	"time"
)

// Now is time.Now by the stopwatch. Only the difference between two results means anything.
func Now() time.Time {
	lead := Lead()
	return time.Now().Add(lead)
}

// Lead is how far the stopwatch is ahead of Go's monotonic clock.
func Lead() time.Duration { return machine.measure(SinceBoot, goClock) }

var machine lead

type lead struct {
	mu   sync.Mutex
	last time.Duration
}

// measure keeps its last result for as long as the readings allow that, so a stop between them changes nothing.
func (l *lead) measure(stopwatch, goClock func() time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := goClock()
	reading := stopwatch()
	l.last = min(max(l.last, reading-goClock()), reading-before)
	return l.last
}

// slewPart bounds a slew, as one part in so many. Linux allows a little over a tenth.
const slewPart = 8

// Slew is the most that Go's clock and timers can lose or gain in a time, unless the machine is suspended.
func Slew(d time.Duration) time.Duration { return d / slewPart }
