package clock

import (
	"time"

	"headroom/internal/core/unit"
)

// A ttl must have passed before its room is freed, so gap.go asks how much time has passed at least. A lease or a horizon
// must not have passed when it is spent, so this file asks how much has passed at most since the end of the log that a start took.

// downtime is what stopwatches have shown of that.
type downtime struct {
	from      unit.Time // The log was last written then.
	sightings []Sighting
	furthest  span // This is the measure that puts the time latest.
	byBattery span
}

// span is one stopwatch's measure. The zero span is none.
type span struct {
	origin origin        // The log's time would have this origin, if it had run on by that stopwatch.
	length time.Duration // That has run for so long since it was sighted.
}

func (d *downtime) read(r Reading, now unit.Mono) {
	for _, s := range d.sightings {
		if s.Reading.Stopwatch != r.Stopwatch || r.Shows < s.Reading.Shows || r.Stopwatch == battery && hadLostItsTime(s) {
			continue
		}
		length := r.Shows.Sub(s.Reading.Shows)
		measure := span{s.At.Add(s.Deducted+length) - unit.Time(now), length}
		if measure.origin > d.furthest.origin {
			d.furthest = measure
		}
		if r.Stopwatch == battery {
			d.byBattery = measure
		}
	}
}

// Behind bounds how far Now may lag behind the time of the log that was taken, had that run on. There is no bound
// until the time is trusted, and a stopwatch that ran through the downtime has been read.
func (c *Clock) Behind() (_ time.Duration, measured bool) {
	s := c.count.downtime.furthest
	if !c.trusted || s == (span{}) {
		return 0, false
	}
	// Peers or a battery clock that have stood still look just like a wall clock that is fast.
	latest := max(s.origin.Add(maxDrift.of(s.length)), c.wall)
	return max(0, latest.Sub(c.origin)) + MaxLead, true
}

// DownLongerThan reports whether the battery clock shows that more than some time has passed since the log was last written.
func (c *Clock) DownLongerThan(limit time.Duration) bool {
	d := &c.count.downtime
	return d.byBattery != span{} && (d.byBattery.origin+unit.Time(c.mono)).Sub(d.from) > limit
}

// Reckon gives the time to a node that no peer has answered since its boot: the log's, and what the battery clock has counted
// since. The clock then goes on like one that was cut off all along. It does so only for a downtime within some limit,
// and takes its last agreement to be that old.
func (c *Clock) Reckon(limit time.Duration) {
	s := c.count.downtime.byBattery
	if c.adopted || c.Disputed() || s == (span{}) || c.DownLongerThan(limit) || !c.plausible(s.origin) {
		return
	}
	c.origin, c.adopted, c.borrowed = s.origin, true, true
	if c.wall.Sub(s.origin).Abs() <= Accuracy {
		c.adoptWall()
	}
	c.trusted, c.lowest, c.agreed = true, c.wall, agreement{c.mono.Add(-max(limit, s.length)), s.origin}
	c.tick()
	c.sightBattery()
}
