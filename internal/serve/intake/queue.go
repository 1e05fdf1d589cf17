package intake

import (
	"sync/atomic"

	"headroom/internal/host/socket"
)

// keptEvery is how often a call is served however long the queue. Refusing a lone call costs over half
// of what serving it does, so callers who retry at once could otherwise crowd out nearly all the admits.
const keptEvery = 2

// queue is the calls that wait in AwaitTurn. It is judged as if they were one connection's backlog.
type queue struct {
	turns   *socket.Turns
	length  atomic.Int64
	excess  excess
	refused atomic.Int64
}

// AwaitTurn is for calls that come one to a connection, as on HTTP/1.1. Hundreds of them can be ready
// at once, and would otherwise all be served before anything else is heard. It reports whether this
// call should be refused, to shorten the wait of those behind it.
func (c *Conn) AwaitTurn() (excessive bool) {
	q := &c.listener.calls
	q.length.Add(1)
	q.turns.Wait()
	return c.listener.crowd.excessive(&q.excess, int(q.length.Add(-1)), queued) && q.refused.Add(1)%keptEvery != 0
}
