package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	paceEvery = time.Second

	// Bytes of garbage between two collections.
	leastGarbage = 6 << 20
	usualGarbage = 24 << 20 // with this an edge stays within 64 MiB
	mostGarbage  = 256 << 20

	collectEvery = 4 // periods, as far as the limits allow
)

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
	for tick := time.Tick(paceEvery); ; {
		before := samples[0].Value.Uint64()
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		metrics.Read(samples)
		if next := garbagePercent(samples[0].Value.Uint64()-before, samples[1].Value.Uint64()); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// garbagePercent allows for what a few periods make, up to the usual limit. An edge that makes more than
// that in one is near its top rate, and slow to catch up after a collection, so it gets more.
func garbagePercent(made, live uint64) int {
	const leastLive = 4 << 20 // the runtime scales its smallest heap, of this size, by the percentage too
	made = min(made, mostGarbage)
	limit := min(max(made*made/usualGarbage, usualGarbage), mostGarbage)
	garbage := max(min(collectEvery*made, limit), leastGarbage, live/4)
	return int(100 * garbage / max(live, leastLive))
}
