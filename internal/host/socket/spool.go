package socket

import (
	"errors"
	"sync"
	"syscall"
)

// Spool writes to a connection without ever waiting. What the kernel has no room for is kept, and written by a
// goroutine. It is for the caller to stop writing meanwhile.
type Spool struct {
	conn    *Conn
	attempt func(fd uintptr)

	mu       sync.Mutex
	emptied  sync.Cond
	rest     []byte
	flushing bool
	err      error
}

// NewSpool takes over all writing to a connection.
func NewSpool(c *Conn) *Spool {
	s := &Spool{conn: c}
	s.emptied.L, s.attempt = &s.mu, s.writeSome
	return s
}

// Write fails only if the connection has.
func (s *Spool) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.err != nil:
	case s.flushing:
		s.rest = append(s.rest, b...)
	default:
		s.rest = b
		if closed := s.conn.raw.Control(s.attempt); closed != nil {
			s.err = closed
		}
		if s.rest = append([]byte(nil), s.rest...); len(s.rest) > 0 && s.err == nil {
			s.flushing = true
			go s.flush()
		}
	}
	if s.err != nil {
		return 0, s.err
	}
	return len(b), nil
}

func (s *Spool) writeSome(fd uintptr) {
	if n, err := Write(fd, s.rest); err == nil {
		s.rest = s.rest[n:]
	} else if !errors.Is(err, syscall.EAGAIN) {
		s.err = err
	}
}

func (s *Spool) flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.rest) > 0 && s.err == nil {
		b := s.rest
		s.rest = nil
		s.mu.Unlock()
		_, err := s.conn.Write(b)
		s.mu.Lock()
		s.err = err
	}
	s.rest, s.flushing = nil, false
	s.emptied.Broadcast()
}

// Empty reports whether the kernel has taken all that was written.
func (s *Spool) Empty() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.flushing
}

// Wait returns once the spool is empty, or the connection has failed.
func (s *Spool) Wait() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.flushing {
		s.emptied.Wait()
	}
	return s.err
}
