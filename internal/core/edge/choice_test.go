package edge_test

import (
	"strings"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func withOptions(options ...call.Option) func(*call.Request) {
	return func(r *call.Request) { r.Options = options }
}

func TestTheFirstOptionThatFitsIsAdmitted(t *testing.T) {
	c := newCluster(t, network{main: "100Mbps"})
	ladder := withOptions(call.Option{Rate: 60 * mbps}, call.Option{Rate: 30 * mbps}, call.Option{Path: "alt", Group: "far"})
	var last call.Request
	for _, want := range []call.Reservation{{Path: "tv", Rate: 60 * mbps}, {Path: "tv", Rate: 30 * mbps}, {Path: "alt", Rate: 20 * mbps, Group: "far"}} {
		last = c.reserve("tv", 20*mbps, ladder)
		if got := c.must(0, last); got.Path != want.Path || got.Rate != want.Rate || got.Group != want.Group {
			t.Fatalf("got %+v; want %+v", got, want)
		}
	}
	c.release(0, call.Reservation{ID: "r1"})
	if again := c.atOnce(0, last); again.Path != "alt" {
		t.Fatalf("a repeat gives %+v", again)
	}
	if last.Options = last.Options[:2]; c.ask(0, last).Outcome != call.Exists {
		t.Fatal("a request with other options counts as a repeat")
	}
	if better := c.must(0, call.Request{Op: call.Modify, ID: last.ID, Options: []call.Option{{Path: "tv", Rate: 90 * mbps}, {Path: "tv"}}}); better.Path != "tv" || better.Rate != 20*mbps {
		t.Fatalf("Modify gives %+v", better)
	}
	c.uses(0, 50*mbps, 50*mbps, 0)
}

func TestQuotaFollowsTheBestOptionThatHasRoom(t *testing.T) {
	c := newCluster(t, network{up: "100Gbps", main: "100Gbps"})
	for range 50 {
		c.release(0, c.must(0, c.reserve("tv", 64)))
	}
	c.Run(time.Minute)
	best := c.share(0, mainLink).Quota + unit.Gbps
	var rates []unit.Kbps
	for range 5 {
		r := c.atOnce(0, c.reserve("tv", 0, withOptions(call.Option{Rate: unit.Tbps}, call.Option{Rate: best}, call.Option{Rate: 64})))
		c.release(0, r)
		rates = append(rates, r.Rate)
		c.Run(100 * tick)
	}
	if rates[0] != 64 || rates[3] != best || rates[4] != best {
		t.Fatalf("successive viewers got %v; want them to reach %d", rates, best)
	}
}

func TestAWaitingRequestIsAnsweredAsSoonAsQuotaComes(t *testing.T) {
	c := newCluster(t, network{})
	rejected(t, c.ask(0, c.reserve("alt", 400*mbps)), call.QuotaOnItsWay, "spare", "")
	began := c.Now()
	if a := c.ask(0, c.reserve("bare", 400*mbps, waiting)); a.Outcome != call.OK || !a.Waited || c.Now()-began > 50*tick {
		t.Fatalf("after %v the answer is %+v", c.Now()-began, a)
	}
	began = c.Now()
	if rejected(t, c.ask(0, c.reserve("bare", 800*mbps, waiting)), call.LinkFull, "main", ""); c.Now()-began > 50*tick {
		t.Fatalf("a request that cannot fit waited %v", c.Now()-began)
	}
}

func TestAWaitEndsAtItsDeadlineWithTheBestThatFits(t *testing.T) {
	c := newCluster(t, network{})
	away := c.follower()
	c.release(away, c.must(away, c.reserve("bare", mbps)))
	c.cutOff[away] = true
	r, began := c.reserve("bare", 0, withOptions(call.Option{Rate: 500 * mbps}, call.Option{Rate: mbps})), c.Now()
	r.Wait = 200 * tick
	if got, took := c.atOnce(away, r), c.Now()-began; got.Rate != mbps || took < r.Wait || took > r.Wait+5*tick {
		t.Fatalf("after %v it got %+v", took, got)
	}
}

func TestAWaitingRequestCannotUndoALaterOne(t *testing.T) {
	c := newCluster(t, network{})
	held, late := c.must(0, c.reserve("alt", mbps)), c.reserve("bare", 500*mbps, waiting)
	answers := c.askAll(0, late, call.Request{Op: call.Release, ID: late.ID},
		call.Request{Op: call.Modify, ID: held.ID, Rate: 500 * mbps, Wait: time.Second}, call.Request{Op: call.Modify, ID: held.ID, Rate: 64})
	if answers[0].Outcome != call.Ended || answers[2].Outcome != call.Rejected {
		t.Fatalf("the answers are %+v", answers)
	}
	c.Run(2 * time.Second)
	c.uses(0, 0, 0, 64)
}

func TestABadRequestIsToldItsCause(t *testing.T) {
	c := newCluster(t, network{classes: threeClasses})
	live, long := c.must(0, c.reserve("tv", mbps)).ID, strings.Repeat("x", 129)
	for cause, r := range map[string]call.Request{
		`no class "vip"`:                     c.reserve("tv", mbps, inClass("vip")),
		"group has 129 bytes":                c.reserve("tv", mbps, inGroup(long)),
		"owner has 129 bytes":                c.reserve("tv", mbps, ownedBy(long)),
		"9 options":                          c.reserve("tv", mbps, withOptions(make([]call.Option, 9)...)),
		`option 2: edge e0 has no path "no"`: c.reserve("tv", mbps, withOptions(call.Option{}, call.Option{Path: "no"})),
		"option 1: kbps must be above zero":  c.reserve("tv", 0, withOptions(call.Option{Path: "alt"})),
		"option 1: give a path or links":     c.reserve("", mbps, withOptions(call.Option{})),
		"wait must be between":               {Op: call.Modify, ID: live, Rate: mbps, Wait: hour},
		"cannot be changed":                  {Op: call.Modify, ID: live, Class: "call"},
		"a group or options":                 {Op: call.Modify, ID: live},
		`no path "none"`:                     {Op: call.Modify, ID: "unknown", Path: "none"},
	} {
		if a := c.ask(0, r); a.Outcome != call.Invalid || !strings.Contains(a.Cause, cause) {
			t.Errorf("%+v is answered %+v; want %q", r, a, cause)
		}
	}
	c.uses(0, mbps, mbps, 0)
}
