package http1

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"headroom/internal/serve/intake"
)

const (
	// lookEvery is how often a request that waits checks on its client. Without that, callers who give up
	// on a stalled disk would keep their places among the connections.
	lookEvery = 250 * time.Millisecond
)

// conn is a connection, and the context of its requests.
type conn struct {
	net.Conn
	in       lineMender
	server   *Server
	socket   Socket
	ctx      context.Context
	cancel   context.CancelFunc
	exchange Exchange
	idle     bool      // No byte of the next request has been read.
	arrived  time.Time // The request's first byte had come by then.

	sending  bool // A response is on its way out.
	response intake.Holding

	mu      sync.Mutex // It is held to read the connection while a request is served
	began   time.Time  // Zero between requests
	looking bool
}

func newConn(s *Server, inner net.Conn) *conn {
	c := &conn{Conn: inner, in: lineMender{in: inner}, server: s}
	c.exchange.conn, c.response.Memory = c, func() *intake.Memory { return s.config.Memory(c.ctx) }
	c.ctx, c.socket = s.config.Connect(s.closing, inner)
	c.ctx, c.cancel = context.WithCancel(c.ctx)
	context.AfterFunc(c.ctx, func() { _ = inner.Close() })
	c.sending = true // The first read begins the idle time.
	return c
}

func (c *conn) Close() error {
	defer c.cancel()
	c.response.Clear()
	return c.Conn.Close()
}

// Read is how the connection learns that a response has gone, as fasthttp then turns to the next request.
func (c *conn) Read(b []byte) (int, error) {
	if c.sending {
		c.sent()
	}
	n, err := c.in.Read(b)
	if c.idle && len(bytes.TrimLeft(b[:n], "\r\n")) > 0 { // A blank line begins no request.
		c.arrive()
	}
	return n, err
}

// sent forgets the last response, and gives the connection its idle time.
func (c *conn) sent() {
	c.sending, c.idle = false, true
	c.response.Clear()
	_ = c.SetDeadline(time.Now().Add(c.server.config.IdleTimeout)) // It fails only once the connection is closed.
}

// arrive gives the client a short time for the rest of its request. The edge holds memory for it meanwhile, and
// a Reserve that was begun before its id's release must not end after the id has been forgotten.
func (c *conn) arrive() {
	c.idle, c.arrived = false, time.Now()
	_ = c.SetDeadline(c.arrived.Add(c.server.config.Patience)) // It fails only once the connection is closed.
}

// send counts a response until it has gone. If too many are not being read, the connection is closed
// instead, as the request has had its effect and can no longer be refused.
func (c *conn) send(size int) {
	if c.response.Add(size); c.response.FarTooMuch() {
		c.response.Memory().Refusals.Warn("closed a connection, because too many responses are not being read")
		_ = c.Close() // fasthttp finds out when it writes.
	}
}

func (c *conn) begin(now time.Time) {
	if c.sending { // The request came behind the last one.
		c.sent()
	}
	if c.idle { // All of it had come by then, or all but its line ends.
		c.arrive()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.began = now; !c.looking {
		c.looking = true
		time.AfterFunc(lookEvery, c.look)
	}
}

func (c *conn) end() {
	c.sending = true
	c.mu.Lock()
	defer c.mu.Unlock()
	c.began = time.Time{}
}

func (c *conn) look() {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.began.IsZero():
		c.looking = false
	case time.Since(c.began) >= lookEvery && c.socket.HungUp():
		c.cancel()
	default:
		time.AfterFunc(lookEvery, c.look)
	}
}
