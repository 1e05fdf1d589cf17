package daemon

import (
	"time"

	"headroom/internal/core/unit"
)

// now reads both clocks. The monotonic one is not Go's, which stands still while the machine is
// suspended: a node that woke would then think that its horizons were still far off.
func now() unit.Instant {
	sinceBoot, err := bootClock()
	if err != nil {
		panic(err) // every supported kernel has this clock
	}
	return unit.Instant{Wall: unit.TimeOf(time.Now()), Mono: unit.Mono(sinceBoot.Nano())}
}
