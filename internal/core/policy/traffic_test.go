package policy

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestRatesThatAllEdgesMisstateAreScaled(t *testing.T) {
	const edges, perSecond = 100, 2
	for _, c := range []struct {
		claimed float64
		prompt  bool
		want    float64
	}{{perSecond / 4.0, false, 4}, {perSecond, true, 1}, {3 * perSecond, false, 1}, {3 * perSecond, true, 1.0 / 3}} {
		var a Allocator
		a.bias.prompt = c.prompt
		now := unit.Mono(time.Second)
		for n := range 5 * edges * perSecond {
			now = now.Add(time.Second / edges / perSecond)
			sig := Signal{Requests: perThousandSeconds(c.claimed), Timing: Timing{AfterRequest: Gaps{Count: 1}}}
			a.Hear(now, unit.NodeID(n%edges), sig, 0, 0, false)
		}
		if got := a.bias.scale(); differs(got, c.want, 1.35) {
			t.Errorf("%+v: the rates are scaled by %.2f", c, got)
		}
	}
}
