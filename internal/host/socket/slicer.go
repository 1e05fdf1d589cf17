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

// Slicer lets a crowd of goroutines go on a few at a time, each few after everything else has had the core.
//
// Go looks at the network only when no goroutine can run, or else every 10 ms, so runtime.Gosched
// would let the crowd keep every other connection unheard. Waiting on a pipe that is already
// readable ends at the very look that also finds their data.
type Slicer struct {
	queue  chan struct{} // The queue is a lock that is granted in order.
	each   int           // So many goroutines go on after one look.
	behind *Foreground   // It may be nil.

	in, out       *os.File
	reader        syscall.RawConn
	writer        syscall.RawConn
	step, putting func(fd uintptr) bool

	passed              int // So many have gone on since the last look.
	lookedAt, restUntil time.Time
	written             bool
	token               [1]byte
}

// NewSlicer lets so many goroutines go on after each look at the network. Their bursts make way for foreground work, unless f is nil.
func NewSlicer(f *Foreground, each int) (*Slicer, error) {
	in, out, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	s := &Slicer{queue: make(chan struct{}, 1), each: each, behind: f, in: in, out: out}
	s.step, s.putting = s.takeToken, s.putToken
	var errs [2]error
	s.reader, errs[0] = in.SyscallConn()
	s.writer, errs[1] = out.SyscallConn()
	if err := errors.Join(errs[:]...); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Wait returns when the caller may go on. After Close, that is at once.
func (s *Slicer) Wait() {
	s.queue <- struct{}{}
	if s.passed++; s.passed >= s.each {
		s.passed, s.written = 0, false
		s.yieldInBurst()
		_ = s.reader.Read(s.step)
	}
	<-s.queue
}

// yieldInBurst gives other threads and programs the core too. On one core, Linux would leave a
// finished sync or a client waiting until this thread had had its slice of several milliseconds.
func (s *Slicer) yieldInBurst() {
	if runtime.NumCPU() > 1 {
		return
	}
	if time.Since(s.lookedAt) < burstGap {
		if s.behind != nil {
			s.behind.makeWay()
		}
		if now := time.Now(); now.After(s.restUntil) {
			s.restUntil = now.Add(Yield())
		}
	}
	s.lookedAt = time.Now()
}

// takeToken reports false to wait for the poller. The write must come here, as Read forgets earlier events.
func (s *Slicer) takeToken(fd uintptr) bool {
	if s.written {
		_, _ = Read(fd, s.token[:]) // A token that is left behind goes with a later slice.
		return true
	}
	return s.writer.Write(s.putting) != nil || !s.written
}

func (s *Slicer) putToken(fd uintptr) bool {
	n, _ := Write(fd, s.token[:])
	s.written = n > 0
	return true
}

// Close frees the pipe.
func (s *Slicer) Close() error { return errors.Join(s.in.Close(), s.out.Close()) }
