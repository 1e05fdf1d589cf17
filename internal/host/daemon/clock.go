package daemon

import (
	"time"

	"headroom/internal/core/unit"
)

const (
	// A process that is kept waiting between its two readings makes the wall clock seem that much ahead. If a
	// peer's reply then agreed with it, the node would take that for the time. So such a pair is read again.
	closeEnough = 200 * time.Microsecond
	mostTries   = 4
)

var started = time.Now()

// clocks gives the steps their times. The stopwatch takes two system calls and Go's clocks none, so a step that
// follows a reading within closeEnough is timed from it. A time daemon's slew cannot add up to anything by then.
type clocks struct {
	last   unit.Instant // This is the last reading,
	lastAt time.Time    // and this was Go's time then.
	given  unit.Mono    // No step has had a later time.
}

// at takes Go's time, and returns it too unless it has read the clocks since.
func (c *clocks) at(t time.Time, read func() (unit.Instant, time.Time)) (unit.Instant, time.Time) {
	ran, wall := t.Sub(c.lastAt), unit.TimeOf(t)
	both := unit.Instant{Wall: wall, Mono: c.last.Mono.Add(ran)}
	if ran > closeEnough || wall.Sub(c.last.Wall).Abs() > closeEnough { // Of Go's two, only the wall clock shows a suspension.
		both, t = read()
		c.last, c.lastAt = both, t
	}
	c.given = max(c.given, both.Mono)
	both.Mono = c.given
	return both, t
}

// now reads both clocks, and also returns Go's own reading. Go's monotonic clock will not do for the
// node: time daemons slew it, and it stands still while the machine is suspended.
func now() (unit.Instant, time.Time) {
	return readTogether(readBoth, func() time.Duration { return time.Since(started) })
}

// readBoth takes the wall clock second. A stop between the two that goes unseen then looks like a leap ahead
// that is taken back, which needs no peer. The other way round it would end in a leap ahead, which does.
func readBoth() (unit.Instant, time.Time) {
	sinceBoot := stopwatch()
	wall := time.Now()
	return unit.Instant{Wall: unit.TimeOf(wall), Mono: sinceBoot}, wall
}

func readTogether(read func() (unit.Instant, time.Time), elapsed func() time.Duration) (unit.Instant, time.Time) {
	for try := 1; ; try++ {
		before := elapsed()
		both, wall := read()
		if elapsed()-before <= closeEnough || try == mostTries {
			return both, wall
		}
	}
}
