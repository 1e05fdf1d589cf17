package daemon

import (
	"time"

	"headroom/internal/core/unit"
)

// now reads both clocks, and also returns Go's own reading. Go's monotonic clock will not do for the
// node: time daemons slew it, and it stands still while the machine is suspended.
//
// The wall clock comes second. A stop between the two then looks like a leap ahead that is taken back, which
// needs no peer. The other way round it would end in a leap ahead, which does.
func now() (unit.Instant, time.Time) {
	sinceBoot := stopwatch()
	wall := time.Now()
	return unit.Instant{Wall: unit.TimeOf(wall), Mono: sinceBoot}, wall
}
