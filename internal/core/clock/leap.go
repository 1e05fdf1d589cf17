package clock

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// Leap is time that only wall clocks have shown to pass. They may all be wrong together.
type Leap struct {
	From unit.Time `pb:"1" since:"7"`
	To   unit.Time `pb:"2" since:"7"`
}

// Leaps are in order of time.
type Leaps []Leap

// Delay returns when something that was to last from began until end has surely done so. Nothing lasts longer than most.
func (ls Leaps) Delay(began, end unit.Time, most time.Duration) unit.Time {
	for _, l := range ls {
		if began <= l.From && end > l.From {
			end = max(end, l.To.Add(min(end.Sub(l.From), most)))
		}
	}
	return end
}

// End is where the last leap ended, or zero.
func (ls Leaps) End() unit.Time {
	if len(ls) == 0 {
		return 0
	}
	return ls[len(ls)-1].To
}

// Leaps returns those that the time has made.
func (c *Clock) Leaps() Leaps { return c.leaps }

// RecallLeaps takes those of earlier processes.
func (c *Clock) RecallLeaps(earlier Leaps) {
	c.leaps = slices.Concat(earlier, slices.DeleteFunc(slices.Clone(c.leaps), func(l Leap) bool { return l.To <= earlier.End() }))
}

// ForgetLeaps drops those since which a period has surely passed.
func (c *Clock) ForgetLeaps(period time.Duration) {
	for len(c.leaps) > 0 && c.leaps[1:].Delay(0, c.leaps[0].To.Add(period), period) < c.Earliest() {
		c.leaps = c.leaps[1:]
	}
}

// adoptWall sets the time by the wall clock.
func (c *Clock) adoptWall(witnessed bool) {
	if !witnessed {
		c.noteLeap(c.now, c.wall)
	}
	c.origin, c.adopted, c.borrowed = c.wall, true, false
}

// noteLeap records a Leap if an origin is far ahead of a time.
func (c *Clock) noteLeap(from unit.Time, o origin) {
	if to := o + unit.Time(c.mono); to.Sub(from) > maxSlip {
		c.leaps = append(slices.Clip(c.leaps), Leap{from, to})
	}
}

// witnessed reports whether a sure peer confirms the wall clock, and did not itself leap there.
func (c *Clock) witnessed() bool {
	return slices.ContainsFunc(c.samples, func(s sample) bool { return c.vouchedFor(s) && s.leaptTo <= c.now })
}

func (c *Clock) vouchedFor(s sample) bool { return c.fresh(s) && s.trusted && s.confirms(c.wall) }
