package rpc

import (
	"bytes"
	"context"

	"golang.org/x/net/http2"

	"headroom/api/reason"
)

// Windows limit the memory of one call, but a connection may have thousands, each with most of a request
// or a response that is not being read. So connections count what they hold, and past a limit their calls
// are refused. Closing the connection's window instead would leave every request unfinished for ever.
const (
	callBytes    = 256
	handlerBytes = 8 << 10 // This is about what a goroutine takes.
)

// stallLooks is how many times a connection looks for stalled calls within Config.Patience.
const stallLooks = 3

var errStalled = reason.TimedOut.New("the request did not arrive in time")

// checkResponse may have a large response dropped. A small request can ask for one, so that refusing
// requests does not stop many connections from each leaving one unread. Streams are few, and are left alone.
func (c *Call) checkResponse(response *bytes.Buffer) error {
	if c.responses || response == nil {
		return nil
	}
	return c.conn.held.CheckResponse(response.Len())
}

// hold changes what the connection ties up. Once it is closed, whatever is left is about to be freed.
func (o *output) hold(n int) {
	if !o.closed {
		o.held.Add(n)
	}
}

// Place says that a call has one of a limited number of places for streams, until its handler returns. That number
// bounds what they leave unread, which is one message each and what fills their connections. A slow reader may
// keep that for ever, so it is left out of the count by which other callers are refused.
func Place(ctx context.Context) {
	if s, ok := ctx.Value(streamKey{}).(*Stream); ok {
		s.call.conn.locked(func() { s.call.setPlaced(true) })
	}
}

func (c *Call) setPlaced(placed bool) {
	switch {
	case placed == c.placed:
		return
	case placed:
		c.conn.places++
	default:
		c.conn.places--
	}
	c.placed = placed
	c.conn.countOutgoing(0)
	c.recount()
}

// countOutgoing follows a change in the bytes that are unsent or being written, or in the number of places.
func (o *output) countOutgoing(change int) {
	const filled = 2 * (maxUnsentData + frameBytes) // One buffer is being written, and the next gathered.
	o.outgoing += change
	n := o.outgoing
	if o.places > 0 {
		n = max(0, n-filled)
	}
	o.hold(n - o.counted)
	o.counted = n
}

// endStalled ends the calls that have waited for their client at each of the last few looks, so that
// what they hold is not held for ever. A stream may wait for its reader only until its handler returns.
func (c *conn) endStalled() {
	for _, call := range c.calls {
		if call.stalls > 0 {
			call.hurry()
		}
		awaitsRequest, awaitsReader := !call.requested && !call.requests, call.pending != nil && (!call.responses || call.finished)
		if !awaitsRequest && !awaitsReader {
			call.stalls = 0
		} else if call.stalls++; call.stalls > stallLooks && call.pending != nil {
			c.reset(call.id, http2.ErrCodeCancel)
		} else if call.stalls > stallLooks {
			call.finish(errStalled)
		}
	}
}

// take counts a message that the handler is about to be given, in place of any before it. A few compressed bytes can stand for a large one.
func (c *Call) take(bytes int) error {
	if c.bulk {
		return nil
	}
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.taken = bytes
	c.recount()
	if !c.zipped {
		return nil // It was checked as it came.
	}
	return c.conn.held.Check()
}

// tighten keeps a small response that has to wait from tying up a large buffer of the pool.
func (c *Call) tighten() {
	if roomy := c.pending; roomy != nil && roomy.Cap() > 2*c.queued+callBytes {
		c.pending = bytes.NewBuffer(bytes.Clone(roomy.Bytes()))
		freeBuffer(roomy)
	}
}

// recount must follow any change in what a call holds.
func (c *Call) recount() {
	n := 0
	if !c.gone {
		n = callBytes + c.headBytes + len(c.partial)
		if !c.placed {
			n += c.queued
		}
		if c.stream != nil && !c.bulk {
			n += len(c.stream.unread())
		}
	}
	if c.running && !c.bulk {
		n += handlerBytes + c.taken
	}
	c.conn.hold(n - c.counted)
	c.counted = n
}
