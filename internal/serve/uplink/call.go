package uplink

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Field is a header or a trailer, with its name in lower case. One that is Sensitive stays out of the compression table.
type Field = hpack.HeaderField

// Fields are the headers or the trailers of a request or a response.
type Fields []Field

// Get returns the first value of a field, or "".
func (fields Fields) Get(name string) string {
	for _, f := range fields {
		if f.Name == name {
			return f.Value
		}
	}
	return ""
}

// Response is a whole response, or what has come of one since the last part was read.
type Response struct {
	Head     Fields // It begins with the status.
	Body     []byte
	Trailers Fields
}

// Call is one request and its response. One goroutine may send while another receives.
// The connection's lock guards the fields that change.
type Call struct {
	conn     *Conn
	ctx      context.Context
	id       uint32
	streamed bool // The response is read as it comes, and not once it is whole.
	news     chan struct{}
	answerer Answerer // If it is set, nobody waits for news.

	credit    int64 // This is the server's window for the call, less the connection's callWindow.
	requested bool  // All of the request has gone.

	unread  Response
	begun   bool  // The response's head has come.
	allowed int   // The server may send so many more bytes.
	outcome error // It is io.EOF once the response is whole.
}

// Do makes a call whose request and response are each passed on whole. It writes the response's body over
// a buffer, which may be the request's own. Sent reports whether any of the request may have left.
func (c *Conn) Do(ctx context.Context, head Fields, body, buffer []byte) (_ Response, sent bool, _ error) {
	call := &Call{conn: c, ctx: ctx, news: make(chan struct{}, 1)}
	if err := c.start(call, head, func() {
		if call.send(body, true); call.requested && call.unread.Body == nil {
			call.unread.Body = buffer[:0]
		}
	}); err != nil {
		return Response{}, false, err
	}
	select {
	case <-call.news:
	case <-ctx.Done():
		call.Close()
	}
	if !errors.Is(call.outcome, io.EOF) {
		return Response{}, true, call.outcome
	}
	return call.unread, true, nil
}

// Answerer is told the outcome of a call that has no goroutine. It runs under the connection's lock, so it must
// neither wait nor use the connection.
type Answerer interface {
	Answer(Response, error)
}

// TryGo is Do for a call that can leave at once, and waits for nothing. Otherwise it reports false, and does nothing.
// The call cannot be cancelled, and ends with its response or with the connection.
func (c *Conn) TryGo(head Fields, body []byte, to Answerer) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if !c.ready || c.isSilent(now) || c.refusal() != nil || int64(len(body)) > min(c.window, c.callWindow) {
		return false
	}
	call := &Call{conn: c, answerer: to}
	c.enrol(call, head, now)
	call.send(body, true)
	return true
}

// Start begins a call whose request and response are streams. It must be closed.
func (c *Conn) Start(ctx context.Context, head Fields) (*Call, error) {
	call := &Call{conn: c, ctx: ctx, news: make(chan struct{}, 1), streamed: true}
	return call, c.start(call, head, func() {})
}

// start runs then under the same lock as it sends the head, so that a small request leaves in one piece.
func (c *Conn) start(call *Call, head Fields, then func()) error {
	if err := c.await(call.ctx); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := cmp.Or(call.ctx.Err(), c.refusal()); err != nil {
		return err
	}
	c.enrol(call, head, time.Now())
	then()
	return nil
}

func (c *Conn) refusal() error {
	switch {
	case c.open.Err() != nil:
		return context.Cause(c.open)
	case c.spent:
		return ErrSpent
	case len(c.calls) >= c.maxCalls:
		return ErrFull
	}
	return nil
}

func (c *Conn) enrol(call *Call, head Fields, now time.Time) {
	call.id, call.allowed = c.nextID, Window
	c.calls[call.id], c.nextID, c.spent = call, c.nextID+2, c.nextID == lastID
	c.writeHeaders(call.id, head)
	c.watch.sent(now)
}

// Send passes on some of the request, and waits while the server is behind. It reports false if the call has ended.
func (call *Call) Send(data []byte, last bool) bool {
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	call.conn.watch.sent(time.Now())
	call.send(data, last)
	return call.outcome == nil
}

func (call *Call) send(data []byte, last bool) {
	c := call.conn
	for call.outcome == nil {
		n := max(0, min(int64(len(data)), frameBytes, c.window, c.callWindow+call.credit))
		if n == 0 && len(data) > 0 {
			stop := context.AfterFunc(call.ctx, call.Close)
			c.widened.Wait()
			stop()
			continue
		}
		c.window, call.credit, call.requested = c.window-n, call.credit-n, last && int(n) == len(data)
		_ = c.out.WriteData(call.id, call.requested, data[:n])
		if data = data[n:]; len(data) == 0 {
			return
		}
	}
}

// Receive waits for more of a streamed response, and appends its data to a buffer. The last part comes with io.EOF.
func (call *Call) Receive(buffer []byte) (Response, error) {
	select {
	case <-call.news:
	case <-call.ctx.Done():
		call.Close()
	}
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	part := call.unread
	call.unread = Response{Body: part.Body[:0]}
	if call.outcome == nil && call.allowed < Window*3/4 {
		call.allow(Window)
	}
	part.Body = append(buffer, part.Body...)
	return part, call.outcome
}

func (call *Call) allow(bytes int) {
	_ = call.conn.out.WriteWindowUpdate(call.id, uint32(bytes-call.allowed))
	call.allowed = bytes
}

// Ended reports whether the call is over, although some of its response may be unread.
func (call *Call) Ended() bool {
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	return call.outcome != nil
}

// Close cancels the call, unless it has ended.
func (call *Call) Close() {
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	if call.outcome == nil {
		call.cancel(cmp.Or(call.ctx.Err(), context.Canceled))
	}
}

func (call *Call) cancel(outcome error) {
	_ = call.conn.out.WriteRSTStream(call.id, http2.ErrCodeCancel)
	call.finish(outcome)
}

func (call *Call) finish(outcome error) {
	c := call.conn
	call.outcome = outcome
	delete(c.calls, call.id)
	if !call.streamed {
		c.server.gathered.Add(-int64(len(call.unread.Body)))
	}
	switch {
	case call.answerer == nil:
		call.wake()
	case errors.Is(outcome, io.EOF):
		call.answerer.Answer(call.unread, nil)
	default:
		call.answerer.Answer(Response{}, outcome)
	}
	if !call.requested {
		c.widened.Broadcast()
	}
	if c.spent && len(c.calls) == 0 {
		c.failLocked(ErrSpent)
	}
}

func (call *Call) wake() {
	select {
	case call.news <- struct{}{}:
	default:
	}
}
