package daemon

import (
	"runtime"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/host/socket"
)

const yieldEvery = 100 * time.Microsecond

// yielder lets a sync in progress have the core for a moment.
//
// A sync sleeps and wakes two or three times, and Linux leaves a woken thread waiting until the running
// one has had its slice. That turns 0.3 ms into 4 to 8, just when the edge is busiest.
type yielder struct {
	unsaved int // So many frames of the edge's log are not yet synced.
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
	y.next = now.Add(max(yieldEvery, socket.Yield()))
}
