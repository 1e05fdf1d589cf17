package daemon

import (
	"runtime"
	"syscall"
	"time"

	"headroom/internal/core/unit"
)

// strainedShare is how much of its cores a process may use before its answers begin to queue. The share is
// low because the kernel and a virtual network spend as much again on its packets, which is not counted here.
const strainedShare = 0.22

// strainMeter tells, once a second, whether the process is short of processor time.
type strainMeter struct {
	readAt unit.Mono
	used   time.Duration
	last   bool
}

func (m *strainMeter) strained(now unit.Mono, used func() time.Duration) bool {
	if elapsed := now.Sub(m.readAt); elapsed >= time.Second {
		before := m.used
		m.readAt, m.used = now, used()
		m.last = (m.used - before).Seconds() > strainedShare*elapsed.Seconds()*float64(runtime.GOMAXPROCS(0))
	}
	return m.last
}

// processorTime is how much the process has used since it began.
func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
