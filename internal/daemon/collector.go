package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	collectEvery = time.Second
	maxGarbage   = 256 << 20
	busy         = 12 << 20 // bytes allocated in a period
	usualPercent = 100
)

// paceCollector trades memory for fewer garbage collections, but only under load. An edge's heap
// is so small that a busy one would collect every few dozen milliseconds, and on one core each
// collection delays the requests that meet it. GOGC, if set, is left in charge.
func paceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	percent := usualPercent
	for tick := time.Tick(collectEvery); ; {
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

// garbagePercent allows as much garbage as was made in the last period, and past busy as many times
// more as it is past it: the less spare time a core has, the longer it takes to catch up afterwards.
func garbagePercent(made, live uint64) int {
	const leastLive = 4 << 20 // the runtime scales its smallest heap, of this size, by the percentage too
	made = min(made, maxGarbage)
	garbage := min(made*max(made, busy)/busy, maxGarbage)
	return max(usualPercent, int(100*garbage/max(live, leastLive)))
}
