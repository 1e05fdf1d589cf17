package exchange

import "headroom/internal/core/unit"

// Resume continues an exchange that an earlier process of the same boot had begun. It numbers
// its messages from the monotonic clock's nanoseconds, which no earlier number can have reached.
func (e *End) Resume(now unit.Mono) {
	e.sent = uint64(now)
	e.Restart()
}
