package socket

import "time"

const (
	// A yield that takes this long went to a busy program, which must not be fed the core.
	slowYield = time.Millisecond
	yieldRest = 100 * time.Millisecond
)

// Yield offers the core to another thread, and returns for how long not to do so again.
func Yield() (rest time.Duration) {
	start := time.Now()
	if yieldCore(); time.Since(start) > slowYield {
		return yieldRest
	}
	return 0
}
