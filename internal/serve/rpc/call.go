package rpc

import (
	"bytes"
	"container/list"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	contentType = "application/grpc"
	// maxStatusBytes keeps an error's message within one frame, even if every byte is escaped.
	maxStatusBytes = 4096
)

// Call is one call, from its first headers to its status. The connection's lock guards it.
type Call struct {
	conn   *conn
	id     uint32
	quick  Quick
	bulk   bool
	stream *Stream // unless it is quick, or refused

	requested bool   // the client has sent everything
	partial   []byte // of a quick call's request
	unpaid    int    // bytes that the call's window has not been given back
	consumed  int    // those of them that may be
	expected  int64  // bytes to come, if the request gave its length; otherwise negative
	counted   int    // in the connection's held

	httpStatus int
	begun      bool          // the response's headers have gone
	pending    *bytes.Buffer // messages that wait for a window
	queued     int           // their size before any of them went
	credit     int64         // the client's window for this call, less peerCallWindow
	starving   *list.Element
	finished   bool // outcome follows pending
	outcome    error
	gone       bool
}

// Context is the connection's.
func (c *Call) Context() context.Context { return c.conn.ctx }

// Reply ends the call with a response: a protobuf message, or an encoding.BinaryAppender that
// encodes one. It does not wait, and keeps no reference to it.
func (c *Call) Reply(response any) {
	message := newBuffer()
	err := encode(message, response)
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if err == nil {
		c.queue(message)
	}
	c.finish(err)
}

// Fail ends the call with a status error. It does not wait.
func (c *Call) Fail(err error) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.finish(err)
}

// queue takes over messages, while none are pending. It reports false if the call has ended.
func (c *Call) queue(messages *bytes.Buffer) bool {
	if c.gone || c.finished {
		return false
	}
	if !c.begun {
		c.begun = true
		c.conn.writeHeaders(c.id, false, ":status", "200", "content-type", contentType)
	}
	c.pending, c.queued = messages, messages.Len()
	return true
}

func (c *Call) finish(outcome error) {
	if !c.finished {
		if c.finished, c.outcome = true, outcome; c.stream != nil {
			c.stream.dropInbox()
		}
		c.push()
	}
}

// push sends as much of the response as the client's windows allow.
func (c *Call) push() {
	defer c.recount()
	conn := c.conn
	for c.pending != nil {
		own := conn.peerCallWindow + c.credit
		n := min(int64(c.pending.Len()), frameBytes, own, conn.allowance())
		if n <= 0 {
			if own > 0 && c.starving == nil {
				c.starving = conn.starved.PushBack(c)
			}
			return
		}
		c.credit, conn.peerWindow = c.credit-n, conn.peerWindow-n
		_ = conn.out.WriteData(c.id, false, c.pending.Next(int(n)))
		if c.pending.Len() == 0 {
			freeBuffer(c.pending)
			if c.pending, c.queued = nil, 0; c.stream != nil {
				c.stream.sent.Signal()
			}
		}
	}
	if c.finished && !c.gone {
		c.writeStatus()
		if !c.requested {
			_ = conn.out.WriteRSTStream(c.id, http2.ErrCodeNo)
		}
		c.forget()
	}
}

func (c *Call) writeStatus() {
	fields := make([]string, 0, 8)
	if !c.begun {
		code := "200"
		if c.httpStatus != 200 {
			code = strconv.Itoa(c.httpStatus)
		}
		fields = append(fields, ":status", code, "content-type", contentType)
	}
	if errors.Is(c.outcome, errCompressed) {
		fields = append(fields, "grpc-accept-encoding", "identity")
	}
	s, ok := status.FromError(c.outcome)
	if !ok {
		s = status.FromContextError(c.outcome)
	}
	fields = append(fields, "grpc-status", strconv.Itoa(int(s.Code())))
	if s.Code() != codes.OK {
		fields = append(fields, "grpc-message", escape(s.Message()))
	}
	c.conn.writeHeaders(c.id, true, fields...)
}

// escape percent-encodes a status message, and no more of it than gRPC demands: Node's client
// leaves escaped punctuation as it is.
func escape(message string) string {
	message = strings.ToValidUTF8(message[:min(len(message), maxStatusBytes)], "?")
	message = strings.Trim(message, " ") // HTTP/2 forbids it at either end of a value
	if !strings.ContainsFunc(message, needsEscape) {
		return message
	}
	var escaped []byte
	for _, b := range []byte(message) {
		if needsEscape(rune(b)) {
			escaped = fmt.Appendf(escaped, "%%%02X", b)
		} else {
			escaped = append(escaped, b)
		}
	}
	return string(escaped)
}

func needsEscape(r rune) bool { return r < ' ' || r > '~' || r == '%' }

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
	c.gone, c.pending, c.partial, c.starving = true, nil, nil, nil
	if c.stream != nil {
		c.stream.end()
	}
	c.recount()
	if conn.draining {
		conn.work.Signal() // it may have been the last
	}
}
