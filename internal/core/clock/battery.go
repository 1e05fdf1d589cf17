package clock

import (
	"math"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// This file uses the machine's battery clock as a stopwatch that runs through a loss of power. That rests on an operator's word that nothing sets it.

// BatteryPeriod is how often a host reads the battery clock, if the plan trusts it.
const BatteryPeriod = time.Second

// battery names it in a log, which may therefore have sightings of it only for as long as the log stays on one machine.
const battery unit.StopwatchID = math.MaxUint64 - 1

// batteryGrain is how much a reading may be short, since the clock shows whole seconds.
const batteryGrain = time.Second

// ReadBattery takes what the battery clock showed at some moment since the monotonic clock read asked.
func (c *Clock) ReadBattery(shows time.Duration, asked unit.Mono) {
	c.count.read(Reading{battery, unit.Mono(shows)}, c.moment())
	if c.trusted {
		c.count.sight(Reading{battery, unit.Mono(shows + batteryGrain)}, c.origin+unit.Time(asked))
	}
}

// Elsewhere returns the sightings that still hold for a log which may have been written on another machine.
func Elsewhere(sightings []Sighting) []Sighting {
	return slices.DeleteFunc(slices.Clone(sightings), func(s Sighting) bool { return s.Reading.Stopwatch == battery })
}
