package server

import (
	"sync"
	"sync/atomic"
	"time"
)

// queuePatience is how long the node may answer nothing before the calls that find no room are refused.
const queuePatience = 500 * time.Millisecond

// loadQueue holds up the calls that find the load at a limit, and with them their connections. That frees the core for
// the answers, which would otherwise have to compete with every connection that has more to send.
type loadQueue struct {
	first   sync.Mutex // The call at the front holds it.
	relief  chan struct{}
	stalled atomic.Bool
}

func newLoadQueue() *loadQueue { return &loadQueue{relief: make(chan struct{}, 1)} }

// await returns the load once it is below the limit, or has stopped falling.
func (q *loadQueue) await(load *atomic.Int64, limit int64) int64 {
	if now := load.Load(); now < limit {
		return now
	}
	q.first.Lock()
	defer q.first.Unlock()
	for {
		if now := load.Load(); now < limit || q.stalled.Load() {
			return now
		}
		q.stalled.Store(!q.awaitRelief())
	}
}

// awaitRelief counts its patience in pieces, so that a pause of the whole process uses up only one.
func (q *loadQueue) awaitRelief() (relieved bool) {
	const pieces = 5
	for range pieces {
		select {
		case <-q.relief:
			return true
		case <-time.After(queuePatience / pieces):
		}
	}
	return false
}

// relieve follows each fall in the load.
func (q *loadQueue) relieve() {
	if q.stalled.Load() {
		q.stalled.Store(false)
	}
	signal(q.relief)
}
