package daemon

import (
	"context"
	"runtime"
	"time"

	"headroom/internal/core/unit"
)

// Two schedulers, Go's and the kernel's, each leave something waiting for milliseconds when there
// is one core and it is busy. This file prods them.

const (
	yieldEvery = 100 * time.Microsecond

	// A yield that takes this long went to another program, which must not be fed the core.
	slowYield = time.Millisecond
	yieldRest = 100 * time.Millisecond

	pollEvery = 400 * time.Microsecond

	// sweepRate is bytes of heap a second. It is a tenth of what an idle core sweeps.
	sweepRate = 1 << 30
)

// yielder lets a sync in progress have the core for a moment.
//
// A sync sleeps and wakes two or three times, and Linux leaves a woken thread waiting until the running
// one has had its slice. That turns 0.3 ms into 4 to 8, just when the edge is busiest.
type yielder struct {
	unsaved int // frames of the edge's log
	next    unit.Mono
}

func (y *yielder) wrote(now unit.Mono) {
	y.unsaved++
	y.next = max(y.next, now.Add(yieldEvery))
}

func (y *yielder) offer(now unit.Mono) {
	if y.unsaved == 0 || now < y.next || runtime.NumCPU() > 1 {
		return
	}
	start := time.Now()
	yieldCore()
	if y.next = now.Add(yieldEvery); time.Since(start) > slowYield {
		y.next = now.Add(yieldRest)
	}
}

// pollDuringSweeps keeps a one-core edge listening while the collector sweeps.
//
// Go looks at the network when no goroutine is runnable, or else every 10 ms. With one processor the
// sweeper stays runnable until it is done, so requests would lie unread for that long after each
// collection. Ending a stop of the world also looks, and ReadMemStats is a short one.
func (d *driver) pollDuringSweeps(ctx context.Context) {
	sweeping := make(chan struct{}, 1)
	var stats runtime.MemStats
	for {
		// A finalizer, since a cleanup is held back until the sweep is over.
		runtime.SetFinalizer(new(*byte), func(**byte) { signal(sweeping) })
		select {
		case <-sweeping:
		case <-ctx.Done():
			return
		}
		if runtime.GOMAXPROCS(0) > 1 {
			continue
		}
		runtime.ReadMemStats(&stats)
		sweep := time.Duration(float64(stats.HeapAlloc) / sweepRate * float64(time.Second))
		for start := time.Now(); time.Since(start) < sweep; runtime.ReadMemStats(&stats) {
			time.Sleep(pollEvery)
			d.mu.Lock()
			d.yielder.offer(now().Mono)
			d.mu.Unlock()
		}
	}
}
