package rpc

import (
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Windows limit the memory of one call, but a connection may have thousands, each with most of a request
// or a response that is not being read. So connections count what they hold, and past a limit their calls
// are refused. Closing the connection's window instead would leave every request unfinished for ever.
const (
	connShare = 4 // one connection may hold this fraction of the server's limit
	// grain is the step in which connections add to the server's count. One that holds less is never refused.
	grain = 32 << 10

	callBytes    = 256
	handlerBytes = 8 << 10 // a goroutine
)

var errHoldsTooMuch = status.Error(codes.ResourceExhausted, "too much is waiting in unfinished requests and unread responses; send fewer calls at once")

// held is the memory that one connection ties up.
type held struct {
	bytes int
	total *atomic.Int64 // of the server
	limit int           // of the server
}

func (h *held) add(n int) {
	before := h.bytes / grain
	if h.bytes += n; h.bytes/grain != before {
		h.total.Add(int64(h.bytes/grain-before) * grain)
	}
}

func (h *held) tooMuch() bool {
	return h.bytes >= grain && (h.bytes > h.limit/connShare || h.total.Load() > int64(h.limit))
}

// recount must follow any change in what a call holds.
func (c *Call) recount() {
	n := 0
	if !c.gone {
		n = callBytes + len(c.partial) + c.queued
		if c.stream != nil && !c.bulk {
			n += handlerBytes + len(c.stream.unread())
		}
	}
	c.conn.held.add(n - c.counted)
	c.counted = n
}
