package http1

import (
	"bufio"
	"bytes"
	"context"
	"crypto/subtle"
	"errors"
	"io"
	"net/http"
	"runtime/debug"
	"time"

	"github.com/valyala/fasthttp"

	"headroom/internal/serve/intake"
)

const (
	smallBody     = 2 << 10 // This is the most that a Shortcut is shown.
	longestShown  = 256
	mostDrained   = 512 << 10
	drainPatience = 500 * time.Millisecond
)

// Exchange is a request and its response. It and the bytes that it returns are valid only until the
// request has been answered.
type Exchange struct {
	conn  *conn
	call  *fasthttp.RequestCtx
	body  body
	seen  bytes.Buffer // the part of body that SmallBody has read
	shown [6]string    // Header has returned these lately, and the connection's next request is likely to have them too.
}

func (x *Exchange) begin(call *fasthttp.RequestCtx) {
	x.call, x.body = call, body{conn: x.conn, stream: call.RequestBodyStream(), left: call.Request.Header.ContentLength()}
	x.seen.Reset()
}

// Context is the connection's. It ends soon after the client has gone.
func (x *Exchange) Context() context.Context { return x.conn.ctx }

// PostTarget is the target of a POST as it was sent, and otherwise nil.
func (x *Exchange) PostTarget() []byte {
	if !x.call.IsPost() {
		return nil
	}
	return x.call.Request.Header.RequestURI()
}

// Header returns the first value of a request's header, whose name must be in canonical form.
func (x *Exchange) Header(name string) string {
	value := x.call.Request.Header.PeekCanonical([]byte(name))
	if len(value) == 0 || len(value) > longestShown {
		return string(value)
	}
	for _, shown := range x.shown {
		if len(shown) == len(value) && subtle.ConstantTimeCompare([]byte(shown), value) == 1 { // Behind a proxy, it may be another's token.
			return shown
		}
	}
	copy(x.shown[1:], x.shown[:])
	x.shown[0] = string(value)
	return x.shown[0]
}

// SmallBody returns the body if it is small and whole. Either way the Handler can still read all of it.
func (x *Exchange) SmallBody() ([]byte, bool) {
	for x.body.err == nil && x.seen.Len() < smallBody {
		x.seen.Grow(bytes.MinRead)
		room := x.seen.AvailableBuffer()[:bytes.MinRead]
		n, _ := x.body.Read(room) // the body keeps its error
		x.seen.Write(room[:n])
	}
	return x.seen.Bytes(), errors.Is(x.body.err, io.EOF)
}

// Reply answers with a copy of body.
func (x *Exchange) Reply(status int, contentType string, body []byte) {
	x.call.SetStatusCode(status)
	x.call.SetContentType(contentType)
	x.call.SetBody(body)
}

// Writer is for any other answer.
func (x *Exchange) Writer() http.ResponseWriter { return x.writer() }

func (x *Exchange) writer() *writer {
	return &writer{response: &x.call.Response, header: http.Header{}}
}

// serve does not use fasthttp's own adaptor, which reads a body of any size into memory before the handler runs.
func (x *Exchange) serve() {
	head := x.call.Request.Header.Header()
	r, err := http.ReadRequest(bufio.NewReaderSize(bytes.NewReader(head), len(head)))
	if err != nil {
		x.abandon(http.StatusBadRequest)
		return
	}
	c := x.conn
	if c.server.config.Streams(r.URL.Path) {
		x.serveStream(r)
		return
	}
	r.Body = io.NopCloser(io.MultiReader(&x.seen, &x.body))
	w := x.writer()
	if c.handle(w, r) {
		w.WriteHeader(http.StatusOK)
	} else {
		x.abandon(http.StatusInternalServerError)
	}
	x.drain()
	c.send(cap(w.body))
}

// drain reads out a body that the handler refused, since closing over unread data could cost the client its
// response. fasthttp would do that too, but would keep a stalled client's buffers for the whole idle time.
func (x *Exchange) drain() {
	if x.body.stream == nil || x.body.err != nil {
		return
	}
	_ = x.conn.SetReadDeadline(time.Now().Add(drainPatience)) // It fails only once the connection is closed.
	if x.body.left <= mostDrained {
		_, _ = io.CopyN(io.Discard, &x.body, mostDrained) // The body keeps its error.
	}
	if !errors.Is(x.body.err, io.EOF) {
		x.call.SetConnectionClose()
	}
}

// handle reports false if the handler panicked. That must not take the edge down, which is net/http's rule too.
func (c *conn) handle(w http.ResponseWriter, r *http.Request) (ok bool) {
	defer func() {
		if cause := recover(); cause != nil {
			c.server.config.Log.Error("an HTTP handler panicked", "path", r.URL.Path, "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	ctx := c.ctx
	// A handler refuses a malformed timeout, but would count a sound one only from now, when a small body has already come.
	if deadline, _ := intake.Deadline(c.arrived, timeoutOf(r.Header)); !deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	c.server.config.Handler.ServeHTTP(w, r.WithContext(ctx))
	return true
}

// timeoutOf returns the timeout that a Connect or gRPC-Web request names, in gRPC's form.
func timeoutOf(h http.Header) string {
	if milliseconds := h.Get("Connect-Timeout-Ms"); milliseconds != "" {
		return milliseconds + "m"
	}
	return h.Get("Grpc-Timeout")
}

func (x *Exchange) abandon(status int) {
	x.call.Error(http.StatusText(status), status)
	x.call.SetConnectionClose()
}

// body tells a request that was cut short from one that has ended. fasthttp's stream does not, and
// the first part of a protobuf message can pass for a whole one.
type body struct {
	conn   *conn
	stream io.Reader // nil if there is no body
	left   int       // negative if the length was not given
	err    error
}

func (b *body) Read(p []byte) (n int, _ error) {
	if b.stream == nil {
		b.err = io.EOF
	}
	if b.err != nil {
		return 0, b.err
	}
	b.conn.mu.Lock()
	defer b.conn.mu.Unlock()
	n, b.err = b.stream.Read(p)
	if b.left -= n; b.left > 0 && errors.Is(b.err, io.EOF) {
		b.err = io.ErrUnexpectedEOF
	}
	return n, b.err
}

// writer gathers a whole response, which is sent once the handler has returned.
type writer struct {
	response *fasthttp.Response
	header   http.Header
	begun    bool
	body     []byte // If this were fasthttp's buffer, each idle connection would keep its largest response.
}

func (w *writer) Header() http.Header { return w.header }

func (w *writer) WriteHeader(status int) {
	if w.begun {
		return
	}
	w.begun = true
	w.response.SetStatusCode(status)
	for name, values := range w.header {
		for _, value := range values {
			w.response.Header.Add(name, value)
		}
	}
}

func (w *writer) Write(b []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	w.body = append(w.body, b...)
	w.response.SetBodyRaw(w.body)
	return len(b), nil
}
