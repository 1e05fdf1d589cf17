package rpc

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/encoding/gzip"

	"headroom/api/reason"
)

var (
	errNotPost     = reason.Internal.New("a gRPC call must be a POST")
	errEncoding    = reason.NotSupported.New("the only compression that is supported is gzip")
	errFlagged     = reason.Internal.New("a message is marked as compressed, but the call names no compression")
	errNotOne      = reason.Internal.New("a unary call takes exactly one message")
	errCutShort    = reason.Internal.New("the request ends within a message")
	errLongHeaders = reason.TooLarge.New("the request's headers are too long")
)

// isGRPC reports whether a content type is gRPC with protobuf messages.
func isGRPC(mediaType string) bool {
	mediaType, _, _ = strings.Cut(mediaType, ";")
	return mediaType == contentType || mediaType == contentType+"+proto"
}

// route sets a call's method and context, or else returns its refusal.
func (c *conn) route(h *head, call *Call) (err error) {
	s := c.server
	m, known := s.methods[h.path]
	switch {
	case h.size > s.config.MaxHeaderBytes:
		return errLongHeaders
	case call.web:
		if h.verb == http.MethodPost && !h.last && h.length <= maxShortcutBytes {
			if ctx, shortcut := s.config.Shortcut(c.ctx, h.path, c.header); shortcut != nil {
				call.ctx, call.shortcut = ctx, shortcut
				return nil
			}
		}
		call.streams = m.streams
		call.handler, err = s.webHandler(h)
		return err
	case h.verb != http.MethodPost:
		return errNotPost
	case h.encoding != "" && h.encoding != "identity" && h.encoding != gzip.Name:
		// Clients send small messages uncompressed all the same, and would fail only at a large one.
		return errEncoding
	}
	call.method = m
	ctx, err := s.config.Guard(c.ctx, h.path, c.header)
	switch {
	case err != nil:
		return err
	case !known:
		return reason.NotSupported.Errorf("unknown method %s", h.path)
	case m.quick != nil && h.last:
		return errNotOne
	}
	call.ctx = ctx
	return nil
}

func (c *conn) open(h *head) error {
	if h.size <= c.server.config.MaxHeaderBytes && !h.isRequest() {
		return http2.StreamError{StreamID: h.id, Code: http2.ErrCodeProtocol}
	}
	grpc := isGRPC(h.contentType)
	web := c.server.config.Guard == nil || !grpc
	call := idleCalls.Get().(*Call)
	call.conn, call.ctx, call.id, call.grpc, call.web = c, c.ctx, h.id, grpc, web
	call.zipped, call.requested, call.expected = h.encoding == gzip.Name, h.last, h.length
	refusal := cmp.Or(c.route(h, call), call.startClock(h.timeout))
	if call.shortcut != nil {
		call.plain = plainHead{path: h.path, host: h.header("Host"), contentType: h.contentType, authorization: h.authorization, length: h.length}
	}
	if call.quick == nil {
		call.headBytes = int(h.size)
	}
	if open, err := c.enrol(call, refusal, h.expects && !h.last); !open || call.handler == nil {
		return err
	}
	return c.start(call, call.handler, h.authorization, nil)
}

// start gives a call its goroutine, and whatever has already come of its request.
func (c *conn) start(call *Call, handler Handler, authorization string, unread []byte) error {
	c.finishGathering()
	select { // There was room for the call, so a full house means that a cancelled one is about to leave.
	case c.handlers <- struct{}{}:
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if call.gone || call.finished {
		<-c.handlers
		return nil
	}
	if call.stream, call.running = newStream(call, authorization), true; len(unread) > 0 {
		call.stream.arrive(unread)
	}
	call.recount()
	go call.stream.run(handler)
	return nil
}

func (c *conn) enrol(call *Call, refusal error, expects bool) (open bool, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.draining || c.closed || len(c.calls) >= c.server.config.MaxCalls {
		return false, http2.StreamError{StreamID: call.id, Code: http2.ErrCodeRefusedStream}
	}
	c.calls[call.id], c.lastID = call, call.id
	if call.recount(); refusal == nil {
		refusal = c.held.Check()
	}
	if refusal != nil {
		call.finish(refusal)
	} else if expects {
		c.writeHeaders(call.id, false, ":status", "100")
	}
	return refusal == nil, nil
}

// part is some of a request's data.
type part struct {
	data    []byte
	padding int
	last    bool
}

func (c *conn) data(f *http2.DataFrame) error {
	if c.received += int(f.Length); c.received >= connWindow/4 {
		c.locked(func() { _ = c.out.WriteWindowUpdate(0, uint32(c.received)) })
		c.received = 0
	}
	return c.deliver(f.StreamID, part{f.Data(), int(f.Length) - len(f.Data()), f.StreamEnded()})
}

func (c *conn) deliver(id uint32, p part) error {
	c.mu.Lock()
	call := c.calls[id]
	if call == nil { // it has ended, and the client does not know yet
		c.mu.Unlock()
		return nil
	}
	request, err := call.receive(p)
	call.recount()
	call.serving = request != nil
	c.mu.Unlock()
	if request == nil {
		return err
	}
	defer c.served(call)
	if call.shortcut != nil {
		return c.tryShortcut(call, request, p.last)
	}
	if request, err = call.unpack(request); err != nil {
		call.Fail(err)
	} else {
		call.quick(call, request)
	}
	return nil
}

func (c *conn) served(call *Call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	call.serving = false
	call.recycleIfSpent()
}

// check holds a part to HTTP/2's rules, and notes that it has come.
func (c *Call) check(p part) http2.ErrCode {
	if c.requested {
		return http2.ErrCodeStreamClosed
	}
	if c.unpaid += len(p.data) + p.padding; c.unpaid > c.conn.callWindow() {
		return http2.ErrCodeFlowControl
	}
	if c.expected >= 0 {
		if c.expected -= int64(len(p.data)); c.expected < 0 || p.last && c.expected > 0 {
			return http2.ErrCodeProtocol
		}
	}
	c.requested = p.last
	return http2.ErrCodeNo
}

// receive returns a quick call's request, with its prefix, once it is whole. For a shortcut it returns
// the body once that is whole, or too long.
func (c *Call) receive(p part) ([]byte, error) {
	if code := c.check(p); code != http2.ErrCodeNo {
		return nil, http2.StreamError{StreamID: c.id, Code: code}
	}
	c.consume(p.padding)
	if c.overdue() {
		c.finish(errStalled)
	}
	if !c.bulk && !c.finished {
		if err := c.conn.held.Check(); err != nil {
			c.finish(err)
		}
	}
	b := p.data
	switch {
	case c.finished: // its client may not read the response until it has sent everything
		c.consume(len(b))
		c.push()
		return nil, nil
	case c.stream != nil:
		c.stream.arrive(b)
		return nil, nil
	case c.partial != nil || !c.requested:
		c.partial = append(c.partial, b...)
		b = c.partial
	}
	if c.shortcut != nil {
		if !c.requested && len(b) <= maxShortcutBytes {
			return nil, nil
		}
		if c.partial = nil; b == nil {
			b = []byte{}
		}
		return b, nil
	}
	request, err := c.firstMessage(b)
	switch {
	case err != nil:
		c.finish(err)
	case request == nil && c.requested, request != nil && len(b) > len(request):
		c.finish(errNotOne)
	case c.requested:
		c.partial = nil
		return request, nil
	}
	return nil, nil
}

// consume lets the client send n bytes more, in steps that are worth a frame.
func (c *Call) consume(n int) {
	if c.consumed += n; c.consumed >= c.conn.callWindow()/8 && !c.requested && !c.gone {
		_ = c.conn.out.WriteWindowUpdate(c.id, uint32(c.consumed))
		c.unpaid, c.consumed = c.unpaid-c.consumed, 0
	}
}
