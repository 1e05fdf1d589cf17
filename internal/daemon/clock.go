package daemon

import (
	"time"

	"headroom/internal/core/unit"
)

// instant pairs a fresh reading of the wall clock with one of a monotonic clock. That is not Go's, which
// stands still while the machine is suspended: a node that woke would think that its horizons were still far off.
func instant(wall time.Time) unit.Instant {
	sinceBoot, err := bootClock()
	if err != nil {
		panic(err) // every supported kernel has this clock
	}
	return unit.Instant{Wall: unit.TimeOf(wall), Mono: unit.Mono(sinceBoot.Nano())}
}
