//go:build linux || darwin

package client

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var longestMeasured struct {
	sync.Mutex
	time.Duration
}

// timeSuspended is how long this machine has been suspended in all. A stop between the two readings makes a
// measurement too low, so the highest is kept.
func timeSuspended() time.Duration {
	always := readClock(clockAlways)
	measured := always - readClock(clockAwake)
	longestMeasured.Lock()
	defer longestMeasured.Unlock()
	longestMeasured.Duration = max(longestMeasured.Duration, measured)
	return longestMeasured.Duration
}

func readClock(clock int32) time.Duration {
	var ts unix.Timespec
	if err := unix.ClockGettime(clock, &ts); err != nil {
		panic(err) // Every kernel that Go supports has these clocks.
	}
	return time.Duration(ts.Nano())
}
