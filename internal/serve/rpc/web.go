package rpc

import (
	"bytes"
	"errors"
	"net/http"
	"net/url"
	"runtime/debug"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api/reason"
	"headroom/internal/serve/message"
)

// This file serves web calls, which are the requests that are not gRPC, through an http.Handler.

var (
	errBadTarget = reason.InvalidRequest.New("the request's path is not valid")
	errPanicked  = reason.Internal.New("the edge failed to serve the request")
)

// webHandler takes what it needs of h, which the next request overwrites.
func (s *Server) webHandler(h *head) (Handler, error) {
	target, err := url.ParseRequestURI(h.path)
	if err != nil {
		return nil, errBadTarget
	}
	r := &http.Request{
		Method: h.verb, URL: target, RequestURI: h.path, Host: h.header("Host"), ContentLength: h.length,
		Proto: "HTTP/2.0", ProtoMajor: 2, Header: make(http.Header, len(h.fields)),
	}
	for _, f := range h.fields {
		r.Header.Add(f.Name, f.Value)
	}
	return func(stream *Stream) (err error) {
		defer func() { // One request must not take the edge down, which is net/http's rule too.
			if cause := recover(); cause != nil {
				s.config.Log.Error("an HTTP handler panicked", "path", target.Path, "cause", cause, "stack", string(debug.Stack()))
				err = errPanicked
			}
		}()
		r.Body = requestBody{stream}
		w := &responseWriter{stream: stream, header: http.Header{}, bodiless: r.Method == http.MethodHead}
		s.config.Handler.ServeHTTP(w, r.WithContext(stream.ctx))
		return w.send(true)
	}, nil
}

const maxShortcutBytes = 2 << 10

// plainHead is what the Handler needs of a request's headers, in case its shortcut declines.
type plainHead struct {
	path, host, contentType, authorization string
	length                                 int64

	ok [4]string // It is room for the headers of RespondOK.
}

func (c *conn) tryShortcut(call *Call, body []byte, whole bool) error {
	if whole && len(body) <= maxShortcutBytes && call.shortcut(call, body) {
		return nil
	}
	p := &call.plain
	handler, err := c.server.webHandler(&head{verb: http.MethodPost, path: p.path, authority: p.host, length: p.length, fields: []hpack.HeaderField{
		{Name: "content-type", Value: p.contentType}, {Name: "authorization", Value: p.authorization},
	}})
	if err != nil {
		call.Fail(err)
		return nil
	}
	return c.start(call, handler, p.authorization, body)
}

// Respond ends a call that a Shortcut has taken, with what write puts into a response. It does not wait.
func (c *Call) Respond(write func(http.ResponseWriter)) {
	w := &responseWriter{header: http.Header{}}
	write(w)
	w.WriteHeader(http.StatusOK)
	c.respond(w)
}

// RespondOK is Respond for a success, in the request's content type and with no other header. It keeps no reference to the body.
// Once the Shortcut has returned too, the call is not to be used again.
func (c *Call) RespondOK(body []byte) {
	c.plain.ok = [...]string{":status", "200", "content-type", c.plain.contentType}
	c.RespondWith(c.plain.ok[:], body, nil)
	c.conn.locked(func() {
		c.answered = true
		c.recycleIfSpent()
	})
}

// RespondWith is Respond for headers and trailers that are fit for HTTP/2 as they are, as names and values in turn. It keeps those, but not the body.
func (c *Call) RespondWith(head []string, body []byte, trailers []string) {
	w := responseWriter{status: http.StatusOK, head: head, trailers: trailers}
	_, _ = w.Write(body) // It is only gathered.
	c.respond(&w)
}

func (c *Call) respond(w *responseWriter) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if !c.gone && !c.finished {
		w.handOver(c, true)
	}
}

// ContentType is that of a request that a Shortcut is serving.
func (c *Call) ContentType() string { return c.plain.contentType }

type requestBody struct{ stream *Stream }

func (b requestBody) Read(p []byte) (n int, _ error) {
	if len(p) == 0 {
		return 0, nil
	}
	err := b.stream.read(func(unread []byte) (int, error) {
		n = copy(p, unread)
		return n, nil
	})
	return n, err
}

func (requestBody) Close() error { return nil }

// responseWriter gathers a response until the handler flushes it or returns.
type responseWriter struct {
	stream   *Stream
	header   http.Header
	bodiless bool

	status   int
	head     []string      // These are the headers as they stood at WriteHeader, until they are sent.
	trailers []string      // These come before any that are in header.
	data     *bytes.Buffer // Nil when empty.
	err      error
}

func (w *responseWriter) Header() http.Header { return w.header }

func (w *responseWriter) WriteHeader(status int) {
	if w.status == 0 {
		w.status = status
		w.head = w.appendFields(append(make([]string, 0, 8), ":status", strconv.Itoa(status)), false)
	}
}

// appendFields appends either the headers or the trailers. As in net/http, those have a prefix or were announced.
func (w *responseWriter) appendFields(fields []string, trailers bool) []string {
	announced := w.header["Trailer"]
	for name, values := range w.header {
		name, prefixed := strings.CutPrefix(name, http.TrailerPrefix)
		isTrailer := prefixed || httpguts.HeaderValuesContainsToken(announced, name)
		if isTrailer != trailers || name == "Connection" { // HTTP/2 forbids that header.
			continue
		}
		for _, value := range values {
			fields = append(fields, strings.ToLower(name), value)
		}
	}
	return fields
}

func (w *responseWriter) Write(b []byte) (int, error) {
	if w.status == 0 && w.header.Get("Content-Type") == "" {
		w.header.Set("Content-Type", http.DetectContentType(b))
	}
	if w.WriteHeader(http.StatusOK); w.err != nil {
		return 0, w.err
	}
	if len(b) > 0 && !w.bodiless {
		if w.data == nil {
			w.data = newBuffer()
		}
		w.data.Write(b)
	}
	return len(b), nil
}

// Flush waits only while the client is behind with earlier data. The next Write reports a failure.
func (w *responseWriter) Flush() { w.err = w.send(false) }

func (w *responseWriter) send(last bool) error {
	w.WriteHeader(http.StatusOK)
	return w.stream.whenSent(func(c *Call) { w.handOver(c, last) })
}

// handOver needs the lock, and a call that has no data pending.
func (w *responseWriter) handOver(c *Call, last bool) {
	if err := c.checkResponse(w.data); err != nil {
		c.finish(err)
		return
	}
	if last {
		c.trailers = w.appendFields(w.trailers, true)
	}
	if last && w.data == nil && c.trailers == nil { // A gRPC client heeds a status among the headers only if those end the response.
		c.trailers, w.head = w.head, nil
	}
	if w.head != nil {
		c.begun, c.head = true, w.head
	}
	if w.data != nil {
		c.queue(w.data)
	}
	if w.head, w.data = nil, nil; last {
		c.finish(nil)
	} else {
		c.push()
	}
}

// failWeb answers a web call that the server itself has given up on, with an error in Connect's JSON.
func (c *Call) failWeb(err error) {
	if c.begun {
		c.conn.reset(c.id, http2.ErrCodeInternal)
		return
	}
	s, httpStatus := status.Convert(err), http.StatusInternalServerError
	switch {
	case errors.Is(err, errLongHeaders):
		httpStatus = http.StatusRequestHeaderFieldsTooLarge
	case s.Code() == codes.ResourceExhausted:
		httpStatus = http.StatusTooManyRequests
	case s.Code() == codes.DeadlineExceeded:
		httpStatus = http.StatusRequestTimeout
	case s.Code() == codes.Unavailable:
		httpStatus = http.StatusServiceUnavailable
	case s.Code() == codes.InvalidArgument:
		httpStatus = http.StatusBadRequest
	}
	c.begun, c.head = true, []string{":status", strconv.Itoa(httpStatus), "content-type", "application/json"}
	body := newBuffer()
	body.Write(message.ErrorJSON(err))
	c.queue(body)
}
