package http1

import (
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
	// renewEvery spares a busy connection the three deadlines that fasthttp would set for each request.
	renewEvery = time.Second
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
	renewed  time.Time // This is when its deadline was last set.

	sending  bool // The Handler's response is on its way out.
	response intake.Holding

	mu      sync.Mutex // It is held to read the connection while a request is served
	began   time.Time  // Zero between requests
	looking bool
}

func newConn(s *Server, inner net.Conn) *conn {
	c := &conn{Conn: inner, in: lineMender{in: inner}, server: s}
	c.exchange.conn, c.response.Memory = c, s.config.Memory
	c.ctx, c.socket = s.config.Connect(s.closing, inner)
	c.ctx, c.cancel = context.WithCancel(c.ctx)
	context.AfterFunc(c.ctx, func() { _ = inner.Close() })
	c.renew(time.Now())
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
		c.renew(time.Now())
	}
	return c.in.Read(b)
}

// renew forgets the last response, and gives the connection its idle time again.
func (c *conn) renew(now time.Time) {
	if c.sending || now.Sub(c.renewed) >= renewEvery {
		c.sending, c.renewed = false, now
		c.response.Clear()
		_ = c.SetDeadline(now.Add(c.server.config.IdleTimeout)) // It fails only once the connection is closed.
	}
}

// hurry gives the client a short time for what comes next, as the edge holds memory for it meanwhile.
func (c *conn) hurry() {
	_ = c.SetDeadline(time.Now().Add(c.server.config.Patience)) // It fails only once the connection is closed.
}

// send counts a response until it has gone. If too many are not being read, the connection is closed
// instead, as the request has had its effect and can no longer be refused.
func (c *conn) send(size int) {
	c.sending = true
	c.hurry()
	if c.response.Add(size); c.response.FarTooMuch() {
		c.response.Memory.Refusals.Warn("closed a connection, because too many responses are not being read")
		_ = c.Close() // fasthttp finds out when it writes.
	}
}

func (c *conn) begin(now time.Time) {
	c.renew(now)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.began = now; !c.looking {
		c.looking = true
		time.AfterFunc(lookEvery, c.look)
	}
}

func (c *conn) end() {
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
