package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
)

func TestAMoveShowsOnlyTermsThatWereBookedOnItsLinks(t *testing.T) {
	c := newCluster(t, network{spare: "100Mbps"})
	held := c.must(0, c.reserve("tv", 200*mbps, inGroup("film")))
	c.must(0, c.reserve("tv", 200*mbps, inGroup("film")))
	c.cut(true)
	c.Run(2 * time.Second)
	_, cursor := c.events(call.EventCursor{})
	want := c.must(0, call.Request{Op: call.Modify, ID: held.ID, Rate: 8 * mbps, Group: "news"})
	for range 2 {
		events, _ := c.events(cursor)
		if !slices.Contains(kinds(events, held.ID), call.Moved) || events[0].Kind != call.Changed {
			t.Errorf("the events are %+v", events)
		}
		for _, v := range events {
			if got := v.Reservation; got.Rate != want.Rate || got.Group != want.Group || got.Links[1] != "spare" {
				t.Errorf("an event shows %+v", got)
			}
		}
		c.reboot()
		c.expectStanding(want)
	}
}
