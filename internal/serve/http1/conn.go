package http1

import (
	"context"
	"net"
	"sync"
	"time"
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
	server   *Server
	socket   Socket
	ctx      context.Context
	cancel   context.CancelFunc
	exchange Exchange
	renewed  time.Time // its deadline

	mu      sync.Mutex // held to read the connection while a request is served
	began   time.Time  // zero between requests
	looking bool
}

func newConn(s *Server, inner net.Conn) *conn {
	c := &conn{Conn: inner, server: s}
	c.exchange.conn = c
	c.ctx, c.socket = s.config.Connect(s.closing, inner)
	c.ctx, c.cancel = context.WithCancel(c.ctx)
	context.AfterFunc(c.ctx, func() { _ = inner.Close() })
	c.renew(time.Now())
	return c
}

func (c *conn) Close() error {
	defer c.cancel()
	return c.Conn.Close()
}

func (c *conn) renew(now time.Time) {
	if now.Sub(c.renewed) >= renewEvery {
		c.renewed = now
		_ = c.SetDeadline(now.Add(c.server.config.Timeout)) // it fails only once the connection is closed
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
