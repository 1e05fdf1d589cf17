package daemon

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const paceEvery = time.Second

// These bound the bytes of garbage between two collections.
const (
	leastGarbage = 10 << 20 // With this a busy edge stays within 64 MiB.
	mostGarbage  = 128 << 20
)

// An edge that makes more garbage than this in a period takes so long to catch up after a collection that
// one a second would set its p99. It may gather twice its live heap: see journal/stream-garbage.md.
const busyGarbage = 16 << 20

// A collection delays the requests of some 20 ms, so it stays out of the p99 only if several periods pass between two.
// It waits for that with so much garbage at most, or half of the live heap: see journal/hot-edge-storage.md.
const (
	calmPeriods = 6
	calmGarbage = 24 << 20
)

// Reservations and groups hold no pointers, but thousands of links do. A collection then takes tens of
// milliseconds, so it waits for twice as much garbage as it must scan, up to this: see journal/slices.md.
const scanGarbage = 40 << 20

// Thousands of connections make a collection take over 100 ms, most of it for their goroutines, and late in it Go hears nobody
// for 10 ms at a time. So it waits for this many times the bytes of stack that it must scan: see journal/crowds-at-the-door.md.
const garbagePerStack = 6

// paceCollector lets at least a second's garbage gather between collections. Go ties that amount to the live
// heap, which suits an edge at neither end. A small one would collect many times a second when busy, each time
// delaying the requests on its one core. A large one would double a table that costs next to nothing to scan.
// No fixed GOGC serves both: see journal/plumbing.md. If GOGC is set, it is left in charge.
func paceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	var scanned atomic.Uint64
	watchScans(ctx, &scanned)
	var made uint64
	for tick, percent := time.Tick(paceEvery), 100; ; {
		allocated, madeBefore := samples[0].Value.Uint64(), made
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		metrics.Read(samples)
		made = samples[0].Value.Uint64() - allocated
		// A single burst, such as a new leader's handshakes, must not raise the allowance.
		if next := gcPercent(samples[1].Value.Uint64(), scanned.Load(), samples[2].Value.Uint64(), min(made, madeBefore)); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// watchScans notes after each collection how much of the live heap holds pointers. At any other time the runtime's
// figure also counts the garbage since then, which would raise its own allowance.
func watchScans(ctx context.Context, scanned *atomic.Uint64) {
	runtime.AddCleanup(new(*byte), func(ctx context.Context) {
		sample := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}}
		metrics.Read(sample)
		scanned.Store(sample[0].Value.Uint64())
		if ctx.Err() == nil {
			watchScans(ctx, scanned)
		}
	}, ctx)
}

// gcPercent takes the live heap, the part of it that holds pointers, the stacks in use, and the bytes that are allocated in each period.
func gcPercent(live, scanned, stacks, made uint64) int {
	const leastLive = 4 << 20 // The runtime scales its smallest heap, of this size, by the percentage too.
	if made > busyGarbage {
		made = max(made, 2*live)
	}
	made = max(made, min(calmPeriods*made, calmGarbage, live/2))
	return int(100 * max(leastGarbage, min(max(made, garbagePerStack*stacks), mostGarbage), min(2*scanned, scanGarbage), live/8) / max(live, leastLive))
}
