package daemon

import (
	"time"

	"headroom/internal/core/unit"
)

// now reads both clocks, and also returns Go's own reading. The monotonic one is not Go's, which stands
// still while the machine is suspended: a node that woke would then think that its horizons were still far off.
//
// The wall clock comes second. A stop between the two then looks like a leap ahead that is taken back, which
// needs no peer. The other way round it would end in a leap ahead, which does.
func now() (unit.Instant, time.Time) {
	sinceBoot, err := bootClock()
	if err != nil {
		panic(err) // every supported kernel has this clock
	}
	wall := time.Now()
	return unit.Instant{Wall: unit.TimeOf(wall), Mono: unit.Mono(sinceBoot.Nano())}, wall
}
