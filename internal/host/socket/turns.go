package socket

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"time"
)

// burstGap is the most between two looks of one burst.
const burstGap = 2 * time.Millisecond

// Turns lets a crowd of goroutines go on a few at a time, each few after everything else has had the core.
//
// Go looks at the network only when no goroutine can run, or else every 10 ms, so runtime.Gosched
// would let the crowd keep every other connection unheard. Waiting on a pipe that is already
// readable ends at the very look that also finds their data.
type Turns struct {
	queue  chan struct{} // a lock that is granted in order
	each   int           // how many go on after one look
	behind *Foreground   // It may be nil.

	in, out       *os.File
	reader        syscall.RawConn
	writer        syscall.RawConn
	step, putting func(fd uintptr) bool

	passed              int // since the last look
	lookedAt, restUntil time.Time
	written             bool
	token               [1]byte
}

// NewTurns lets so many goroutines go on after each look at the network.
func NewTurns(each int) (*Turns, error) { return NewTurnsBehind(nil, each) }

// NewTurnsBehind is NewTurns for a crowd whose bursts make way for foreground work.
func NewTurnsBehind(f *Foreground, each int) (*Turns, error) {
	in, out, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	t := &Turns{queue: make(chan struct{}, 1), each: each, behind: f, in: in, out: out}
	t.step, t.putting = t.takeToken, t.putToken
	var errs [2]error
	t.reader, errs[0] = in.SyscallConn()
	t.writer, errs[1] = out.SyscallConn()
	if err := errors.Join(errs[:]...); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

// Wait returns when it is the caller's turn. After Close, that is at once.
func (t *Turns) Wait() {
	t.queue <- struct{}{}
	if t.passed++; t.passed >= t.each {
		t.passed, t.written = 0, false
		t.yieldInBurst()
		_ = t.reader.Read(t.step)
	}
	<-t.queue
}

// yieldInBurst gives other threads and programs their turn too. On one core, Linux would leave a
// finished sync or a client waiting until this thread had had its slice of several milliseconds.
func (t *Turns) yieldInBurst() {
	if runtime.NumCPU() > 1 {
		return
	}
	if time.Since(t.lookedAt) < burstGap {
		if t.behind != nil {
			t.behind.makeWay()
		}
		if now := time.Now(); now.After(t.restUntil) {
			t.restUntil = now.Add(Yield())
		}
	}
	t.lookedAt = time.Now()
}

// takeToken reports false to wait for the poller. The write must come here, as Read forgets earlier events.
func (t *Turns) takeToken(fd uintptr) bool {
	if t.written {
		_, _ = Read(fd, t.token[:]) // a token left behind goes with a later turn
		return true
	}
	return t.writer.Write(t.putting) != nil || !t.written
}

func (t *Turns) putToken(fd uintptr) bool {
	n, _ := Write(fd, t.token[:])
	t.written = n > 0
	return true
}

// Close frees the pipe.
func (t *Turns) Close() error { return errors.Join(t.in.Close(), t.out.Close()) }
