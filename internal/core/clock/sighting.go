package clock

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// Reading is what a stopwatch showed at some moment that has passed.
type Reading struct {
	Stopwatch unit.StopwatchID `pb:"1" since:"8"`
	Shows     unit.Mono        `pb:"2" since:"8"`
}

// Sighting is a Reading that was taken when this node's time was At or later. Any later reading of
// the same stopwatch shows how far that time has got since, whatever has become of this node meanwhile.
type Sighting struct {
	Reading Reading   `pb:"1" since:"8"`
	At      unit.Time `pb:"2" since:"8"`

	Deducted time.Duration `pb:"3" since:"8"` // A lease must count so much more than an expiry may: time that has been counted already, or a freeze.
}

// mostSightings leaves room for the peers' stopwatches, two steward machines', the battery clock and a stand-in's.
const mostSightings = 8

// tape measures forward from some sightings.
type tape struct {
	sightings []Sighting // The latest is last.

	// Their stopwatches had counted up to this time when this node's showed countedAt. It is zero until one has been read again.
	counted   unit.Time
	countedAt unit.Mono
}

func (t *tape) find(id unit.StopwatchID) int {
	return slices.IndexFunc(t.sightings, func(s Sighting) bool { return s.Reading.Stopwatch == id })
}

// sight measures from a later point, and reports whether the stopwatch is a new one.
func (t *tape) sight(s Sighting) (isNew bool) {
	old := t.find(s.Reading.Stopwatch)
	if old >= 0 || len(t.sightings) == mostSightings {
		t.sightings = slices.Delete(t.sightings, max(old, 0), max(old, 0)+1)
	}
	t.sightings, t.counted = append(t.sightings, s), 0
	return old < 0
}

// read takes a reading that has just arrived. It may be of any age, since an old one only counts less.
// A stopwatch can stand still but cannot run far ahead, so the one that has counted most is believed.
func (t *tape) read(r Reading, now unit.Mono) {
	for _, s := range t.sightings {
		if s.Reading.Stopwatch == r.Stopwatch && r.Shows >= s.Reading.Shows {
			t.counted, t.countedAt = max(t.reached(now), s.At.Add(Least(r.Shows-s.Reading.Shows))), now
		}
	}
}

// deduct has the sightings so far measure that much less.
func (t *tape) deduct(d time.Duration) {
	for i := range t.sightings {
		s := &t.sightings[i]
		s.At, s.Deducted = s.At.Add(-d), s.Deducted+d
	}
	if t.counted != 0 {
		t.counted = t.counted.Add(-d)
	}
}

// reached is the time that stopwatches have counted up to, or zero.
func (t *tape) reached(now unit.Mono) unit.Time {
	if t.counted == 0 {
		return 0
	}
	return t.counted.Add(Least(now - t.countedAt))
}

// uncounted is how much of the time up to now they have not counted.
func (t *tape) uncounted(now moment) time.Duration { return max(0, now.time.Sub(t.reached(now.mono))) }
