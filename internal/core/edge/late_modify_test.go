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
		c.expectOutcome(extending(own), call.MaybeLost)
		restored := c.must(0, regaining(own))
		c.expectOutcome(late, call.Outdated)
		if restored.Revision >= own.Revision {
			t.Fatalf("the renewal shows %+v", restored)
		}
		shown = c.must(0, from(restored, 7*mbps))
	}
}

// The late regain's revision is above the lost Modify's, as that of another caller's change would be.
func TestALateRegainHidesNoLostModify(t *testing.T) {
	c := newCluster(t, network{})
	c.must(0, c.reserve("tv", 50*mbps))
	regain := regaining(c.loseDiskAfter(func() call.Reservation { return c.atOnce(0, c.reserve("tv", 8*mbps)) }))
	c.release(0, c.must(0, regaining(call.Reservation{ID: "warm", Path: "tv", Rate: 50 * mbps, Revision: regain.Revision})))
	lowered := c.loseDiskAfter(func() call.Reservation { return c.atOnce(0, rated(c.atOnce(0, regain), 2*mbps)) })
	if late := c.must(0, regain); late.Revision < lowered.Revision {
		t.Fatalf("%+v does not follow %+v", late, lowered)
	}
	c.expectOutcome(extending(lowered), call.MaybeLost)
	shown := c.must(0, regaining(lowered))
	if shown.Incarnation <= lowered.Incarnation {
		t.Fatalf("nothing in %+v tells the session to state its terms again", shown)
	}
	c.must(0, rated(shown, lowered.Rate))
}
