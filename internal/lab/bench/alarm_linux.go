package bench

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"headroom/internal/host/socket"
)

// alarm wakes one goroutine on time. It is a timerfd, because an idle Go runtime on Linux
// rounds sleeps up to a millisecond, which would be most of the latency being measured.
type alarm struct {
	fd   int
	file *os.File
	raw  syscall.RawConn
	read func(fd uintptr) (rang bool)
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	expiries := make([]byte, 8)
	a := &alarm{fd: fd, file: os.NewFile(uintptr(fd), "timerfd"), read: func(fd uintptr) bool {
		_, err := socket.Read(fd, expiries)
		return !errors.Is(err, unix.EAGAIN)
	}}
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// set replaces the time at which wait returns.
func (a *alarm) set(after time.Duration) {
	// Zero would disarm it. The call fails only for a bad descriptor or time.
	_ = unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(after, 1)))}, nil)
}

func (a *alarm) wait() {
	_ = a.raw.Read(a.read) // the caller reads the clock
}

func (a *alarm) close() { _ = a.file.Close() }
