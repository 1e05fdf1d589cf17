package socket

import (
	"sync"
	"time"
)

const (
	// longestWait is how long a burst waits for one piece of foreground work. Beside a disk that is
	// slower than this, the burst adds little.
	longestWait = 2 * time.Millisecond

	// A burst that has waited may go on for a quarter as long, so that it keeps a fifth of a core
	// that is never without foreground work.
	waitsPerRun = 4
)

// Foreground is work that bursts of other work make way for, such as the sync that a client is waiting on.
//
// A sync sleeps and wakes several times, and its answer then crosses several goroutines. On one core each
// of those steps would wait for a time slice of the burst. Standing aside once costs the burst less than
// a millisecond. The zero Foreground is ready to use.
type Foreground struct {
	mu       sync.Mutex
	active   bool
	ended    chan struct{} // Made when a burst first waits.
	runUntil time.Time
}

// Begin says that the work is under way.
func (f *Foreground) Begin() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.active = true
}

// End lets bursts go on.
func (f *Foreground) End() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ended != nil {
		close(f.ended)
	}
	f.active, f.ended = false, nil
}

// makeWay waits for the work that is under way, if there is any.
func (f *Foreground) makeWay() {
	began := time.Now()
	f.mu.Lock()
	if !f.active || began.Before(f.runUntil) {
		f.mu.Unlock()
		return
	}
	if f.ended == nil {
		f.ended = make(chan struct{})
	}
	ended := f.ended
	f.mu.Unlock()

	select {
	case <-ended:
	case <-time.After(longestWait):
		f.End()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.runUntil = time.Now().Add(time.Since(began) / waitsPerRun)
}
