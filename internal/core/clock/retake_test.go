package clock

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

// A half of a pair takes a log at each of its starts, and not only as its process begins.
func TestALogThatIsTakenLaterLeavesNoHoldBelowZero(t *testing.T) {
	const start, most = unit.Time(time.Hour), 10 * time.Second
	now := moment{time: start}
	for name, take := range map[string]func(*Count, Account, moment){"its own": (*Count).goOn, "another's": (*Count).reopen} {
		k := new(Count)
		k.gain(leastLeap/2, now)
		k.Forget(start, most)
		take(k, Account{Reaches: start}, now)
		if k.Forget(start.Add(3*most), most); k.Ahead() < 0 {
			t.Errorf("with %s log, capacity is freed %v early", name, -k.Ahead())
		}
	}
}
