package intake

import (
	"math"
	"strconv"
	"strings"
	"time"
)

const timeoutLetters = "HMSmun"

var timeoutUnits = [len(timeoutLetters)]time.Duration{time.Hour, time.Minute, time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}

// ParseTimeout reads a timeout in gRPC's form. It reports false for one that is missing, malformed or endless.
func ParseTimeout(text string) (time.Duration, bool) {
	if text == "" {
		return 0, false
	}
	last := len(text) - 1
	unit := strings.IndexByte(timeoutLetters, text[last])
	count, err := strconv.ParseUint(text[:last], 10, 63)
	if unit < 0 || err != nil || time.Duration(count) > math.MaxInt64/timeoutUnits[unit] {
		return 0, false
	}
	return time.Duration(count) * timeoutUnits[unit], true
}
