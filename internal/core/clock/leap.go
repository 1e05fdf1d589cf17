package clock

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// Leap is the part of a gap that no stopwatch has measured. Only wall clocks say that it has passed, and they may all be wrong together.
// It ends where the gap does, and delays whatever began before that.
type Leap struct {
	From unit.Time `pb:"1" since:"7"`
	To   unit.Time `pb:"2" since:"7"`
}

func leapTo(end unit.Time, length time.Duration) Leap { return Leap{end.Add(-length), end} }

func (l Leap) length() time.Duration { return l.To.Sub(l.From) }

// Leaps are in order of time. A list is never changed in place, since a log's state shares it.
type Leaps []Leap

// mostLeaps bounds a list. Wall clocks that are all being slewed make a leap every second or two, for hours.
const mostLeaps = 16

// Delay returns when something that was to last from began until end has surely done so. Nothing lasts longer than most.
func (ls Leaps) Delay(began, end unit.Time, most time.Duration) unit.Time {
	for _, l := range ls {
		if began < l.To { // What ended before the leap is shifted too, so that an allowance after its end is also counted by stopwatches.
			end = max(end, l.To.Add(min(end.Sub(l.From), most)))
		}
	}
	return end
}

// End is where the last leap ended, or zero.
func (ls Leaps) End() unit.Time { return ls.last().To }

func (ls Leaps) last() Leap {
	if len(ls) == 0 {
		return Leap{}
	}
	return ls[len(ls)-1]
}

func (ls Leaps) withoutLast() Leaps { return ls[:len(ls)-1] }

// with adds a leap. To make room, the shortest is joined to the one after it, and so also delays what began between the two.
func (ls Leaps) with(next Leap) Leaps {
	ls = slices.Clone(ls)
	if len(ls) >= mostLeaps {
		shortest := 0
		for i, l := range ls.withoutLast() {
			if l.length() < ls[shortest].length() {
				shortest = i
			}
		}
		ls[shortest+1].From = ls[shortest+1].From.Add(-ls[shortest].length())
		ls = slices.Delete(ls, shortest, shortest+1)
	}
	return append(ls, next)
}
