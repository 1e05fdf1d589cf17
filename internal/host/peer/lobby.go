package peer

import (
	"slices"
	"sync"

	"headroom/internal/host/socket"
)

// rank orders the work of making connections. The lowest goes first.
type rank int

const (
	rankNeighbour rank = iota // any step with a node whose word this one, or that one, needs in order to admit at all
	rankOwn                   // any step with a node that this one's edge waits for
	rankCaller                // a handshake that another node has begun; dialling meanwhile might only make a twin
	rankGreeting              // a handshake on a connection that this node has made
	rankDial
	ranks
)

// lastEvery is how often the last rank that waits goes first, so that no stream of callers can stop all dialling.
const lastEvery = 16

// lobby lets new work join the handshakes under way one at a time. So those finish first, and few hold memory at once.
type lobby struct {
	handshakes *socket.Turns

	mu      sync.Mutex
	taken   bool
	entered int
	waiting [ranks][]chan struct{}
}

// wait returns when it is the caller's turn.
func (q *lobby) wait(r rank) {
	<-q.join(r)
	q.handshakes.Wait()
	q.callNext()
}

// join returns a channel that is closed when the caller is next. It must then callNext.
func (q *lobby) join(r rank) <-chan struct{} {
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

func (q *lobby) callNext() {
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
