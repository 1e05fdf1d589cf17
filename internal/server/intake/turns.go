package intake

import (
	"errors"
	"os"
	"syscall"
)

// turns lets busy connections go on one at a time, each after everything else has had the core.
//
// Go looks at the network only when no goroutine can run, or else every 10 ms, so runtime.Gosched
// would let a connection that always has data keep the others unheard. Waiting on a pipe that is
// already readable ends at the very look that also finds their requests.
type turns struct {
	queue   chan struct{} // a lock that is granted in order
	in, out *os.File
	poller  syscall.RawConn

	written bool
	token   [1]byte
}

func newTurns() (*turns, error) {
	in, out, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	t := &turns{queue: make(chan struct{}, 1), in: in, out: out}
	if t.poller, err = in.SyscallConn(); err != nil {
		return nil, errors.Join(err, t.close())
	}
	return t, nil
}

func (t *turns) wait() {
	t.queue <- struct{}{}
	t.written = false
	_ = t.poller.Read(t.step) // it fails once the pipe is closed, and then nobody waits
	<-t.queue
}

// step reports false to wait for the poller. The write must come here, as Read forgets earlier events.
func (t *turns) step(fd uintptr) bool {
	if t.written {
		_, _ = syscall.Read(int(fd), t.token[:]) // a token left behind goes with a later turn
		return true
	}
	t.written = true
	_, err := t.out.Write(t.token[:])
	return err != nil
}

func (t *turns) close() error { return errors.Join(t.in.Close(), t.out.Close()) }
