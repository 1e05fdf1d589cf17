package http1

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

// serveStream takes the connection away from fasthttp, which sends nothing until a handler has returned.
func (x *Exchange) serveStream(r *http.Request) {
	body, whole := x.SmallBody()
	if !whole {
		x.abandon(http.StatusRequestEntityTooLarge)
		return
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	c := x.conn
	c.server.streams.Add(1)
	context.AfterFunc(c.ctx, c.server.streams.Done)
	x.call.HijackSetNoResponse(true)
	x.call.Hijack(func(net.Conn) { // The connection is closed when this returns.
		c.begin(time.Now())
		defer c.end()
		_ = c.SetDeadline(time.Time{}) // It fails only once the connection is closed.
		w := &streamWriter{header: http.Header{}, out: bufio.NewWriter(c)}
		if c.handle(w, r) {
			w.Flush()
		}
	})
}

// streamWriter writes a response that ends with its connection. Its buffer keeps the first error, and
// reports it from then on.
type streamWriter struct {
	header http.Header
	out    *bufio.Writer
	begun  bool
}

func (w *streamWriter) Header() http.Header { return w.header }

func (w *streamWriter) WriteHeader(status int) {
	if w.begun {
		return
	}
	w.begun = true
	w.header.Set("Connection", "close")
	fmt.Fprintf(w.out, "HTTP/1.1 %d %s\r\n", status, http.StatusText(status))
	_ = w.header.Write(w.out)
	fmt.Fprint(w.out, "\r\n")
}

func (w *streamWriter) Write(b []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	return w.out.Write(b)
}

func (w *streamWriter) Flush() {
	w.WriteHeader(http.StatusOK)
	_ = w.out.Flush()
}
