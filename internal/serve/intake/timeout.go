package intake

import (
	"math"
	"strconv"
	"strings"
	"time"

	"headroom/api/reason"
)

const timeoutLetters = "HMSmun"

var timeoutUnits = [len(timeoutLetters)]time.Duration{time.Hour, time.Minute, time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}

// ErrBadTimeout refuses a call whose timeout cannot be read, with the code that gRPC's own servers give.
var ErrBadTimeout = reason.Internal.New(`malformed grpc-timeout: it must be a whole number and one of the units H, M, S, m, u and n, as in "500m"`)

// Deadline adds a timeout in gRPC's form to a time. It is zero for a timeout that is missing or endless.
func Deadline(from time.Time, timeout string) (time.Time, error) {
	if timeout == "" {
		return time.Time{}, nil
	}
	last := len(timeout) - 1
	unit := strings.IndexByte(timeoutLetters, timeout[last])
	count, err := strconv.ParseUint(timeout[:last], 10, 63)
	switch {
	case unit < 0, err != nil:
		return time.Time{}, ErrBadTimeout
	case time.Duration(count) > math.MaxInt64/timeoutUnits[unit]:
		return time.Time{}, nil
	}
	return from.Add(time.Duration(count) * timeoutUnits[unit]), nil
}
