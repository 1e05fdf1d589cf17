package rpc

import (
	"bytes"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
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

var errStalled = status.Error(codes.DeadlineExceeded, "the request did not arrive in time")

// checkResponse may have a large response dropped. A small request can ask for one, so that refusing
// requests does not stop many connections from each leaving one unread. Streams are few, and are left alone.
func (c *Call) checkResponse(response *bytes.Buffer) error {
	if c.responses || response == nil {
		return nil
	}
	return c.conn.held.Memory.CheckResponse(response.Len())
}

// hold changes what the connection ties up. Once it is closed, whatever is left is about to be freed.
func (o *output) hold(n int) {
	if !o.closed {
		o.held.Add(n)
	}
}

// endStalled ends the calls that have waited for their client at each of the last few looks, so that
// what they hold is not held for ever.
func (c *conn) endStalled() {
	for _, call := range c.calls {
		awaitsRequest, awaitsReader := !call.requested && !call.requests, call.pending != nil && !call.responses
		if !awaitsRequest && !awaitsReader {
			call.stalls = 0
		} else if call.stalls++; call.stalls > stallLooks && call.pending != nil {
			c.reset(call.id, http2.ErrCodeCancel)
		} else if call.stalls > stallLooks {
			call.finish(errStalled)
		}
	}
}

// recount must follow any change in what a call holds.
func (c *Call) recount() {
	n := 0
	if !c.gone {
		n = callBytes + c.headBytes + len(c.partial) + c.queued
		if c.stream != nil && !c.bulk {
			n += len(c.stream.unread())
		}
	}
	if c.running && !c.bulk {
		n += handlerBytes
	}
	c.conn.hold(n - c.counted)
	c.counted = n
}
