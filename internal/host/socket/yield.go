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

// Yield offers the core to another thread, and returns for how long not to do so again.
func Yield() (rest time.Duration) {
	start := time.Now()
	if yieldCore(); time.Since(start) > slowYield {
		return slow.note(start)
	}
	return 0
}
