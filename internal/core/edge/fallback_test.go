package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func TestARepeatedModifyStillTriesItsBetterOptions(t *testing.T) {
	for name, options := range map[string][]call.Option{
		"the fallback changes nothing":         {{Path: "bare", Rate: 200 * mbps}, {Rate: 8 * mbps}},
		"the fallback changes the rate":        {{Path: "bare", Rate: 200 * mbps}, {Rate: 4 * mbps}},
		"the fallback only restates the route": {{Rate: 200 * mbps}, {Path: "alt", Rate: 4 * mbps}},
	} {
		c := newCluster(t, network{})
		others := []call.Reservation{c.must(0, c.reserve("bare", 900*mbps)), c.must(0, c.reserve("alt", 900*mbps))}
		held := c.must(0, c.reserve("alt", 8*mbps))
		improve := func(want unit.Kbps) {
			r := naming(call.Modify, held)
			r.Options, r.Wait = options, time.Second
			if held = c.must(0, r); held.Rate != want {
				t.Errorf("%s: it has %+v, and not %v", name, held, want)
			}
		}
		improve(options[1].Rate)
		improve(options[1].Rate)
		for _, other := range others {
			c.must(0, naming(call.Release, other))
		}
		c.Run(5 * time.Second) // A link that has just been full still rations large requests.
		improve(200 * mbps)
	}
}

func TestAStrandedReservationTakesAFallbackOffItsPath(t *testing.T) {
	for _, tv := range []string{"{links: [main], protect: [up]}", "[main]"} {
		c := newCluster(t, network{up: "5Mbps", tv: tv})
		held := c.must(0, c.reserve("tv", 8*mbps))
		c.cut(true)
		c.Run(2 * time.Second)
		if got := c.must(0, call.Request{Op: call.Modify, ID: held.ID, Options: []call.Option{{Path: "tv"}, {Path: "alt"}}, Wait: time.Second}); got.Path != "alt" || got.Stranded {
			t.Errorf("with tv: %s it has %+v", tv, got)
		}
	}
}

func TestAFallbackThatIsUpComesBeforeAnyOptionOnACutLink(t *testing.T) {
	for name, first := range map[string]call.Option{"a rate alone": {Rate: 4 * mbps}, "other links that are cut too": {Links: []string{"main"}, Rate: 8 * mbps}} {
		c := newCluster(t, network{tv: "[main]"})
		held := c.must(0, c.reserve("tv", 8*mbps))
		c.cut(true)
		c.Run(2 * time.Second)
		if got := c.must(0, call.Request{Op: call.Modify, ID: held.ID, Options: []call.Option{first, {Path: "alt"}}, Wait: time.Second}); got.Path != "alt" || got.Stranded {
			t.Errorf("after %s it has %+v", name, got)
		}
	}
}

func TestAModifyFromAnEarlierRevisionIsToldThatItChangedNothing(t *testing.T) {
	c := newCluster(t, network{})
	lower := rated(c.must(0, c.reserve("tv", 8*mbps)), 2*mbps)
	for _, stale := range []bool{false, true} {
		if a := c.ask(0, lower); a.Outcome != call.OK || a.Stale != stale {
			t.Errorf("got %+v, where stale is %v", a, stale)
		}
	}
}

func TestAModifyThatNamesItsPathKeepsItsTermsOnFormerLinksButGainsNothingThere(t *testing.T) {
	c := newCluster(t, network{spare: "10Mbps", tv: "[main]"})
	held := c.must(0, c.reserve("tv", 600*mbps))
	c.apply(network{spare: "10Mbps", tv: "[spare]"})
	c.Run(2 * time.Second)
	rejected(t, c.ask(0, call.Request{Op: call.Modify, ID: held.ID, Path: "tv", Rate: 610 * mbps}), call.LinkFull, "spare", "")
	for _, step := range []struct {
		call.Request
		want unit.Kbps
	}{
		{call.Request{Options: []call.Option{{Path: "tv", Rate: 610 * mbps}, {Path: "tv", Rate: 600 * mbps}}}, 600 * mbps},
		{call.Request{Path: "tv"}, 600 * mbps},
		{call.Request{Path: "tv", Rate: 500 * mbps}, 500 * mbps},
		{call.Request{Rate: 400 * mbps}, 400 * mbps},
	} {
		step.Op, step.ID = call.Modify, held.ID
		if got := c.must(0, step.Request); !got.Stranded || got.Rate != step.want {
			t.Fatalf("%+v gives %+v", step.Request, got)
		}
	}
}

func TestSomebodyElsesTermsDoNotPassForAFallback(t *testing.T) {
	c := newCluster(t, network{})
	for name, test := range map[string]struct {
		rate unit.Kbps
		want call.Outcome
	}{
		"another Modify sets the fallback":    {2 * mbps, call.Outdated},
		"another Modify sets the best option": {5 * mbps, call.OK},
	} {
		r := naming(call.Modify, c.must(0, c.reserve("tv", 8*mbps)))
		r.Options = []call.Option{{Rate: 5 * mbps}, {Rate: 2 * mbps}}
		c.must(0, call.Request{Op: call.Modify, ID: r.ID, Rate: test.rate})
		if a := c.ask(0, r); a.Outcome != test.want {
			t.Errorf("%s: the answer is %+v", name, a)
		}
	}
	own := naming(call.Modify, c.must(0, c.reserve("tv", 8*mbps)))
	own.Options = []call.Option{{Rate: 5000 * mbps}, {Rate: 2 * mbps}}
	for range 2 {
		if got := c.must(0, own); got.Rate != 2*mbps {
			t.Errorf("its own fallback is %+v", got)
		}
	}
}

func TestAModifyIsNotTakenForARepeatOfAnother(t *testing.T) {
	c := newCluster(t, network{})
	held := c.must(0, c.reserve("tv", 25*mbps))
	modify := func(options ...call.Option) {
		held = c.must(0, call.Request{Op: call.Modify, ID: held.ID, Options: options, Wait: time.Second})
	}
	modify(call.Option{Rate: 8*mbps + 1, Group: "home"})
	modify(call.Option{Rate: 8 * mbps}, call.Option{Group: "sd"})
	const channel = "channel-15156" // With it, these two have the same short mark.
	if modify(call.Option{Group: channel}, call.Option{Rate: 8 * mbps}); held.Group != channel {
		t.Errorf("it has %+v", held)
	}
}
