package intake

import (
	"errors"
	"maps"
	"net"
	"slices"
	"syscall"
	"time"
)

// DropAll closes every connection that has been made so far, even one that still waits in the kernel's queue.
func (l *Listener) DropAll() error {
	inner := l.inner.(*net.TCPListener)
	raw, err := inner.SyscallConn()
	if err := errors.Join(err, inner.SetDeadline(start)); err != nil {
		return err
	}
	l.lobby.door.Lock()
	defer l.lobby.door.Unlock()
	defer inner.SetDeadline(time.Time{}) //nolint:errcheck // It fails only once the listener is closed.
	var failure error
	err = raw.Control(func(fd uintptr) { failure = emptyQueue(int(fd)) })
	l.mu.Lock()
	l.droppedAt.Store(int64(sinceStart()))
	l.emptyLobby()
	open := slices.Collect(maps.Keys(l.open))
	l.mu.Unlock()
	for _, c := range open {
		_ = c.Close() // It counts as dropped whatever the result.
	}
	return errors.Join(err, failure)
}

func emptyQueue(listener int) error {
	for {
		switch fd, _, err := syscall.Accept(listener); {
		case err == nil:
			_ = syscall.Close(fd) // Nothing was written.
		case errors.Is(err, syscall.EAGAIN):
			return nil
		case !errors.Is(err, syscall.ECONNABORTED) && !errors.Is(err, syscall.EINTR):
			return err
		}
	}
}

// Dropped reports whether the connection is from before a DropAll. What it had read by then may still be served.
func (c *Conn) Dropped() bool { return c.opened < time.Duration(c.listener.droppedAt.Load()) }
