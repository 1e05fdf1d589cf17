package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func liesOn(t *testing.T, r call.Reservation, links ...string) {
	t.Helper()
	if !slices.Equal(r.Links, links) || r.Stranded {
		t.Fatalf("the reservation is %+v; want it on %v", r, links)
	}
}

func TestASessionOnAReroutedPathMovesAndGoesOnRenewing(t *testing.T) {
	c := newCluster(t, network{tv: "[up]"})
	session := c.must(0, c.reserve("tv", 8*mbps))
	byLinks := c.reserve("", 8*mbps)
	byLinks.Links = []string{"up"}
	c.must(0, byLinks)
	c.apply(network{tv: "[spare]"})
	c.Run(200 * tick)
	c.uses(0, 8*mbps, 0, 8*mbps)
	liesOn(t, c.atOnce(0, call.Request{Op: call.Extend, ID: session.ID, TTL: 2 * hour}), "spare")
	liesOn(t, c.get(0, byLinks.ID), "up")
	if events, _ := c.events(call.EventCursor{}); !slices.Equal(kinds(events, session.ID), []call.EventKind{call.Admitted, call.Moved, call.Changed}) {
		t.Fatalf("the session has the events %v", kinds(events, session.ID))
	}
}

func TestARepairBringsTheBooksBackBeforeTheLinkIsSoldAgain(t *testing.T) {
	c := newCluster(t, network{up: "10Gbps"})
	for range 9 {
		c.must(0, c.reserve("tv", 100*mbps))
	}
	c.setDown(mainLink, true)
	c.Run(3 * time.Second)
	c.setDown(mainLink, false)
	c.Run(200 * tick)
	c.uses(0, 900*mbps, 900*mbps, 0)
	if more, _ := c.fill(1, "tv", 100*mbps); len(more) > 1 {
		t.Fatalf("%d more were admitted on a link with room for one", len(more))
	}
}

func TestAChannelFollowsItsPathSoANewViewerJoinsItOnAFullLink(t *testing.T) {
	c := newCluster(t, network{up: "10Gbps"})
	for range 20 {
		c.must(0, c.reserve("tv", 25*mbps, inGroup("news")))
	}
	c.setDown(mainLink, true)
	c.Run(time.Second)
	c.setDown(mainLink, false)
	c.Run(time.Second)
	c.uses(0, 25*mbps, 25*mbps, 0)
	c.fill(1, "bare", mbps)
	liesOn(t, c.atOnce(0, c.reserve("tv", 25*mbps, inGroup("news"))), "up", "main")
}

func TestWhatDoesNotFitOnAReroutedPathIsStrandedUntilItDoes(t *testing.T) {
	c := newCluster(t, network{tv: "[main]", spare: "100Mbps"})
	blocker := c.must(1, c.reserve("alt", 80*mbps))
	session := c.must(0, c.reserve("tv", 50*mbps))
	c.apply(network{tv: "[spare]", spare: "100Mbps"})
	c.Run(3 * time.Second)
	c.reboot()
	c.Run(2 * time.Second)
	if r := c.get(0, session.ID); !r.Stranded || r.Links[0] != "main" || c.node(0).Edge().Stranded != 1 {
		t.Fatalf("the session is %+v", r)
	}
	renewal := call.Request{Op: call.Extend, ID: session.ID, TTL: 2 * hour}
	c.Run(c.ask(0, renewal).RetryAfter)
	rejected(t, c.ask(0, renewal), call.LinkFull, "spare", "")
	if r := c.atOnce(0, call.Request{Op: call.Modify, ID: session.ID, Rate: 40 * mbps}); !r.Stranded {
		t.Fatalf("the lowered session is %+v", r)
	}
	c.release(1, blocker)
	c.within(15*time.Second, "it has moved", func() bool { return c.node(0).Edge().Stranded == 0 })
	c.uses(0, 0, 0, 40*mbps)
	want := []call.EventKind{call.Admitted, call.Stranded, call.Changed, call.Moved}
	if events, _ := c.events(call.EventCursor{}); !slices.Equal(kinds(events, session.ID), want) {
		t.Fatalf("the session has the events %v", kinds(events, session.ID))
	}
}

func TestABundleThatLosesMembersDrainsOnceItsPathIsRerouted(t *testing.T) {
	c := newCluster(t, network{tv: "[main]", main: "4Gbps", spare: "4Gbps"})
	for range 45 {
		c.must(0, c.reserve("tv", 80*mbps))
	}
	c.apply(network{tv: "[spare]", main: "2Gbps", spare: "4Gbps"})
	c.Run(time.Second)
	c.uses(0, 0, 0, 3600*mbps)
}

func TestTwoPathsThatChangePlacesTradeTheirLinks(t *testing.T) {
	c := newCluster(t, network{tv: "[spare]"})
	for range 90 {
		c.must(0, c.reserve("tv", 10*mbps))
		c.must(1, c.reserve("bare", 10*mbps))
	}
	swapped := network{tv: "[main]"}.parse(t)
	for _, e := range swapped.Edges {
		e.Paths[1].Links = e.Paths[0].Links // These are bare and alt.
	}
	c.applyTopology(swapped)
	c.within(10*time.Second, "all have moved", func() bool { return c.node(0).Edge().Stranded+c.node(1).Edge().Stranded == 0 })
	c.uses(0, 0, 900*mbps, 0)
	c.uses(1, 0, 0, 900*mbps)
}

func TestARestoredSessionRenewsOnItsPathsCurrentLinks(t *testing.T) {
	c := newCluster(t, network{tv: "[main]"})
	renewed, kept := c.must(0, c.reserve("tv", 8*mbps)), c.must(0, c.reserve("tv", 4*mbps))
	c.wipe(0)
	c.apply(network{tv: "[spare]"})
	c.Run(2 * time.Second)
	var a call.Answer
	for try := 0; try < 10 && a.Outcome != call.OK; try++ {
		a = c.ask(0, call.Request{Op: call.Extend, ID: renewed.ID, TTL: 90 * time.Minute})
		c.Run(a.RetryAfter)
	}
	liesOn(t, a.Reservation, "spare")
	liesOn(t, c.get(0, kept.ID), "spare")
	c.endFences()
	c.Run(3 * time.Second)
	c.uses(0, 0, 0, 12*mbps)
}

func TestASessionWhosePathAndLinkAreGoneIsToldSo(t *testing.T) {
	c := newCluster(t, network{})
	gone, stays := c.must(0, c.reserve("tv", mbps)), c.must(0, c.reserve("bare", mbps))
	later := network{}.parse(t)
	later.Edges[0].Paths = later.Edges[0].Paths[:2]
	later.Edges[0].Paths[1].Name = "plain"
	c.applyTopology(later)
	c.Run(200 * tick)
	if events, _ := c.events(call.EventCursor{}); !slices.Equal(kinds(events, gone.ID), []call.EventKind{call.Admitted, call.Stranded}) {
		t.Fatalf("the session has the events %v", kinds(events, gone.ID))
	}
	liesOn(t, c.atOnce(0, call.Request{Op: call.Extend, ID: stays.ID, TTL: 2 * hour}), "main")
}

func TestARequestThatCanNeverFitIsNotToldToRetry(t *testing.T) {
	c := newCluster(t, network{classes: threeClasses})
	for _, rate := range []unit.Kbps{901 * mbps, 25_000 * mbps} {
		if a := c.ask(0, c.reserve("bare", rate, waiting)); a.Reason != call.LinkFull || a.RetryAfter != 0 {
			t.Fatalf("%d kbps are answered %+v", rate, a)
		}
	}
	c.fill(0, "bare", 100*mbps)
	options := withOptions(call.Option{Rate: 100 * mbps}, call.Option{Rate: 25_000 * mbps})
	if a := c.ask(0, c.reserve("bare", 0, options)); a.Reason != call.LinkFull || a.RetryAfter == 0 {
		t.Fatalf("a request with an option that could fit is answered %+v", a)
	}
}
