package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// In these tests a break leaves room beside the fence for only a part of what it has restored.

const sessionRate = 10 * mbps

func (c *cluster) openSessions(path string, count int, edits ...func(*call.Request)) (held []call.Reservation) {
	for range count {
		held = append(held, c.must(0, c.reserve(path, sessionRate, edits...)))
	}
	return held
}

// renewSome asks once for each, and returns those that were renewed.
func (c *cluster) renewSome(held []call.Reservation) (renewed []call.Reservation) {
	for _, r := range held {
		if c.ask(0, extending(r)).Outcome == call.OK {
			renewed = append(renewed, r)
		}
	}
	return renewed
}

// expectRoomUsed demands that so many sessions are all that fit beside the fences on a link or limit.
func (c *cluster) expectRoomUsed(link unit.LinkID, capacity unit.Kbps, sessions int) {
	c.t.Helper()
	if fit := int((capacity - c.share(0, link).Fenced) / sessionRate); sessions != fit || fit == 0 {
		c.t.Fatalf("%d sessions renew, and %d fit beside the fence: %+v", sessions, fit, c.share(0, link))
	}
}

func TestAsManySessionsRenewAsFitBesideTheFence(t *testing.T) {
	c := newCluster(t, network{})
	held := c.openSessions("tv", 60)
	c.doubt()
	c.list(0, "") // A reader takes no room.
	slices.Reverse(held)
	c.expectOutcome(c.reserve("tv", mbps), call.Rejected)
	renewed := c.renewSome(held)
	tightest := up
	if c.share(0, mainLink).Fenced > c.share(0, up).Fenced {
		tightest = mainLink
	}
	c.expectRoomUsed(tightest, 1000*mbps, len(renewed))
	for i, r := range held {
		if want := i < len(renewed); c.get(0, r.ID).Unconfirmed == want || (c.ask(0, extending(r)).Outcome == call.OK) != want {
			t.Fatalf("the first %d were renewed, and number %d is %+v", len(renewed), i, c.get(0, r.ID))
		}
	}
	c.release(0, renewed[0])
	c.Run(time.Second)
	c.atOnce(0, extending(held[len(held)-1]))
}

func TestAsManySessionsRenewAsFitTheirClassLimit(t *testing.T) {
	for seed := range uint64(10) {
		c := startCluster(t, network{classes: "[{id: call}, {id: tv, up_to: 50%}]"}, 0, seed)
		held, renewed := c.openSessions("bare", 30, inClass("tv")), 0
		c.doubt()
		for _, r := range held {
			a := c.ask(0, extending(r))
			if a.Reason == call.QuotaOnItsWay { // The last of the room may have to be recalled from another edge.
				c.Run(a.RetryAfter)
				a = c.ask(0, extending(r))
			}
			if a.Outcome == call.OK {
				renewed++
			}
		}
		for _, limit := range c.node(0).Plan().Limits {
			if limit.Link == mainLink {
				c.expectRoomUsed(limit.ID, limit.Capacity, renewed)
			}
		}
		c.must(0, c.reserve("bare", sessionRate, inClass("call")))
	}
}

func TestTheMostImportantClassRenewsFirstAfterABreak(t *testing.T) {
	c := newCluster(t, network{classes: "[{id: call}, {id: tv}]"})
	tv, calls := c.openSessions("bare", 55, inClass("tv")), c.openSessions("bare", 5, inClass("call"))
	c.doubt()
	viewers := c.renewSome(tv)
	if renewed := c.renewSome(calls); len(renewed) != len(calls) {
		t.Fatalf("%d of %d calls renew, after %d viewers", len(renewed), len(calls), len(viewers))
	}
	c.expectRoomUsed(mainLink, 1000*mbps, len(viewers)+len(calls))
}

func TestAGroupTakesTheRoomBesideTheFenceOnce(t *testing.T) {
	c := newCluster(t, network{})
	held := c.openSessions("bare", 120, inPairs())
	c.doubt()
	renewed := c.renewSome(held)
	c.expectRoomUsed(mainLink, 1000*mbps, len(renewed)/2)
	c.atOnce(0, c.reserve("bare", sessionRate, inGroup(renewed[0].Group)))
	c.expectOutcome(c.reserve("bare", sessionRate, inGroup(held[len(held)-1].Group)), call.Rejected)
}

func TestAFencedEdgeHoldsNoMoreOfALinkThanItsOtherLinksLetItRenew(t *testing.T) {
	for name, taken := range map[string]unit.Kbps{"by its fence": 0, "by another edge too": 100 * mbps} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{main: "2Gbps", tv: "[up, main]"})
			held := c.openSessions("tv", 60)
			if taken > 0 {
				c.must(1, c.reserve("tv", taken))
			}
			c.doubt()
			room := 1000*mbps - taken - c.share(0, up).Fenced
			renewed := slices.DeleteFunc(held, func(r call.Reservation) bool { return !c.insist(extending(r)) }) // Another edge's slack comes only on request.
			c.expectRoomUsed(up, 1000*mbps-taken, len(renewed))
			others, _ := c.fill(1, "bare", sessionRate)
			if idle := 2000*mbps - taken - c.share(0, mainLink).Fenced - unit.Kbps(len(others))*sessionRate; idle > room+sessionRate {
				t.Fatalf("%d kbps are kept from another edge, for sessions of which %d can renew", idle, room)
			}
			c.Run(12 * time.Second) // The last asks lapse.
			moved := c.node(0).Edge().Moved
			if c.Run(5 * time.Second); c.node(0).Edge().Moved != moved {
				t.Errorf("quota goes on moving with no request")
			}
			c.release(1, others...)
			c.Run(time.Second)
			c.must(0, c.reserve("bare", 100*mbps))
		})
	}
}

func TestSessionsThatHaveRenewedBesideAFenceGoOnAfterARestart(t *testing.T) {
	c := newCluster(t, network{})
	held := c.openSessions("bare", 60)
	c.doubt()
	c.atOnce(0, regaining(held[0])) // No log has this, and its room must not be given again.
	renewed := c.renewSome(held[1:])
	for range 2 {
		c.reboot()
		c.Run(time.Second)
		again := c.renewSome(held[1:])
		if !slices.EqualFunc(again, renewed, func(a, b call.Reservation) bool { return a.ID == b.ID }) {
			t.Fatalf("%d renew, where %d did", len(again), len(renewed))
		}
		c.expectRoomUsed(mainLink, 1000*mbps, 1+len(again))
	}
}

func TestSessionsThatHaveYetToRenewBesideAFenceCanAfterARestart(t *testing.T) {
	c := newCluster(t, network{})
	held := c.openSessions("bare", 60)
	c.doubt()
	c.reboot()
	c.Run(time.Second)
	c.expectRoomUsed(mainLink, 1000*mbps, len(c.renewSome(held)))
}

// The fence's amount is then in use by what was really live, and the edge cannot tell which that is.
func TestAnEndedFenceCoversNoPartOfWhatWasRestored(t *testing.T) {
	c := newCluster(t, network{})
	c.must(0, c.reserve("bare", 300*mbps))
	released := c.restoreWhatWasGivenAway(600 * mbps)
	c.Run(time.Second)
	c.expectOutcome(rated(released, 200*mbps), call.Rejected)
}

func TestWhatIsConfirmedAfterABreakAlwaysFitsTheQuota(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := startCluster(t, network{spare: "300Mbps", classes: threeClasses}, 0, seed)
			var held []call.Reservation
			for c.share(0, mainLink).Used < 600*mbps {
				class, group := pick(c, "tv", "call", "emergency"), pick(c, "", "", "news", "sport")
				held = append(held, c.must(0, c.reserve(pick(c, "tv", "bare"), pick[unit.Kbps](c, 8, 25, 90)*mbps, inClass(class), inGroup(group))))
			}
			c.doubt()
			request := func() call.Request {
				r := c.randomRequest()
				if r.Wait = 0; r.Op != call.Reserve && r.Op != call.Release {
					r.ID = pick(c, held...).ID
				}
				if r.TTL != 0 {
					r.TTL = pick(c, time.Minute, hour)
				}
				return r
			}
			lastWord := func() call.Request {
				r := pick(c, held...)
				return atomically(request(), call.Request{Op: call.Modify, ID: r.ID, Group: pick(c, "news", "over")}, about(r, call.Release), request())
			}
			confirmed, inPart := map[string]bool{}, 0
			for range 150 {
				c.ask(0, pick(c, request, request, lastWord, func() call.Request { return atomically(request(), request(), request()) })())
				c.Run(10 * tick)
				live := slices.DeleteFunc(c.list(0, ""), func(r call.Reservation) bool {
					if r.Unconfirmed && confirmed[r.ID] {
						t.Fatalf("%+v was confirmed before", r)
					}
					confirmed[r.ID] = !r.Unconfirmed
					return r.Unconfirmed
				})
				fits := func(id, link unit.LinkID, class int) {
					if s, use := c.share(0, id), c.listedUse(live, link, class); use > s.Quota {
						t.Fatalf("%d kbps are confirmed on %+v", use, s)
					} else if use > 0 && s.Used > s.Quota {
						inPart++
					}
				}
				for link := range spare + 1 {
					fits(link, link, 0)
				}
				for _, l := range c.node(0).Plan().Limits {
					fits(l.ID, l.Link, l.Class)
				}
			}
			if inPart == 0 {
				t.Error("nothing was confirmed on an overdrawn link")
			}
		})
	}
}

// The shared link has room, but holds no quota for the sessions that the uplink bars.
func TestALinkWithRoomFetchesQuotaBesideSessionsThatCannotRenew(t *testing.T) {
	const large = 6000 * mbps
	for name, request := range map[string]func(c *cluster, restored call.Reservation) call.Request{
		"a batch": func(c *cluster, _ call.Reservation) call.Request {
			return atomically(c.reserve("bare", large), c.reserve("bare", large))
		},
		"a batch that renews too": func(c *cluster, restored call.Reservation) call.Request {
			return atomically(c.reserve("bare", large), extending(restored))
		},
		"a raise": func(_ *cluster, restored call.Reservation) call.Request { return rated(restored, large) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{main: "20Gbps", tv: "[up, main]"})
			c.openSessions("tv", 70)
			restored := c.openSessions("bare", 1)[0]
			c.doubt()
			r := request(c, restored)
			r.Wait = time.Second
			if a := c.ask(0, r); a.Outcome != call.OK || a.Reservation.Unconfirmed {
				t.Fatalf("it gets %+v on %+v", a, c.share(0, mainLink))
			}
		})
	}
}

func TestABatchTakesNoRoomFromTheUnconfirmedSessionsThatItReleases(t *testing.T) {
	for name, n := range map[string]network{"on the link that bars them": {}, "on another": {main: "2Gbps", tv: "[up, main]"}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, n)
			held := c.openSessions("tv", 70)
			c.doubt()
			renewed := len(c.renewSome(held))
			c.fill(1, "bare", mbps)
			c.expectOutcome(inPlaceOf(held[renewed:], c.reserve("bare", 2*sessionRate)), call.Rejected)
		})
	}
	t.Run("while their quota is awaited", func(t *testing.T) {
		c := newCluster(t, network{})
		held := c.openSessions("bare", 30)
		c.Run(2 * time.Second)
		c.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			_, report := m.(*wire.Report)
			return from == 0 && report
		}
		c.Machines[0].PowerOff()
		c.Machines[0].Disk.Wipe()
		c.start(0)
		c.Run(3 * time.Second)
		if s := c.share(0, mainLink); s.Quota >= 200*mbps {
			t.Fatalf("it awaits too little: %+v", s)
		}
		c.expectOutcome(inPlaceOf(held, c.reserve("bare", 200*mbps)), call.Rejected)
	})
}

func inPlaceOf(held []call.Reservation, r call.Request) call.Request {
	var parts []call.Request
	for _, old := range held {
		parts = append(parts, about(old, call.Release))
	}
	return atomically(append(parts, r)...)
}
