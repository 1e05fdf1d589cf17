package peer

import (
	"errors"
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// These two bound the memory that strangers can take. Further callers wait in the kernel.
	maxHandshakes     = 256
	maxHandshakeBytes = 32 << 10

	// In a full lobby a caller makes way once it has kept this node waiting for so long, in all. It is owed no
	// round trip before its hello. The times bound how long the kernel's queue takes to drain.
	graceBeforeHello = 200 * time.Millisecond
	graceAfterHello  = time.Second

	lookForRoomEvery = 5 * time.Millisecond
)

var errLongHandshake = errors.New("its handshake is too long")

// lobby holds the callers who have yet to prove that they are peers.
type lobby struct {
	mu       sync.Mutex
	visitors []*visitor // The oldest is first.
}

// visitor is a caller in the lobby, whose lock guards it.
type visitor struct {
	lobby *lobby
	conn  io.Closer

	bytes        int
	grace        time.Duration
	waited       time.Duration // This counts the reads that have ended, and not the time in this node's own queue.
	readingSince time.Time     // Zero between reads.
}

// enter returns nil if the lobby is full of callers who are not at fault.
func (l *lobby) enter(conn io.Closer) *visitor {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.visitors) == maxHandshakes {
		slow := slices.IndexFunc(l.visitors, (*visitor).stalls)
		if slow < 0 {
			return nil
		}
		_ = l.visitors[slow].conn.Close() // Its place is free whatever the result.
		l.visitors = slices.Delete(l.visitors, slow, slow+1)
	}
	v := &visitor{lobby: l, conn: conn, grace: graceBeforeHello}
	l.visitors = append(l.visitors, v)
	return v
}

func (v *visitor) locked(f func()) {
	v.lobby.mu.Lock()
	defer v.lobby.mu.Unlock()
	f()
}

func (v *visitor) leave() {
	v.locked(func() {
		v.lobby.visitors = slices.DeleteFunc(v.lobby.visitors, func(o *visitor) bool { return o == v })
	})
}

func (v *visitor) greeted() { v.locked(func() { v.grace = graceAfterHello }) }

func (v *visitor) stalls() bool {
	return !v.readingSince.IsZero() && v.waited+time.Since(v.readingSince) >= v.grace
}

// read counts the time and the bytes of one read of the handshake.
func (v *visitor) read(from io.Reader, b []byte) (n int, err error) {
	if v.bytes >= maxHandshakeBytes {
		return 0, errLongHandshake
	}
	v.locked(func() { v.readingSince = time.Now() })
	defer v.locked(func() {
		v.bytes, v.waited, v.readingSince = v.bytes+n, v.waited+time.Since(v.readingSince), time.Time{}
	})
	return from.Read(b)
}
