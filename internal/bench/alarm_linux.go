package bench

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// alarm wakes one goroutine on time. It is a timerfd, because an idle Go runtime on Linux
// rounds sleeps up to a millisecond, which would be most of the latency being measured.
type alarm struct {
	fd   int
	file *os.File
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return &alarm{fd, os.NewFile(uintptr(fd), "timerfd")}, nil
}

// set replaces the time at which wait returns.
func (a *alarm) set(after time.Duration) {
	// Zero would disarm it. The call fails only for a bad descriptor or time.
	_ = unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(after, 1)))}, nil)
}

func (a *alarm) wait() {
	var expiries [8]byte
	_, _ = a.file.Read(expiries[:]) // the caller reads the clock
}

func (a *alarm) close() { _ = a.file.Close() }
