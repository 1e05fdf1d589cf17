package socket

import (
	"sync"
	"time"
)

const (
	// Yields that keep taking this long go to a busy program, which must not be fed the core.
	// A single one may be a stall of the whole machine, after which yielding is needed most.
	slowYield = time.Millisecond
	yieldRest = 100 * time.Millisecond
)

// slowYields remembers the last slow yield. It is the process's, as the core is.
type slowYields struct {
	mu   sync.Mutex
	last time.Time
}

var slow slowYields

// note returns how long to rest after a slow yield.
func (s *slowYields) note(at time.Time) (rest time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at.Sub(s.last) < 2*yieldRest {
		rest = yieldRest
	}
	s.last = at
	return rest
}

const (
	// A process hogs its core once it has run for this much longer than it has not. A request with a few messages takes less.
	hogAfter = 500 * time.Microsecond
	// It has ceased to after a pause of at most this long.
	mostLead = 2 * time.Millisecond
)

// usage follows how much of the core the process has had lately.
type usage struct {
	mu   sync.Mutex
	at   time.Time
	ran  time.Duration // It had run for this long in all by then.
	lead time.Duration // Running is this far ahead of not running.
}

var used usage

// hogs takes a reading of the process's processor time.
func (u *usage) hogs(now time.Time, ran time.Duration) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	running := ran - u.ran
	u.lead = min(max(u.lead+running-(now.Sub(u.at)-running), 0), mostLead)
	u.at, u.ran = now, ran
	return u.lead > hogAfter
}

// Yield offers the core to another thread if this process hogs it, and returns for how long not to do so again.
//
// Any other process is about to sleep, which serves as well. A yield would cost it the rest of its time slice, and
// Linux would then put it behind every other thread: see journal/where-slow-answers-wait.md.
func Yield() (rest time.Duration) {
	start := time.Now()
	if hogs := used.hogs(start, processorTime()); !hogs {
		return 0
	}
	if yieldCore(); time.Since(start) > slowYield {
		return slow.note(start)
	}
	return 0
}
