package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"
)

const (
	paceEvery = time.Second

	// Bytes of garbage between two collections.
	leastGarbage = 6 << 20
	usualGarbage = 16 << 20 // with this an edge stays within 64 MiB
	mostGarbage  = 160 << 20

	collectEvery = 4       // periods, as far as usualGarbage allows
	busy         = 8 << 20 // bytes made in a period
)

// garbageMade is how many bytes were allocated in each of the last few periods, the latest first.
type garbageMade [3]uint64

// paceCollector ties the garbage that may gather to how fast it is made. Go ties it to the live heap,
// which suits an edge at neither end: a small one would collect many times a second when busy, each
// time delaying the requests on its one core, and a large one would double a table that costs next to
// nothing to scan. GOGC, if set, is left in charge.
func paceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	percent := 100
	var made garbageMade
	for tick := time.Tick(paceEvery); ; {
		before := samples[0].Value.Uint64()
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		metrics.Read(samples)
		made = garbageMade{samples[0].Value.Uint64() - before, made[0], made[1]}
		if next := made.percent(samples[1].Value.Uint64()); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// percent allows for what a few periods make. An edge that has been past busy for a while, and not just
// in a burst, gets far more: the less spare time a core has, the longer it takes to catch up after a collection.
func (m garbageMade) percent(live uint64) int {
	const leastLive = 4 << 20 // the runtime scales its smallest heap, of this size, by the percentage too
	usual := min(collectEvery*m[0], usualGarbage)
	steady := min(slices.Min(m[:]), mostGarbage)
	more := min(steady*steady/busy*steady/busy*usualGarbage/busy, mostGarbage)
	return int(100 * max(leastGarbage, usual, more, live/8) / max(live, leastLive))
}
