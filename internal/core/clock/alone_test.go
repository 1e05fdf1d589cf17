package clock

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestAClusterOfOneThatGainsAPeerStillKnowsHowFarItMayLead(t *testing.T) {
	b := newBench(0)
	b.SetPeers(nil)
	b.run(time.Hour, false)
	memo := b.Memo()
	earlier := memo // as a release wrote it that noted no agreement while it was alone
	earlier.AgreedAt, earlier.AgreedOrigin = 0, 0
	for name, c := range map[string]struct {
		*Clock
		most time.Duration
	}{
		"running":  {b.Clock, MaxLead + time.Millisecond},
		"resumed":  {Resume(b.reading, 0, memo, b.rand), MaxLead + time.Millisecond},
		"upgraded": {Resume(b.reading, 0, earlier, b.rand), MaxLead + maxDrift.of(time.Hour)},
	} {
		if c.SetPeers([]unit.NodeID{1}); !c.Trusted() || c.Lead() > c.most {
			t.Errorf("%s: trusted = %v, lead = %v", name, c.Trusted(), c.Lead())
		}
	}
}
