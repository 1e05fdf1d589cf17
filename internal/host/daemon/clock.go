package daemon

import (
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/host/stopwatch"
)

const (
	// A process that is kept waiting between its two readings makes the wall clock seem that much ahead. If a
	// peer's reply then agreed with it, the node would take that for the time. So such a pair is read again.
	closeEnough = 200 * time.Microsecond
	mostTries   = 4
)

var started = time.Now()

// now reads both clocks, and also returns Go's own reading.
func now() (unit.Instant, time.Time) {
	return readTogether(readBoth, func() time.Duration { return time.Since(started) })
}

// readBoth takes the wall clock second. A stop between the two that goes unseen then looks like a leap ahead
// that is taken back, which needs no peer. The other way round it would end in a leap ahead, which does.
func readBoth() (unit.Instant, time.Time) {
	sinceBoot := unit.Mono(stopwatch.SinceBoot())
	wall := time.Now()
	return unit.Instant{Wall: unit.TimeOf(wall), Mono: sinceBoot}, wall
}

func readTogether(read func() (unit.Instant, time.Time), elapsed func() time.Duration) (unit.Instant, time.Time) {
	for try := 1; ; try++ {
		before := elapsed()
		both, wall := read()
		if elapsed()-before <= closeEnough || try == mostTries {
			return both, wall
		}
	}
}
