package edge_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// A read that confirms one restored reservation must not change what the next read says of another.
func TestListingsAfterABreakAgree(t *testing.T) {
	for seed := range uint64(40) {
		c := startCluster(t, network{classes: "[{id: emergency}, {id: call}, {id: tv}]"}, 0, seed)
		for c.share(0, mainLink).Used < unit.Kbps(200+5*seed)*mbps {
			group := pick(c, "", "news", "sport", "film")
			c.must(0, c.reserve("bare", pick[unit.Kbps](c, 8, 25, 90)*mbps, inClass(pick(c, "tv", "call", "emergency")), inGroup(group)))
		}
		c.doubt()
		c.Run(time.Second)
		both := c.askAll(0, call.Request{Op: call.List}, call.Request{Op: call.List})
		if first, second := fmt.Sprint(both[0].Page.Reservations), fmt.Sprint(both[1].Page.Reservations); first != second {
			t.Fatalf("seed %d lists %s and then %s", seed, first, second)
		}
	}
}
