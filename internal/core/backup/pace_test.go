package backup

import (
	"testing"
	"time"
)

func TestJitterIsNotTakenForAQueue(t *testing.T) {
	const quick, slow = time.Millisecond, time.Millisecond + 2*queueTime
	var p pace
	confirm := func(trip time.Duration) { p.confirm(trip, queueTime, leastWindow, p.window()) }
	for range 100 {
		confirm(quick)
		confirm(slow)
		confirm(slow)
	}
	if p.window() < widestWindow {
		t.Errorf("the window is only %d on a line that is often empty", p.window())
	}
	for range 100 {
		confirm(slow)
	}
	if p.window() != leastWindow {
		t.Errorf("the window is still %d behind a standing queue", p.window())
	}
}
