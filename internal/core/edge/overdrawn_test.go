package edge_test

import (
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func TestALinkCountsOnceAsOverdrawnWhicheverOfItsLimitsAre(t *testing.T) {
	for name, want := range map[string]struct {
		calls, tv   unit.Kbps
		fencedPaths int
	}{
		"only the limit":         {calls: mbps, tv: 300 * mbps},
		"the limit and the link": {calls: 400 * mbps, tv: 300 * mbps, fencedPaths: 2},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{classes: "[{id: call}, {id: tv, up_to: 40%}]"})
			c.must(0, c.reserve("bare", want.calls, func(r *call.Request) { r.Class = "call" }))
			tv := c.must(0, c.reserve("bare", want.tv))
			c.doubt()
			if a := c.ask(0, extending(tv)); a.Reason != call.CatchingUp {
				t.Fatalf("the renewal is answered %+v", a)
			}
			if v := c.node(0).Edge(); v.Overdrawn != 1 || v.FencedPaths != want.fencedPaths {
				t.Errorf("%d links are overdrawn, and %d paths fenced", v.Overdrawn, v.FencedPaths)
			}
		})
	}
}
