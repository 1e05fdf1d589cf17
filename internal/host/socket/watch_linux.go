package socket

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Watcher reads many connections on one goroutine. A goroutine for each would cost 10 KiB of stack,
// and half of a collection's time on a node with a thousand.
type Watcher struct {
	set    *os.File // The set is an epoll instance, which Go's own poller watches.
	poller syscall.RawConn
	slicer *Slicer

	mu      sync.Mutex
	watched map[int32]func()
	lastKey int32

	events [16]unix.EpollEvent
	ready  int
}

// NewWatcher starts a watcher, which reads so many connections after each look at the network.
func NewWatcher(behind *Foreground, each int) (*Watcher, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = unix.SetNonblock(fd, true)
	w := &Watcher{set: os.NewFile(uintptr(fd), "epoll"), watched: map[int32]func(){}}
	if err == nil {
		w.poller, err = w.set.SyscallConn()
	}
	if err == nil {
		w.slicer, err = NewSlicer(behind, each)
	}
	if err != nil {
		return nil, errors.Join(err, w.set.Close())
	}
	go w.run()
	return w, nil
}

// Watch calls read, now and whenever there is more, until c is closed. read must go on until
// it gets an error, and then close or unwatch c unless that is ErrDrained. Only it may read c from now on.
func (w *Watcher) Watch(c *Conn, read func()) error {
	visit := func() {
		c.allowance = visitBytes
		read()
	}
	c.watched = true
	visit()

	w.mu.Lock()
	defer w.mu.Unlock()
	for w.lastKey++; w.watched[w.lastKey] != nil; {
		w.lastKey++
	}
	key := w.lastKey
	c.leave.Store(new(func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.watched, key)
		_ = w.control(unix.EPOLL_CTL_DEL, c, key) // The call fails only if there is nothing to undo.
	}))
	if c.unwatched.Load() {
		return nil
	}
	w.watched[key] = visit
	return w.control(unix.EPOLL_CTL_ADD, c, key)
}

func (w *Watcher) control(op int, c *Conn, key int32) error {
	var errs [3]error
	errs[0] = w.poller.Control(func(set uintptr) {
		errs[1] = c.Control(func(fd uintptr) {
			errs[2] = unix.EpollCtl(int(set), op, int(fd), &unix.EpollEvent{Events: unix.EPOLLIN, Fd: key})
		})
	})
	return errors.Join(errs[:]...)
}

func (w *Watcher) run() {
	for look := w.look; w.poller.Read(look) == nil; {
		for _, e := range w.events[:w.ready] {
			w.mu.Lock()
			visit := w.watched[e.Fd]
			w.mu.Unlock()
			if visit != nil {
				visit()
			}
			w.slicer.Wait()
		}
	}
}

// look reports false to wait for Go's poller.
func (w *Watcher) look(set uintptr) bool {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, set, uintptr(unsafe.Pointer(&w.events)), uintptr(len(w.events)), 0, 0, 0)
	if w.ready = int(n); errno != 0 {
		w.ready = 0
	}
	return n != 0
}

// Close stops the watching, and leaves the connections open.
func (w *Watcher) Close() error { return errors.Join(w.set.Close(), w.slicer.Close()) }
