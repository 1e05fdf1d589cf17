package rpc

import (
	"bytes"
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/encoding/gzip"

	"headroom/internal/serve/message"
)

const (
	contentType = "application/grpc"
)

// Call is one request and its response. The connection's lock guards the fields that change.
type Call struct {
	conn *conn
	ctx  context.Context
	id   uint32
	method
	grpc   bool      // Its client speaks gRPC.
	web    bool      // Config.Handler answers it.
	plain  plainHead // A call has it if it has a shortcut.
	zipped bool      // Its messages may be compressed.
	stream *Stream   // Nil if the call is quick, or refused.

	deadline time.Time // Its client has given up by then. It is zero if there is no timeout.

	serving  bool // The connection's reader is in its Quick or Shortcut.
	answered bool // That has made its last use of the call.

	running bool // Its goroutine has not returned, even if the call has been cancelled.
	placed  bool // It is running, and has one of the few places for streams. See Place.

	requested bool   // The client has sent everything.
	partial   []byte // This is what has come of a quick call's request.
	unpaid    int    // The call's window has not been given these bytes back.
	consumed  int    // This many of them may be given back.
	expected  int64  // These bytes are to come, if the request gave its length. Otherwise it is negative.
	headBytes int    // It keeps this much of the request's headers.
	taken     int    // Its handler has been given so many bytes, once decompressed, and may still hold them.
	counted   int    // This is its part of the connection's holding.
	stalls    int    // It was waiting for its client at this many looks in a row.

	begun    bool          // The response's headers have gone, or are in head.
	head     []string      // These headers of a web call have yet to go, as names and values in turn.
	hurried  bool          // The response no longer waits for the end of the request.
	pending  *bytes.Buffer // This data waits for a window.
	queued   int           // This was the size of pending before any of it went.
	credit   int64         // This is the client's window for the call, less peerCallWindow.
	starving *list.Element
	finished bool     // The response ends after pending.
	outcome  error    // This is a gRPC call's status.
	trailers []string // These end a web call, as names and values in turn.
	gone     bool
}

// Context is the one that the guard gave. It ends with the connection.
func (c *Call) Context() context.Context { return c.ctx }

// Reply ends the call with a protobuf message. It does not wait, and keeps no reference to it.
// Once the Quick has returned too, the call is not to be used again.
func (c *Call) Reply(response any) {
	message := newBuffer()
	err := encode(message, response)
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if err == nil {
		err = c.checkResponse(message)
	}
	if err == nil && !c.gone && !c.finished {
		c.queue(message)
	}
	c.finish(err)
	c.answered = true
	c.recycleIfSpent()
}

var idleCalls = sync.Pool{New: func() any { return new(Call) }}

// recycleIfSpent must be the last use of a call.
func (c *Call) recycleIfSpent() {
	if c.answered && !c.serving && c.gone {
		*c = Call{}
		idleCalls.Put(c)
	}
}

// Fail ends the call with a status error. It does not wait.
func (c *Call) Fail(err error) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.finish(err)
}

// Begin sends a gRPC response's headers ahead of its messages. If the edge then dies, a proxy cannot take the
// call for one that it never began, which gRPC libraries send again unasked.
func (c *Call) Begin() { c.conn.locked(c.begin) }

// Begin is Call.Begin.
func (s *Stream) Begin() { s.call.Begin() }

func (c *Call) begin() {
	if !c.begun && !c.gone && !c.finished {
		c.begun = true
		c.conn.writeHeaders(c.id, false, ":status", "200", "content-type", contentType)
	}
}

// queue takes over messages, while none are pending and the call has not ended.
func (c *Call) queue(messages *bytes.Buffer) {
	c.begin()
	c.pending, c.queued = messages, messages.Len()
}

func (c *Call) finish(outcome error) {
	if c.finished || c.gone {
		return
	}
	switch {
	case outcome == nil:
	case c.grpc: // The server answers in place of any handler, and the client would take JSON for a proxy's failure.
		c.web = false
	default:
		c.failWeb(outcome)
	}
	if c.finished, c.outcome = true, outcome; c.stream != nil {
		c.stream.dropInbox()
		c.stream.arrived.Broadcast()
	}
	c.push()
}

// push sends as much of the response as the client's windows allow.
func (c *Call) push() {
	defer c.recount()
	if c.answerWaits() {
		c.tighten()
		return
	}
	conn, ended := c.conn, false
	if c.head != nil {
		conn.writeHeaders(c.id, false, c.head...)
		c.head = nil
	}
	for c.pending != nil {
		own := conn.peerCallWindow + c.credit
		n := min(int64(c.pending.Len()), frameBytes, own, conn.allowance())
		if n <= 0 {
			if own > 0 && c.starving == nil {
				c.starving = conn.starved.PushBack(c)
			}
			c.tighten()
			return
		}
		c.credit, conn.peerWindow = c.credit-n, conn.peerWindow-n
		if c.responses { // The end of a stream may take as long as its reader keeps reading.
			c.stalls = 0
		}
		data := c.pending.Next(int(n))
		ended = c.web && c.finished && c.pending.Len() == 0 && c.trailers == nil
		_ = conn.out.WriteData(c.id, ended, data)
		if c.pending.Len() == 0 {
			freeBuffer(c.pending)
			if c.pending, c.queued = nil, 0; c.stream != nil {
				c.stream.sent.Signal()
			}
		}
	}
	if c.finished && !c.gone {
		if !ended {
			c.writeEnd()
		}
		if !c.requested {
			_ = conn.out.WriteRSTStream(c.id, http2.ErrCodeNo)
		}
		c.forget()
	}
}

// answerWaits reports whether a whole response stays back until the request has ended. RFC 9113 (8.1) lets it go first, but
// curl 7.88 then drops it or hangs. It waits only for a stated length that fits the client's window, and holds just what
// it would for a client that did not read. See journal/bugs/curl-dropped-early-refusals.md.
func (c *Call) answerWaits() bool {
	if c.requested || !c.finished || c.grpc || c.requests || c.hurried || c.begun && c.head == nil {
		return false
	}
	return c.expected >= 0 && c.expected <= int64(c.conn.callWindow()-c.unpaid) && c.conn.held.Check() == nil
}

// hurry sends a response that is waiting for the end of the request, and keeps a later one from waiting.
func (c *Call) hurry() {
	if c.hurried = true; c.finished {
		c.push()
	}
}

func (c *Call) writeEnd() {
	switch {
	case !c.web:
		c.writeStatus()
	case c.trailers != nil:
		c.conn.writeHeaders(c.id, true, c.trailers...)
	default:
		_ = c.conn.out.WriteData(c.id, true, nil)
	}
}

func (c *Call) writeStatus() {
	fields := make([]string, 0, 10)
	if !c.begun {
		fields = append(fields, ":status", "200", "content-type", contentType)
	}
	if errors.Is(c.outcome, errEncoding) {
		fields = append(fields, "grpc-accept-encoding", gzip.Name)
	}
	c.conn.writeHeaders(c.id, true, message.AppendStatus(fields, c.outcome)...)
}

// forget ends a call without a word to the client.
func (c *Call) forget() {
	conn := c.conn
	if conn.calls[c.id] == c {
		delete(conn.calls, c.id)
	}
	if c.starving != nil {
		conn.starved.Remove(c.starving)
	}
	freeBuffer(c.pending)
	c.gone, c.head, c.pending, c.partial, c.starving = true, nil, nil, nil, nil
	if c.stream != nil {
		c.stream.end()
	}
	c.recount()
	if conn.draining {
		conn.work.Signal() // it may have been the last
	}
}
