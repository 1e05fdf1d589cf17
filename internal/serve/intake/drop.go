package intake

import (
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"
)

// DropAll closes every connection that has been made so far, even one that still waits in the kernel's queue.
func (l *Listener) DropAll() error {
	raw, err := l.inner.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	var failure error
	err = raw.Control(func(fd uintptr) { failure = emptyQueue(int(fd)) })
	l.mu.Lock()
	l.droppedAt.Store(int64(sinceStart()))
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
