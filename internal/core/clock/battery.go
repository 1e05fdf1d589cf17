package clock

import (
	"math"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// This file uses the machine's battery clock as a stopwatch that runs through a loss of power. That rests on an operator's word that nothing sets it.

// If the plan trusts the battery clock, a host reads it once in each BatteryPeriod, by looking every BatteryPoll until its next second begins.
const (
	BatteryPeriod = time.Second
	BatteryPoll   = 10 * time.Millisecond
)

// battery names it in a log, which may therefore have sightings of it only for as long as the log stays on one machine.
const battery unit.StopwatchID = math.MaxUint64 - 1

// batteryReading says that the battery clock showed something no earlier than when the monotonic clock read asked.
type batteryReading struct {
	shows time.Duration
	asked unit.Mono
}

// ReadBattery takes what the battery clock showed exactly, at some moment since the monotonic clock read asked.
// That clock shows whole seconds, so a host watches for the next one to begin.
func (c *Clock) ReadBattery(shows time.Duration, asked unit.Mono) {
	if c.mono.Sub(asked) > jump { // The host was held up.
		return
	}
	c.battery = batteryReading{shows, asked}
	c.count.read(Reading{battery, unit.Mono(shows)}, c.moment())
	c.sightBattery()
}

func (c *Clock) sightBattery() {
	if c.trusted {
		c.count.sight(Reading{battery, unit.Mono(c.battery.shows)}, c.origin+unit.Time(c.battery.asked))
	}
}

// hadLostItsTime reports whether a battery clock was far from the calendar. One with a dead battery starts from the same
// date at each boot, and so may seem to have counted a little.
func hadLostItsTime(s Sighting) bool {
	const year = 365 * 24 * time.Hour
	return s.At.Sub(unit.Time(s.Reading.Shows)).Abs() > year
}

// Elsewhere returns the sightings that still hold for a log which may have been written on another machine.
func Elsewhere(sightings []Sighting) []Sighting {
	return slices.DeleteFunc(slices.Clone(sightings), func(s Sighting) bool { return s.Reading.Stopwatch == battery })
}
