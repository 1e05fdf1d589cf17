package world

import (
	"time"

	"headroom/internal/core/unit"
)

// Clock is a machine's two clocks.
type Clock struct {
	// Skew is the wall clock's small standing error, and Step is a gross one on top of it.
	Skew, Step time.Duration
	// Drift is how much the monotonic clock gains, in parts a million. Set it only while
	// the machine is down.
	Drift int64
	// Missed is how long the monotonic clock has stood still, in all.
	Missed time.Duration

	world *World
	zero  time.Duration // the true time at which the monotonic clock would have read zero
}

const million = 1_000_000

// Read is what the machine's clocks show now.
func (c *Clock) Read() unit.Instant {
	ran := int64(c.world.now - c.zero)
	return unit.Instant{
		Wall: c.world.Time().Add(c.Skew + c.Step),
		Mono: unit.Mono(ran + ran*c.Drift/million),
	}
}

// when is the first true time at which the monotonic clock has reached m, or a little after.
func (c *Clock) when(m unit.Mono) time.Duration {
	ran := int64(m)
	if c.Drift != 0 {
		ran += 2 - ran*c.Drift/(million+c.Drift)
	}
	return c.zero + time.Duration(ran)
}
