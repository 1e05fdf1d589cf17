package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func TestAModifyFromBeforeALostDiskHidesNoLostChange(t *testing.T) {
	from := func(r call.Reservation, rate unit.Kbps) call.Request {
		q := rated(r, rate)
		q.Incarnation, q.NamesIncarnation = r.Incarnation, true
		return q
	}
	c := newCluster(t, network{})
	shown := c.must(0, c.reserve("tv", 8*mbps))
	for range 2 {
		c.Run(time.Second)
		late := from(shown, 2*mbps)
		own := c.loseDiskAfter(func() call.Reservation { return c.must(0, from(shown, 7*mbps)) })
		c.expectOutcome(late, call.Outdated)
		restored := c.must(0, extending(own))
		c.expectOutcome(late, call.Outdated)
		if restored.Revision >= own.Revision {
			t.Fatalf("the renewal shows %+v", restored)
		}
		shown = c.must(0, from(restored, 7*mbps))
	}
}
