package uplink

import (
	"iter"
	"sync"
	"sync/atomic"
)

// Server is what all connections to one server share. Its zero value is ready.
type Server struct {
	gathered atomic.Int64 // Its unfinished responses take so many bytes, apart from streams.
	open     sync.Map     // Each *Conn is a key.
}

func (s *Server) conns() iter.Seq[*Conn] {
	return func(yield func(*Conn) bool) {
		s.open.Range(func(c, _ any) bool { return yield(c.(*Conn)) })
	}
}

// Silent reports whether the server has stopped answering on some connection.
func (s *Server) Silent() bool {
	for c := range s.conns() {
		if c.Silent() {
			return true
		}
	}
	return false
}
