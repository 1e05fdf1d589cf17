package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// cut declares the link main down or up, and waits until the first edge has heard.
func (c *cluster) cut(down bool) {
	c.t.Helper()
	c.setDown(mainLink, down)
	c.within(time.Second, "the edge hears", func() bool { return c.share(0, mainLink).Down == down })
}

func TestAChangeThatAlsoMovesHasAnEventForEach(t *testing.T) {
	c := newCluster(t, network{spare: "10Mbps"})
	held := c.must(0, c.reserve("tv", 50*mbps))
	c.cut(true)
	c.Run(2 * time.Second)
	_, cursor := c.events(call.EventCursor{})
	// The Extend comes before the edge's own move of what has just become small enough.
	answers := c.askAll(0, call.Request{Op: call.Modify, ID: held.ID, Rate: 1}, call.Request{Op: call.Extend, ID: held.ID, TTL: 2 * hour})
	extended := answers[1].Reservation
	for range 2 {
		events, _ := c.events(cursor)
		if len(events) != 3 {
			t.Fatalf("the events are %+v", events)
		}
		moved, changed := events[1], events[2]
		if moved.Kind != call.Moved || moved.Reservation.Expires != held.Expires || moved.Reservation.Links[1] != "spare" ||
			changed.Kind != call.Changed || changed.Reservation.Expires != extended.Expires {
			t.Fatalf("the Extend has the events %+v and %+v", moved, changed)
		}
		c.reboot()
	}
}

func TestEventsTakeBackWhatAListingShowedAsStranded(t *testing.T) {
	for _, crash := range []bool{false, true} {
		c := newCluster(t, network{spare: "10Mbps"})
		c.must(0, c.reserve("tv", 50*mbps))
		c.cut(true)
		page := c.ask(0, call.Request{Op: call.List}).Page
		if crash {
			c.Machines[0].Kill()
			c.start(0)
		}
		c.cut(false)
		c.Run(2 * time.Second)
		events, after := c.events(page.After)
		if !page.Reservations[0].Stranded || len(events) == 0 || events[len(events)-1].Reservation.Stranded {
			t.Fatalf("%+v is followed by %+v", page.Reservations, events)
		}
		c.setDown(spare, true)
		c.Run(2 * time.Second)
		if more, _ := c.events(after); len(more) > 0 {
			t.Fatalf("another link's cut gives %+v", more)
		}
	}
}

func TestEventsTakeBackAListingAfterACrashAtTheEndOfABriefCut(t *testing.T) {
	c := newCluster(t, network{spare: "1Mbps"})
	c.mustAll(10_000, func(int) call.Request { return c.reserve("tv", 10, waiting) })
	c.cut(true)
	page := c.ask(0, call.Request{Op: call.List}).Page
	c.cut(false)
	c.Run(2 * tick)
	c.Machines[0].Kill()
	c.start(0)
	c.Run(2 * time.Second)
	events, after := c.events(page.After)
	forgotten := func(r call.Reservation) bool {
		return r.Stranded && !slices.ContainsFunc(events, func(v call.Event) bool { return v.Reservation.ID == r.ID })
	}
	if !slices.ContainsFunc(page.Reservations, func(r call.Reservation) bool { return r.Stranded }) || slices.ContainsFunc(page.Reservations, forgotten) {
		t.Fatal("no event takes back what the listing showed")
	}
	c.Machines[0].Kill()
	c.start(0)
	c.Run(2 * time.Second)
	if more, _ := c.events(after); len(more) > 0 {
		t.Fatalf("another start gives %d events", len(more))
	}
}

func TestAStrandedReservationCanRestateItsPath(t *testing.T) {
	c := newCluster(t, network{spare: "10Mbps"})
	held := c.must(0, c.reserve("tv", 600*mbps))
	c.cut(true)
	c.must(0, call.Request{Op: call.Modify, ID: held.ID, Options: []call.Option{{Path: "tv", Rate: 800 * mbps}, {Path: "tv", Rate: 600 * mbps}}})
	if got := c.must(0, call.Request{Op: call.Modify, ID: held.ID, Path: "tv", Rate: 400 * mbps}); got.Rate != 400*mbps || !got.Stranded {
		t.Fatalf("it is lowered to %+v", got)
	}
}

func TestALinkCountsTheRateThatItRefused(t *testing.T) {
	c := newCluster(t, network{})
	c.setDown(spare, true)
	c.within(time.Second, "the edge hears", func() bool { return c.share(0, spare).Down })
	var refused []view.Refusal
	c.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
		if r, ok := m.(*wire.Report); ok && from == 0 && r.Condition != nil {
			refused = append(refused, r.Condition.Refused...)
		}
		return false
	}
	r := c.reserve("", 0)
	r.Options = []call.Option{{Path: "bare", Rate: 2000 * mbps}, {Path: "alt", Rate: 8 * mbps}}
	c.within(time.Minute, "the edge reports a refusal", func() bool {
		rejected(t, c.ask(0, r), call.LinkDown, "spare", "")
		c.Run(time.Second)
		return len(refused) > 0
	})
	if refused[0].Link != spare || refused[0].Rate != 8*mbps {
		t.Fatalf("the edge reports %+v", refused)
	}
}

func TestARequestFollowsOnlyItsOwnStreamsWaitingOne(t *testing.T) {
	c := newCluster(t, network{})
	first := c.reserve("bare", 600*mbps, waiting, func(r *call.Request) { r.Stream = 1 })
	get := call.Request{Op: call.Get, ID: first.ID, Follows: true, Stream: 1}
	another := get
	another.Stream = 2
	if a := c.askAll(0, first, get, another); a[0].Outcome != call.OK || a[1].Outcome != call.OK || a[2].Outcome != call.NotFound {
		t.Fatalf("the answers are %+v", a)
	}
}

func TestAnEdgeTakesAllThatItsAPILetsIn(t *testing.T) {
	c := newCluster(t, network{})
	c.must(0, c.reserve("tv", 100*mbps))
	requests := make([]call.Request, 16384)
	for i := range requests {
		requests[i] = c.reserve("tv", 1, waiting)
	}
	if slices.ContainsFunc(c.askAll(0, requests...), func(a call.Answer) bool { return a.Outcome == call.Overloaded }) {
		t.Fatal("a request is refused as too much")
	}
}

func TestAPauseIsNoFailingDisk(t *testing.T) {
	c := newCluster(t, network{})
	c.must(0, c.reserve("tv", mbps))
	c.Run(time.Second)
	before := c.send(0, c.reserve("tv", 1))
	c.Machines[0].Pause()
	during := c.send(0, c.reserve("tv", 1))
	c.Run(3 * time.Second)
	c.Machines[0].Resume()
	if c.Run(10 * tick); before[0].Outcome != call.OK || during[0].Outcome != call.OK {
		t.Fatalf("the answers are %+v and %+v", before, during)
	}
}

func TestAnOldDiskCallsNothingInvalidByItsOldPlan(t *testing.T) {
	c := newCluster(t, network{})
	c.Machines[0].PowerOff()
	old := c.Machines[0].Disk.Image()
	c.start(0)
	c.ready(0)
	c.apply(network{classes: threeClasses})
	r := c.reserve("tv", mbps, inClass("call"))
	c.must(0, r)
	c.Run(time.Second)
	c.Machines[0].PowerOff()
	c.Machines[0].Disk.RollBack(old)
	c.cutOff[0] = true
	c.start(0)
	if a := c.ask(0, r); a.Reason != call.CatchingUp || !c.node(0).Edge().PlanUnsure {
		t.Fatalf("the repeat is answered %+v", a)
	}
	c.cutOff[0] = false
	c.within(call.DeadTime+10*time.Second, "the repeat succeeds", func() bool {
		a := c.ask(0, r)
		if a.Outcome == call.Invalid {
			t.Fatalf("the repeat is answered %+v", a)
		}
		return a.Outcome == call.OK
	})
	if a := c.ask(0, c.reserve("nowhere", mbps)); a.Outcome != call.Invalid {
		t.Fatalf("an unknown path is answered %+v", a)
	}
}
