package rpc

import (
	"math"
	"strconv"
	"strings"
	"time"
)

// A client cancels a call at its deadline, but the reset comes behind a message that was held up on its way.

const timeoutLetters = "HMSmun"

var timeoutUnits = [len(timeoutLetters)]time.Duration{time.Hour, time.Minute, time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}

// deadlineAfter counts a grpc-timeout from now. One that is missing, malformed or endless gives zero.
func deadlineAfter(timeout string) time.Time {
	if timeout == "" {
		return time.Time{}
	}
	last := len(timeout) - 1
	unit := strings.IndexByte(timeoutLetters, timeout[last])
	count, err := strconv.ParseUint(timeout[:last], 10, 63)
	if unit < 0 || err != nil || time.Duration(count) > math.MaxInt64/timeoutUnits[unit] {
		return time.Time{}
	}
	return time.Now().Add(time.Duration(count) * timeoutUnits[unit])
}

func (c *Call) overdue() bool { return !c.deadline.IsZero() && time.Until(c.deadline) <= 0 }
