package rx

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"headroom/internal/serve/diameter"
)

const (
	// A peer that leaves this much unread, or reads nothing for so long, loses its connection.
	maxUnsentBytes = 4 << 20
	writePatience  = 10 * time.Second
)

// patientSocket gives each write its own deadline. TLS also writes by itself, as when it answers a key update.
type patientSocket struct{ net.Conn }

func (s patientSocket) Write(b []byte) (int, error) {
	_ = s.SetWriteDeadline(time.Now().Add(writePatience)) // If this fails, so does the write.
	return s.Conn.Write(b)
}

// outbox writes to a socket without ever holding up its callers. What gathers during one write goes out in the next.
type outbox struct {
	socket net.Conn
	stream io.Writer // This may be TLS over the socket. To close it could block.

	mu      sync.Mutex
	unsent  []byte
	writing bool
	shut    bool
	writer  sync.WaitGroup
}

func (o *outbox) send(m diameter.Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.unsent)+len(m.Body) > maxUnsentBytes {
		o.giveUp()
	}
	if o.shut {
		return
	}
	o.unsent = m.AppendTo(o.unsent)
	if !o.writing {
		o.writing = true
		o.writer.Go(o.write)
	}
}

func (o *outbox) write() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.unsent) > 0 {
		batch := o.unsent
		o.unsent = nil
		o.mu.Unlock()
		_, err := o.stream.Write(batch)
		o.mu.Lock()
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			o.giveUp()
		case err != nil: // The peer has gone. The reader finds that out after the terminations that are still in the socket.
			o.shut, o.unsent = true, nil
		}
	}
	o.writing = false
}

func (o *outbox) giveUp() {
	o.shut, o.unsent = true, nil
	_ = o.socket.Close() // The reader reports it.
}

// isCrowded tells requests, which can be sent later, to leave the room to answers.
func (o *outbox) isCrowded() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.unsent) > maxUnsentBytes/2
}

// flush takes no more, and returns once the rest is written or given up.
func (o *outbox) flush() {
	o.mu.Lock()
	o.shut = true
	o.mu.Unlock()
	o.writer.Wait()
}
