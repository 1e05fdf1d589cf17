package stopwatch

import (
	"testing"
	"time"
)

func TestTheLeadFollowsSlewsAndNotStops(t *testing.T) {
	var l lead
	var now time.Duration
	for _, step := range []struct{ lead, stop time.Duration }{{time.Hour, 0}, {time.Hour, time.Second}, {-time.Minute, 0}, {-time.Minute, time.Second}} {
		got := l.measure(func() time.Duration { now += step.stop; return now + step.lead }, func() time.Duration { now += step.stop; return now })
		if got != step.lead {
			t.Errorf("%+v: got %v", step, got)
		}
	}
}
