package rpc

import (
	"context"
	"net/http"
	"strings"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var (
	errNotGRPC     = status.Error(codes.InvalidArgument, "this connection began with gRPC, so its content type must be application/grpc")
	errNotPost     = status.Error(codes.Internal, "a gRPC call must be a POST")
	errCompressed  = status.Error(codes.Unimplemented, "compressed messages are not supported")
	errNotOne      = status.Error(codes.Internal, "a unary call takes exactly one message")
	errCutShort    = status.Error(codes.Internal, "the request ends within a message")
	errLongHeaders = status.Error(codes.ResourceExhausted, "the request's headers are too long")
)

// route finds a request's method, or else its refusal and the HTTP status for that.
func (s *Server) route(h *head) (method, int, error) {
	subtype, isGRPC := strings.CutPrefix(h.contentType, contentType)
	switch {
	case h.size > s.config.MaxHeaderBytes:
		return method{}, http.StatusOK, errLongHeaders
	case !isGRPC || subtype != "" && subtype[0] != '+' && subtype[0] != ';':
		return method{}, http.StatusUnsupportedMediaType, errNotGRPC
	case h.verb != http.MethodPost:
		return method{}, http.StatusMethodNotAllowed, errNotPost
	case h.encoding != "" && h.encoding != "identity":
		// Clients send small messages uncompressed all the same, and would fail only at a large one.
		return method{}, http.StatusOK, errCompressed
	}
	err := s.config.Guard(h.path, h.authorization)
	m, known := s.methods[h.path]
	if err == nil && !known {
		err = status.Errorf(codes.Unimplemented, "unknown method %s", h.path)
	}
	return m, http.StatusOK, err
}

func (c *conn) open(h *head) error {
	m, httpStatus, refusal := c.server.route(h)
	call := &Call{conn: c, id: h.id, quick: m.quick, httpStatus: httpStatus, requested: h.last}
	if err := c.enrol(call); err != nil {
		return err
	}
	if refusal == nil && m.handler != nil {
		select { // there was room for the call, so a full house means that a cancelled one is about to leave
		case c.handlers <- struct{}{}:
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		}
		c.locked(func() { call.stream = newStream(call) })
	}
	switch {
	case call.stream != nil:
		go call.stream.run(m.handler)
	case refusal != nil:
		call.Fail(refusal)
	case h.last:
		call.Fail(errNotOne)
	}
	return nil
}

func (c *conn) enrol(call *Call) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case call.id%2 == 0 || call.id <= c.lastID:
		err = http2.ConnectionError(http2.ErrCodeProtocol)
	case c.draining || c.closed || len(c.calls) >= c.server.config.MaxCalls:
		err = http2.StreamError{StreamID: call.id, Code: http2.ErrCodeRefusedStream}
	default:
		c.calls[call.id], c.lastID = call, call.id
		return nil
	}
	call.forget()
	return err
}

func (c *conn) data(f *http2.DataFrame) error {
	c.mu.Lock()
	if c.received += int(f.Length); c.received >= connWindow/4 {
		_ = c.out.WriteWindowUpdate(0, uint32(c.received))
		c.received = 0
	}
	call := c.calls[f.StreamID]
	if call == nil { // it has ended, and the client does not know yet
		c.mu.Unlock()
		return nil
	}
	request, err := call.receive(f)
	c.mu.Unlock()
	if request != nil {
		call.quick(call, request)
	}
	return err
}

// receive returns a quick call's request once it is whole.
func (c *Call) receive(f *http2.DataFrame) ([]byte, error) {
	if c.requested {
		return nil, http2.StreamError{StreamID: c.id, Code: http2.ErrCodeStreamClosed}
	}
	if c.unpaid += int(f.Length); c.unpaid > c.conn.callWindow() {
		return nil, http2.StreamError{StreamID: c.id, Code: http2.ErrCodeFlowControl}
	}
	c.requested = f.StreamEnded()
	b := f.Data()
	c.consume(int(f.Length) - len(b)) // padding
	if c.stream != nil {
		c.stream.arrive(b)
		return nil, nil
	}
	if c.partial != nil || !c.requested {
		c.partial = append(c.partial, b...)
		b = c.partial
	}
	request, err := c.conn.server.firstMessage(b)
	switch {
	case err != nil:
		c.finish(err)
	case request == nil && c.requested, request != nil && len(b) > prefixBytes+len(request):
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
