// Package intake shares an edge's time among its clients' connections, and tells which of them
// send more than the edge can take.
//
// When a core is overloaded, the excess waits in sockets and in the senders' queues, where no count
// of work in flight can see it. So a connection here reads a little ahead, to learn its backlog.
package intake

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"headroom/internal/host/socket"
)

// Each of these is about a millisecond of work, or less, after which the others get a turn.
const (
	slice         = 8 << 10   // bytes of one connection
	maxRefund     = 2 * slice // more, if they are only being refused
	callsInTurn   = 32
	acceptsInTurn = 4
)

// Listener accepts a limited number of connections at a time.
type Listener struct {
	inner  net.Listener
	slots  chan struct{}
	closed chan struct{}
	close  func() error
	turns  *socket.Turns // of connections that have had their slice
	calls  queue
	// Were it to queue with the calls, each new connection would wait for all of them once for every
	// connection before it: seconds, just when clients open more because answers are late.
	accepts *socket.Turns
	crowd   crowd
}

// Listen takes over a TCP listener.
func Listen(inner net.Listener, maxConnections int) (*Listener, error) {
	l := &Listener{inner: inner, slots: make(chan struct{}, maxConnections), closed: make(chan struct{})}
	parts := []io.Closer{inner}
	l.close = sync.OnceValue(func() (err error) {
		close(l.closed)
		for _, part := range parts {
			err = errors.Join(err, part.Close())
		}
		return err
	})
	var failed error
	newTurns := func(each int) *socket.Turns {
		turns, err := socket.NewTurns(each)
		if failed = errors.Join(failed, err); err == nil {
			parts = append(parts, turns)
		}
		return turns
	}
	l.turns, l.calls.turns, l.accepts = newTurns(1), newTurns(callsInTurn), newTurns(acceptsInTurn)
	if failed != nil {
		return nil, errors.Join(failed, l.Close())
	}
	return l, nil
}

// Close stops accepting. Open connections go on working, but no longer take turns.
func (l *Listener) Close() error { return l.close() }

// Accept waits for room, and then for a connection.
func (l *Listener) Accept() (*Conn, error) {
	select {
	case l.slots <- struct{}{}:
	case <-l.closed:
		return nil, net.ErrClosed
	}
	l.accepts.Wait()
	leave := sync.OnceFunc(func() { <-l.slots })
	inner, err := l.inner.Accept()
	if err != nil {
		leave()
		return nil, err
	}
	tcp := inner.(*net.TCPConn)
	c := &Conn{listener: l, leave: leave}
	c.attempt = c.readSocket
	var errs [2]error
	c.Conn, errs[0] = socket.Wrap(tcp)
	c.raw, errs[1] = tcp.SyscallConn()
	if err := errors.Join(errs[:]...); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Conn is a client's connection. Only one goroutine at a time may read it.
type Conn struct {
	net.Conn
	listener *Listener
	leave    func()
	raw      syscall.RawConn
	attempt  func(fd uintptr) bool // readSocket, bound once

	ahead  *bytes.Buffer // read from the socket and not yet by the caller; nil if there is nothing
	served int           // bytes since the last wait, for data or for a turn
	ended  error

	backlog atomic.Int64 // the length of ahead
	refund  atomic.Int64
	excess  excess
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (c *Conn) Read(b []byte) (int, error) {
	if c.ahead == nil && c.ended == nil {
		if err := c.raw.Read(c.attempt); err != nil {
			return 0, err
		}
	}
	if c.ahead == nil {
		return 0, c.ended
	}
	if c.served >= slice {
		c.served -= min(int(c.refund.Swap(0)), maxRefund)
	}
	if c.served >= slice {
		c.listener.turns.Wait()
		c.served = 0
		_ = c.raw.Read(c.attempt) // a later Read meets the same error, once ahead is used up
	}
	n, _ := c.ahead.Read(b[:min(len(b), slice)])
	c.served += n
	c.backlog.Store(int64(c.ahead.Len()))
	c.dropIfEmpty()
	return n, nil
}

// readSocket reads until the socket is empty, or the backlog is known to be deep. It reports
// false if the caller must wait for data.
func (c *Conn) readSocket(fd uintptr) bool {
	if c.ahead == nil {
		c.ahead = buffers.Get().(*bytes.Buffer)
	}
	for c.ended == nil && c.ahead.Len() < c.listener.crowd.deepShare()+4*slice {
		c.ahead.Grow(2 * slice)
		room := c.ahead.AvailableBuffer()[:2*slice]
		n, err := socket.Read(fd, room)
		switch {
		case n > 0:
			c.ahead.Write(room[:n])
		case err == nil:
			c.ended = io.EOF
		case !errors.Is(err, syscall.EAGAIN):
			c.ended = &net.OpError{Op: "read", Net: "tcp", Addr: c.RemoteAddr(), Err: os.NewSyscallError("read", err)}
		}
		if n < len(room) {
			break
		}
	}
	if c.ahead.Len() > minBacklog {
		c.listener.crowd.join(&c.excess)
	}
	if c.dropIfEmpty(); c.ahead == nil && c.ended == nil {
		c.served = 0
		c.listener.crowd.leave(&c.excess)
		return false
	}
	return true
}

func (c *Conn) dropIfEmpty() {
	if c.ahead.Len() == 0 {
		c.ahead.Reset()
		buffers.Put(c.ahead)
		c.ahead = nil
	}
}

// Skipped notes that n bytes were refused unread, and so took little of the connection's turn. Without
// that, the turns' own system calls would be most of the cost of refusing.
func (c *Conn) Skipped(n int) { c.refund.Add(int64(n)) }

// Crowded reports that few places are left for connections, so that one which can be opened again should give up its own.
func (c *Conn) Crowded() bool { return len(c.listener.slots) > cap(c.listener.slots)*7/8 }

// HungUp reports, without waiting, whether the client has closed its side. It counts as a read.
func (c *Conn) HungUp() bool {
	err := c.raw.Control(func(fd uintptr) {
		c.readSocket(fd)
		c.readSocket(fd) // the first stops after a short read, such as TLS's farewell
	})
	return err != nil || c.ended != nil
}

// Close makes room for another connection.
func (c *Conn) Close() error {
	defer c.leave()
	c.listener.crowd.leaveForGood(&c.excess)
	return c.Conn.Close()
}

type contextKey struct{}

// NewContext returns a context for the calls that arrive on c.
func NewContext(ctx context.Context, c *Conn) context.Context {
	return context.WithValue(ctx, contextKey{}, c)
}

// FromContext returns the connection that a call arrived on.
func FromContext(ctx context.Context) *Conn { return ctx.Value(contextKey{}).(*Conn) }
