package edge_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

const notice = 30 * tick

func hintFor(r call.Request) call.Request {
	r.Op, r.TTL = call.Hint, 0
	return r
}

// hint gives the first edge the hints for some Reserves, each of which must be answered OK within that step.
func (c *cluster) hint(reserves ...call.Request) {
	c.t.Helper()
	for _, r := range reserves {
		if a := c.send(0, hintFor(r))[0]; a.Outcome != call.OK {
			c.t.Fatalf("the hint for %+v is answered %+v", r, a)
		}
	}
}

func (c *cluster) countsHints(want view.Hints) {
	c.t.Helper()
	if got := c.node(0).Edge().Hints; got != want {
		c.t.Fatalf("the hints are %+v; want %+v", got, want)
	}
}

func TestAHintFetchesNearlyAllThatIsFree(t *testing.T) {
	for _, edges := range []int{1, usualEdges} {
		for _, rate := range []unit.Kbps{700 * mbps, 870 * mbps} {
			for _, hinted := range []bool{false, true} {
				c := newCluster(t, network{edges: edges})
				c.must(unit.NodeID(edges-1), c.reserve("tv", 100*mbps))
				c.Run(time.Second)
				r := c.reserve("tv", rate)
				if hinted {
					c.hint(r)
				}
				c.Run(notice)
				if a := c.ask(0, r); (a.Outcome == call.OK) != hinted {
					t.Errorf("with %d edges, %d kbps and hinted=%t, the answer is %+v", edges, rate, hinted, a)
				}
			}
		}
	}
}

func TestAHintFindsRoomThatAnotherEdgeHasFreed(t *testing.T) {
	c := newCluster(t, network{})
	held, _ := c.fill(1, "bare", 50*mbps)
	rejected(t, c.ask(0, c.reserve("bare", 500*mbps, waiting)), call.LinkFull, "main", "")
	c.release(1, held...)
	c.Run(2 * time.Second)
	r := c.reserve("bare", 900*mbps)
	c.hint(r)
	c.Run(2 * notice)
	c.atOnce(0, r)
}

func TestAHintHoldsAndLogsNothingAndLastsASecond(t *testing.T) {
	c := newCluster(t, network{})
	r := c.reserve("tv", 900*mbps)
	c.hint(r)
	c.Run(990 * tick)
	c.expect(call.NotFound, call.Request{Op: call.Get, ID: r.ID})
	if events, _ := c.events(call.EventCursor{}); len(events) > 0 {
		t.Errorf("a hint made the events %+v", events)
	}
	if s := c.share(0, mainLink); s.Used != 0 || s.Quota < r.Rate {
		t.Errorf("just before the hint lapses, the share is %+v", s)
	}
	c.Run(100 * tick)
	c.countsHints(view.Hints{Lapsed: 1})
	if s := c.share(0, mainLink); s.Quota > r.Rate/3 {
		t.Errorf("after it has lapsed, the share is %+v", s)
	}
}

func TestAHintEndsWithItsOwnTenantsReserve(t *testing.T) {
	c := letting{}.start(t)
	r := c.reserve("tv", mbps, ofTenant(ispA))
	c.hint(r, r)
	c.must(0, c.reserve("tv", mbps, withID(r.ID)))
	c.countsHints(view.Hints{Standing: 1, Lapsed: 1})
	c.must(0, r)
	c.countsHints(view.Hints{Followed: 1, Lapsed: 1})
}

func TestHintedQuotaGoesToAnyRequestThatNeedsIt(t *testing.T) {
	for _, edge := range []unit.NodeID{0, 1} {
		c := newCluster(t, network{})
		c.hint(c.reserve("tv", 960*mbps))
		c.Run(notice)
		other := c.reserve("tv", 950*mbps)
		if edge != 0 {
			c.Run(c.ask(edge, other).RetryAfter)
		}
		c.atOnce(edge, other)
	}
}

func TestHintsThatNeverComeTrueStarveNobody(t *testing.T) {
	for _, flood := range []struct {
		rate  unit.Kbps
		every int // steps of 10 ms
		count int
	}{{5 * mbps, 1, 50}, {4000 * mbps, 1, 5}, {9000 * mbps, 1, 1}, {9950 * mbps, 90, 1}} {
		t.Run(fmt.Sprint(flood), func(t *testing.T) {
			c := letting{network: network{main: "10Gbps"}}.start(t)
			for step := range 700 {
				for n := 0; n < flood.count && step%flood.every == 0; n++ {
					c.hint(c.reserve("bare", flood.rate, ofTenant(ispA)))
				}
				c.Run(10 * tick)
				edge, r := unit.NodeID(step%usualEdges), c.reserve("bare", 25*mbps)
				if step < 400 {
					c.release(edge, c.must(edge, r))
					continue
				}
				c.release(edge, c.atOnce(edge, r))
				if s := c.share(0, mainLink); s.Quota > 5*unit.Gbps {
					t.Fatalf("at step %d, the hints' edge holds %+v", step, s)
				}
			}
			honest := c.reserve("bare", 9000*mbps, ofTenant(ispB))
			c.hint(honest)
			c.Run(notice)
			c.atOnce(0, honest)
		})
	}
}

func calledBy(token string) func(*call.Request) { return func(r *call.Request) { r.Caller = token } }

func TestOneCallersFalseHintsLeaveAnotherItsOwn(t *testing.T) {
	for tenant, c := range map[unit.Tenant]*cluster{unit.DefaultTenant: newCluster(t, network{}), ispA: letting{}.start(t)} {
		for range 2 {
			c.Run(1100 * tick)
			for range 1100 {
				c.hint(c.reserve("tv", 800*mbps, ofTenant(tenant), calledBy("faulty")))
			}
		}
		honest := c.reserve("tv", 800*mbps, ofTenant(tenant), calledBy("honest"))
		c.hint(honest)
		c.Run(2 * notice)
		c.atOnce(0, honest)
	}
}

func TestATenantMayHaveOnlySoManyHints(t *testing.T) {
	c := letting{}.start(t)
	for i := range 2000 {
		c.hint(c.reserve("tv", 1, ofTenant(ispA), calledBy(fmt.Sprint(i))))
	}
	c.countsHints(view.Hints{Standing: 683, Ignored: 1317})
	c.hint(c.reserve("tv", 1, ofTenant(ispB)))
	c.countsHints(view.Hints{Standing: 684, Ignored: 1317})
}

func TestHintsAreHeldToClassesAndLimits(t *testing.T) {
	c := letting{network: network{classes: threeClasses}, allowed: []string{"tv"}, edgeLimit: 100 * mbps, ownerLimit: 65 * mbps}.start(t)
	c.expect(call.Denied, hintFor(c.reserve("tv", mbps, ofTenant(ispB), inClass("call"))))
	c.must(0, c.reserve("tv", 40*mbps, ofTenant(ispB), ownedBy("home")))
	for _, rate := range []unit.Kbps{61, 40, 40, 40} { // The first is too much beside the reservation, and the last beside the hints.
		c.hint(c.reserve("tv", rate*mbps, ofTenant(ispB)))
	}
	c.countsHints(view.Hints{Standing: 2, Ignored: 2})
	c.hint(c.reserve("tv", 66*mbps, ownedBy("home")), c.reserve("tv", 901*mbps, inClass("tv")))
	c.countsHints(view.Hints{Standing: 2, Ignored: 4})
}

func TestAHintForAStreamThatFlowsFetchesNothing(t *testing.T) {
	c := newCluster(t, network{})
	c.must(0, c.reserve("tv", 450*mbps, inGroup("news")))
	c.Run(time.Second)
	before := c.share(0, mainLink)
	c.hint(c.reserve("tv", 450*mbps, inGroup("news")))
	c.Run(notice)
	if after := c.share(0, mainLink); after.Quota != before.Quota {
		t.Errorf("the share went from %+v to %+v", before, after)
	}
}

func TestAWrongHintIsAnError(t *testing.T) {
	c := newCluster(t, network{})
	for _, r := range []call.Request{c.reserve("nowhere", 1), c.reserve("", 1), c.reserve("tv", 0), c.reserve("tv", 1, inClass("none")), c.reserve("tv", 1, withID(""))} {
		c.expect(call.Invalid, hintFor(r))
	}
	c.expect(call.Invalid, call.Request{Op: call.Atomic, Parts: []call.Request{hintFor(c.reserve("tv", 1))}})
	c.countsHints(view.Hints{})
}

func TestAHintServesAnEnsureOfANewALiveOrAReleasedID(t *testing.T) {
	c := newCluster(t, network{})
	for _, r := range []call.Request{wish(1, "bare", 700*mbps, hasty), wish(2, "alt", 700*mbps, hasty), switchOff(2), wish(3, "bare", 700*mbps, hasty)} {
		if r.Op == call.Ensure {
			hint := r
			hint.Sequence = 0
			c.hint(hint)
			c.Run(notice)
		}
		c.expect(call.OK, r)
		c.Run(2 * time.Second)
	}
	c.countsHints(view.Hints{Followed: 3})
}

func TestAHintIsIgnoredUntilTheUpgradeIsFinished(t *testing.T) {
	c := foundClusterAt(t, plan.GrowthFeatures-1, network{}.parse(t), 0, 1)
	c.hint(c.reserve("tv", 900*mbps))
	c.Run(notice)
	if s := c.share(0, mainLink); s.Quota >= 900*mbps {
		t.Errorf("the share is %+v", s)
	}
}

// keepBusy has every edge but the first ask twenty times a second for so long, and returns how many of those were rejected.
func (c *cluster) keepBusy(length time.Duration, meanwhile func(step int)) (rejects int) {
	for step := range int(length / (10 * tick)) {
		meanwhile(step)
		edge, next := unit.NodeID(1+step%(usualEdges-1)), c.Now()+10*tick
		if a := c.ask(edge, c.reserve("bare", 25*mbps)); a.Outcome == call.OK {
			c.release(edge, a.Reservation)
		} else {
			c.t.Logf("at step %d, e%d rejects with %v", step, edge, a.Reason)
			rejects++
		}
		c.RunUntil(next)
	}
	return rejects
}

func TestAHintForAllThatIsFreeLeavesBusyEdgesTheirSlack(t *testing.T) {
	c := newCluster(t, network{main: "10Gbps"})
	c.keepBusy(2*time.Second, func(int) {})
	rejects := c.keepBusy(3*time.Second, func(step int) {
		if step%30 == 0 {
			c.hint(c.reserve("bare", 9990*mbps, calledBy(fmt.Sprint("new", step))))
		}
	})
	if rejects > 0 {
		t.Errorf("the other edges rejected %d requests", rejects)
	}
}

func TestAHintHoldsSlackOnlyWhileItsCallersRequestsUsuallyCome(t *testing.T) {
	const lead, rate = 400 * tick, 600 * mbps
	c := newCluster(t, network{})
	for range 3 {
		var practice []call.Request
		for range 100 {
			practice = append(practice, c.reserve("alt", rate))
		}
		c.hint(practice...)
		c.Run(lead)
		c.send(0, practice[:95]...)
	}
	c.Run(2 * time.Second)
	c.hint(c.reserve("bare", rate))
	for _, step := range []struct {
		after time.Duration
		holds bool
	}{{lead / 2, false}, {lead / 2, true}, {lead / 2, false}} {
		c.Run(step.after)
		if s := c.share(0, mainLink); s.Quota >= rate != step.holds {
			t.Fatalf("at %v the share is %+v; want holding the rate to be %t", c.Now(), s, step.holds)
		}
	}
}

func TestHintsTakeNoRoomFromWhatABreakHasRestored(t *testing.T) {
	type result struct {
		quota    unit.Kbps
		renewals int
	}
	results := map[bool]result{}
	for _, hinting := range []bool{false, true} {
		c := newCluster(t, network{})
		held := c.openSessions("tv", 60)
		c.doubt()
		c.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			if r, ok := m.(*wire.Report); ok && from == 0 {
				for _, line := range r.Lines {
					if len(line.Signal.Hints) > 0 {
						t.Errorf("the edge lacks quota for what it has restored, and yet asks for %+v", line.Signal.Hints)
					}
				}
			}
			return false
		}
		for _, r := range held {
			if hinting {
				c.hint(c.reserve("tv", sessionRate, withID(r.ID)), c.reserve("tv", sessionRate))
			}
		}
		if hinting { // It would fit, but for what is lent.
			c.send(1, hintFor(c.reserve("tv", c.share(0, mainLink).Quota/2)))
		}
		c.Run(notice)
		for _, r := range held {
			if !c.get(0, r.ID).Unconfirmed {
				t.Fatalf("%s is confirmed, although nobody has asked to renew it", r.ID)
			}
		}
		quota := c.share(0, mainLink).Quota
		results[hinting] = result{quota, len(c.renewSome(held))}
	}
	if with, without := results[true], results[false]; with.renewals != without.renewals || with.renewals == 0 || (with.quota-without.quota)/sessionRate != 0 {
		t.Errorf("beside hints the edge has %+v, and without them %+v", with, without)
	}
}

func TestAnotherEdgesHintDoesNotRecallWhatIsLentForRestoredUse(t *testing.T) {
	c := newCluster(t, network{})
	held := c.openSessions("bare", 30)
	c.doubt()
	c.Run(time.Second)
	free := 1000*mbps - c.share(0, mainLink).Fenced
	c.send(1, hintFor(c.reserve("bare", free-200*mbps)))
	c.Run(notice)
	if s := c.share(1, mainLink); s.Quota > 200*mbps {
		t.Errorf("the hint does not fit beside the loan, and yet its edge has been given %+v", s)
	}
	if renewed := c.renewSome(held); len(renewed) != len(held) {
		t.Errorf("%d of %d sessions renew at their first try", len(renewed), len(held))
	}
}

func TestHintsForOneStreamFetchItOnce(t *testing.T) {
	const rate = 2000 * mbps
	c := newCluster(t, network{main: "10Gbps"})
	var viewers []call.Request
	for range 4 {
		viewers = append(viewers, c.reserve("bare", rate, inGroup("final")))
	}
	c.hint(viewers...)
	c.hint(c.reserve("alt", 1, withID(viewers[0].ID))) // The first has changed its mind.
	c.Run(notice)
	if s := c.share(0, mainLink); s.Quota >= 2*rate {
		t.Errorf("the share is %+v", s)
	}
	c.atOnce(0, viewers[1])
	c.Run(500 * tick)
	if s := c.share(0, mainLink); s.Quota >= 2*rate {
		t.Errorf("once the stream flows, the share is %+v", s)
	}
}

func TestAHintForARouteThatIsDownIsIgnored(t *testing.T) {
	c := newCluster(t, network{})
	c.setDown(mainLink, true)
	c.Run(time.Second)
	c.hint(c.reserve("bare", mbps), c.reserve("tv", mbps)) // The second has a protection.
	c.countsHints(view.Hints{Standing: 1, Ignored: 1})
}

func TestSmallHintsThatComeTrueEarnNoCreditForLargeOnesThatDoNot(t *testing.T) {
	const large = 600 * mbps
	c := newCluster(t, network{})
	var due [][]call.Request
	for step := range 300 {
		var small []call.Request
		for range 10 {
			small = append(small, c.reserve("alt", 1))
		}
		c.hint(append(small, c.reserve("bare", large))...)
		if due = append(due, small); len(due) > int(notice/(10*tick)) {
			c.send(0, due[0]...)
			due = due[1:]
		}
		c.Run(10 * tick)
		if s := c.share(0, mainLink); step >= 200 && s.Quota >= large {
			t.Fatalf("at step %d the share is %+v", step, s)
		}
	}
}
