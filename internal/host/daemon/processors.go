package daemon

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"headroom/internal/core/unit"
)

// A request passes through several goroutines, of which only one can work at a time. If Go has a processor to spare, it wakes another
// thread for each, which looks for work and sleeps again. So an edge keeps to one processor while that is plenty. See journal/one-processor.md.

const (
	loadPeriod  = 20 * time.Millisecond
	busyPercent = 70          // An edge that uses so much of a core in one such period gets all of its processors,
	calmAfter   = time.Second // and keeps them until it has not done so for this long.
)

// processors sets how many threads may run Go's code at once.
type processors struct {
	used   func() time.Duration // The process has had so much time on all cores.
	useAll func(all bool)

	lookedAt, busyAt unit.Mono
	usedThen         time.Duration
	one              atomic.Bool

	changing sync.WaitGroup
	turn     sync.Mutex
}

// newProcessors takes GOMAXPROCS, or else Go's default, for the most.
func newProcessors(now unit.Mono) *processors {
	most := runtime.GOMAXPROCS(0)
	return &processors{lookedAt: now, busyAt: now, used: processTime, useAll: func(all bool) {
		switch {
		case !all && runtime.GOMAXPROCS(0) == 1: // To set it all the same would make the way back stop the world.
		case !all:
			runtime.GOMAXPROCS(1)
		case os.Getenv("GOMAXPROCS") == "":
			runtime.SetDefaultGOMAXPROCS() // It follows a container's limit.
		default:
			runtime.GOMAXPROCS(most)
		}
	}}
}

func processTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for another's usage.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// keepAll is for a standby that its leader waits for. It is never busy enough to earn its processors, yet all that its one
// does beside the steps would hold up every answer. See journal/where-a-paired-answer-waits.md.
func (p *processors) keepAll(now unit.Mono) { p.busyAt = now }

// review is called at each step. An edge that is busy with anything else still makes some, for its timers.
func (p *processors) review(now unit.Mono) {
	period := now.Sub(p.lookedAt)
	if period < loadPeriod {
		return
	}
	used := p.used()
	if 100*(used-p.usedThen) >= busyPercent*period {
		p.busyAt = now
	}
	p.lookedAt, p.usedThen = now, used
	if calm := now.Sub(p.busyAt) >= calmAfter; p.one.Swap(calm) != calm {
		p.changing.Go(p.change)
	}
}

// change must be no part of a step, since Go makes it wait until any collection has ended.
func (p *processors) change() {
	p.turn.Lock()
	defer p.turn.Unlock()
	p.useAll(!p.one.Load())
}
