package world

import (
	"time"

	"headroom/internal/core/unit"
)

// Clock is a machine's two clocks. The monotonic one restarts at each boot. It is Linux's raw clock, which no
// time daemon slews. Timers run on CLOCK_MONOTONIC, so they are slewed together with the wall clock.
type Clock struct {
	// Skew is the wall clock's small standing error, and Step is a gross one on top of it.
	Skew, Step time.Duration
	// Drift is how much the monotonic clock gains, in parts a million. Set it only while
	// the power is off.
	Drift int64
	// Missed is how long the monotonic clock has stood still, in all.
	Missed time.Duration

	world *World
	id    unit.StopwatchID
	zero  time.Duration // the true time at which the monotonic clock would have read zero

	batteryAtFirst time.Duration // what the battery clock showed when the world began
	batteryReadAt  time.Duration // the true time at which the process is next given that clock's reading

	slew      int64 // how much the wall clock gains, in parts a million
	slewSince time.Duration
}

const million = 1_000_000

// startAt makes the monotonic clock a new one, which read zero at a true time.
func (c *Clock) startAt(zero time.Duration) {
	c.world.stopwatches++
	c.zero, c.id = zero, c.world.stopwatches
}

// Off is the wall clock's gross error: its steps, and what it has been slewed by.
func (c *Clock) Off() time.Duration {
	return c.Step + (c.world.now-c.slewSince)/million*time.Duration(c.slew)
}

// Slew makes the wall clock gain so many parts a million from now on. What it had gained becomes part of Step.
func (c *Clock) Slew(ppm int64) { c.Step, c.slew, c.slewSince = c.Off(), ppm, c.world.now }

// Read is what the machine's clocks show now.
func (c *Clock) Read() unit.Instant {
	ran := int64(c.world.now - c.zero)
	return unit.Instant{
		Wall: c.world.Time().Add(c.Skew + c.Off()),
		Mono: unit.Mono(ran + ran*c.Drift/million),
	}
}

// battery is what the battery clock shows. It runs through a loss of power and a freeze, drifts as the monotonic clock does, and nothing sets it.
func (c *Clock) battery() time.Duration {
	return c.batteryAtFirst + c.world.now + c.world.now/million*time.Duration(c.Drift)
}

// when is the true time at which a timer rings that is set now for a monotonic reading.
// Unless the clock is being slewed, that is when the reading has been reached, or a little after.
func (c *Clock) when(m unit.Mono) time.Duration {
	ran := int64(m)
	if c.Drift != 0 {
		ran += 2 - ran*c.Drift/(million+c.Drift)
	}
	at := c.zero + time.Duration(ran)
	return at - (at-c.world.now)/time.Duration(million+c.slew)*time.Duration(c.slew)
}
