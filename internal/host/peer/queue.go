package peer

import (
	"slices"
	"sync"

	"headroom/internal/host/socket"
)

// rank orders the work of making connections. The lowest goes first.
type rank int

const (
	rankNeighbour rank = iota // One of the two nodes needs the other's word before it can admit at all.
	rankOwn                   // This node's edge is waiting for the other node.
	rankCaller                // The other node has begun a handshake, so dialling might only make a second connection.
	rankGreeting              // This node has connected, and is about to shake hands.
	rankDial
	ranks
)

// lastEvery is how often the last rank that waits goes first, so that no stream of callers can stop all dialling.
const lastEvery = 16

// handshakeQueue lets new work join the handshakes under way one at a time. So those finish first, and few hold memory at once.
type handshakeQueue struct {
	handshakes *socket.Slicer

	mu      sync.Mutex
	taken   bool
	entered int
	waiting [ranks][]chan struct{}
}

// wait returns when the caller may go on.
func (q *handshakeQueue) wait(r rank) {
	<-q.join(r)
	q.handshakes.Wait()
	q.callNext()
}

// join returns a channel that is closed when the caller is next. It must then callNext.
func (q *handshakeQueue) join(r rank) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	called := make(chan struct{})
	if q.taken {
		q.waiting[r] = append(q.waiting[r], called)
	} else {
		q.taken = true
		close(called)
	}
	return called
}

func (q *handshakeQueue) callNext() {
	q.mu.Lock()
	defer q.mu.Unlock()
	order := slices.All(q.waiting[:])
	if q.entered++; q.entered%lastEvery == 0 {
		order = slices.Backward(q.waiting[:])
	}
	for r, line := range order {
		if len(line) > 0 {
			close(line[0])
			q.waiting[r] = line[1:]
			return
		}
	}
	q.taken = false
}
