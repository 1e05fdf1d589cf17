package policy

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestRatesThatAllEdgesUnderstateAreScaledUp(t *testing.T) {
	const edges, perSecond = 100, 2
	for claimed, want := range map[float64]float64{perSecond / 4.0: 4, perSecond: 1, 3 * perSecond: 1} {
		var a Allocator
		now := unit.Mono(time.Second)
		for n := range 5 * edges * perSecond {
			now = now.Add(time.Second / edges / perSecond)
			sig := Signal{Requests: perThousandSeconds(claimed), Timing: Timing{AfterRequest: Gaps{Count: 1}}}
			a.Hear(now, unit.NodeID(n%edges), sig, 0, 0, false)
		}
		if got := a.shortfall.scale(); differs(got, want, 1.35) {
			t.Errorf("claims of %v requests a second are scaled by %.2f, and not %v", claimed, got, want)
		}
	}
}
