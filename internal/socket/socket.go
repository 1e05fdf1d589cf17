// Package socket is for a process that serves many connections on one core: reads and writes that
// wake no other thread, and turns that keep a burst on some connections from silencing the rest.
package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// Conn is a TCP connection that uses this package's Read and Write.
type Conn struct {
	net.Conn
	raw     syscall.RawConn
	in, out transfer
}

// transfer is one direction's call in progress. It lives in the Conn so that a call allocates nothing.
type transfer struct {
	sync.Mutex
	attempt func(fd uintptr) (finished bool)
	data    []byte
	done    int
	err     error
}

// Wrap takes over a connection from package net.
func Wrap(inner *net.TCPConn) (*Conn, error) {
	raw, err := inner.SyscallConn()
	c := &Conn{Conn: inner, raw: raw}
	c.in.attempt, c.out.attempt = c.in.read, c.out.write
	return c, err
}

// Control runs f on the socket, as to set its options.
func (c *Conn) Control(f func(fd uintptr)) error { return c.raw.Control(f) }

func (c *Conn) Read(b []byte) (int, error) {
	n, err := c.run(&c.in, "read", c.raw.Read, b)
	if n == 0 && err == nil && len(b) > 0 {
		err = io.EOF
	}
	return n, err
}

func (c *Conn) Write(b []byte) (int, error) { return c.run(&c.out, "write", c.raw.Write, b) }

func (c *Conn) run(t *transfer, op string, until func(func(uintptr) bool) error, b []byte) (int, error) {
	t.Lock()
	defer t.Unlock()
	t.data, t.done, t.err = b, 0, nil
	err := until(t.attempt)
	if t.data = nil; t.err != nil {
		err = &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, t.err)}
	}
	return t.done, err
}

func (t *transfer) read(fd uintptr) bool { return t.note(Read(fd, t.data)) }

func (t *transfer) write(fd uintptr) bool {
	for t.done < len(t.data) && t.err == nil {
		if !t.note(Write(fd, t.data[t.done:])) {
			return false
		}
	}
	return true
}

// note takes a call's result, and reports false if the socket was not ready.
func (t *transfer) note(n int, err error) bool {
	if errors.Is(err, syscall.EAGAIN) {
		return false
	}
	t.done, t.err = t.done+max(n, 0), err
	return true
}
