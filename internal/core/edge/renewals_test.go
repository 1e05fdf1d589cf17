package edge_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
)

const sessionRate = 5 * mbps

// soleCluster has three links of 1 Gbps that only the first edge uses. Its path tv lies on main, and is protected by spare.
func soleCluster(t *testing.T) *cluster {
	return foundCluster(t, solePaths(t, "tv: {links: [main], protect: [spare]}, alt: [spare], side: [up]"), 0, 1)
}

func solePaths(t *testing.T, paths string) *topology.Topology {
	return soleTopology(t, "", paths)
}

func soleTopology(t *testing.T, settings, paths string) *topology.Topology {
	text := settings + "\nmax_ttl: 2h\nlinks:\n"
	for _, name := range append(linkNames, "other") {
		text += fmt.Sprintf("  - {id: %s, capacity: 1Gbps}\n", name)
	}
	var edges strings.Builder
	for i := 1; i < usualEdges; i++ {
		fmt.Fprintf(&edges, "  - {id: e%d, paths: {tv: [other]}}\n", i)
	}
	text += "edges:\n  - {id: e0, paths: {" + paths + "}}\n" + edges.String()
	parsed, err := topology.Parse("test", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

// sessionsOn fills so many percent of a path.
func (c *cluster) sessionsOn(path string, percent int, edits ...func(*call.Request)) (held []call.Reservation) {
	for range 2 * percent {
		held = append(held, c.must(0, c.reserve(path, sessionRate, append(edits, waiting)...)))
	}
	return held
}

// insist repeats a request while quota may be on its way.
func (c *cluster) insist(r call.Request) (a call.Answer) {
	for range 5 {
		if a = c.ask(0, r); a.Outcome == call.OK {
			break
		}
		c.Run(30 * tick)
	}
	return a
}

// lapsing tries to renew each, and counts those that cannot.
func (c *cluster) lapsing(held []call.Reservation) (lapsed int) {
	for _, r := range held {
		if c.insist(call.Request{Op: call.Extend, ID: r.ID, TTL: 2 * hour}).Outcome != call.OK {
			lapsed++
		}
	}
	return lapsed
}

func (c *cluster) renewAll(held []call.Reservation) {
	c.t.Helper()
	if lapsed := c.lapsing(held); lapsed > 0 {
		c.t.Fatalf("%d of %d sessions cannot renew", lapsed, len(held))
	}
}

func (c *cluster) doubtAndSettle() {
	c.doubt()
	c.Run(call.DeadTime)
}

func TestChangesOfRestoredReservationsLeaveRoomForRenewals(t *testing.T) {
	for name, change := range map[string]func(*cluster) (held []call.Reservation){
		"a raise": func(c *cluster) []call.Reservation {
			held := c.sessionsOn("tv", 40)
			c.doubtAndSettle()
			for _, r := range held[:40] {
				c.insist(call.Request{Op: call.Modify, ID: r.ID, Rate: 3 * sessionRate})
			}
			return held
		},
		"another route": func(c *cluster) []call.Reservation {
			held, others := c.sessionsOn("tv", 40), c.sessionsOn("side", 30)
			c.doubtAndSettle()
			for _, r := range others {
				c.insist(call.Request{Op: call.Modify, ID: r.ID, Path: "tv"})
			}
			return append(held, others...)
		},
		"another channel": func(c *cluster) []call.Reservation {
			held := c.sessionsOn("tv", 80, inPairs())
			c.doubtAndSettle()
			for i := 0; i < 80; i += 2 {
				if i%4 == 0 { // The last restored member frees nothing either, if its channel stays.
					c.renewAll(held[i+1 : i+2])
				}
				c.insist(call.Request{Op: call.Modify, ID: held[i].ID, Group: held[i].ID})
			}
			return held
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := soleCluster(t)
			c.renewAll(change(c))
		})
	}
}

func TestAChangeThatTakesNoMoreThanItsRenewalIsNotBehindTheOthers(t *testing.T) {
	c := soleCluster(t)
	held := c.sessionsOn("tv", 60)
	pair := []call.Reservation{c.must(0, c.reserve("tv", sessionRate, inGroup("a"))), c.must(0, c.reserve("tv", sessionRate, inGroup("a")))}
	alone := c.must(0, c.reserve("tv", sessionRate, inGroup("b")))
	c.must(0, c.reserve("tv", sessionRate, inGroup("c")))
	c.doubtAndSettle()
	for _, r := range []call.Request{
		{ID: held[0].ID, Rate: sessionRate / 2}, {ID: held[1].ID, Group: "d"}, {ID: alone.ID, Group: "e"}, {ID: pair[0].ID, Group: "c"},
	} {
		r.Op = call.Modify
		if a := c.insist(r); a.Outcome != call.OK {
			t.Errorf("%+v is answered %+v", r, a)
		}
	}
}

func TestHangUpsGiveAwayNoRoomThatIsAssured(t *testing.T) {
	for _, path := range []string{"side", "tv"} {
		t.Run(path, func(t *testing.T) {
			c := soleCluster(t)
			held := c.sessionsOn("tv", 40)
			var calls []call.Reservation
			for range 100 {
				calls = append(calls, c.must(0, c.reserve(path, 64, waiting)))
			}
			c.doubtAndSettle()
			c.release(0, calls...)
			if admitted, _ := c.fill(0, "tv", sessionRate); len(admitted) == 0 {
				t.Error("none was admitted to the room that is left")
			}
			c.renewAll(held)
		})
	}
}

func TestWhatAnEdgeHasLostIsNotBehindTheRenewals(t *testing.T) {
	for name, story := range map[string]func(*cluster, call.Reservation) call.Request{
		"an admit": func(c *cluster, _ call.Reservation) call.Request {
			return regaining(c.loseDiskAfter(func() call.Reservation { return c.must(0, c.reserve("tv", sessionRate)) }))
		},
		"a raise": func(c *cluster, own call.Reservation) call.Request {
			raise := call.Request{Op: call.Modify, ID: own.ID, Rate: 2 * sessionRate}
			raised := c.loseDiskAfter(func() call.Reservation { return c.must(0, raise) })
			c.Run(time.Second)
			raise.Revision = c.insist(extending(raised)).Reservation.Revision
			return raise
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := soleCluster(t)
			held := c.sessionsOn("tv", 40)
			c.Run(2 * time.Second)
			mend := story(c, held[0])
			c.Run(call.DeadTime)
			c.fill(0, "tv", sessionRate)
			if a := c.insist(mend); a.Outcome != call.OK {
				t.Fatalf("it is answered %+v", a)
			}
			if a := c.insist(call.Request{Op: call.Modify, ID: mend.ID, Rate: 3 * sessionRate}); a.Outcome == call.OK {
				t.Error("a further raise went before the renewals")
			}
			c.renewAll(held)
		})
	}
}

func TestReservationsThatLeaveACutLinkDisplaceNoRestoredOnes(t *testing.T) {
	for name, ask := range map[string]call.Request{
		"moved":   {Op: call.Get},
		"renewed": {Op: call.Extend, TTL: 2 * hour},
		"raised":  {Op: call.Modify, Rate: 2 * sessionRate},
	} {
		t.Run(name, func(t *testing.T) {
			c := soleCluster(t)
			held := c.sessionsOn("alt", 40)
			c.doubtAndSettle()
			cut := c.sessionsOn("tv", 30)
			c.setDown(mainLink, true)
			c.Run(3 * time.Second)
			for _, r := range cut {
				ask.ID = r.ID
				c.insist(ask)
			}
			c.renewAll(held)
			c.Run(3 * time.Second)
			if s := c.share(0, spare); s.Fenced+s.Used < 980*mbps {
				t.Errorf("the moves have left room unused: %+v", s)
			}
		})
	}
}

// inPairs gives each channel two viewers.
func inPairs() func(*call.Request) {
	viewers := 0
	return func(r *call.Request) { r.Group, viewers = fmt.Sprint("channel", viewers/2), viewers+1 }
}

func everyOther(held []call.Reservation) (half []call.Reservation) {
	for i := 0; i < len(held); i += 2 {
		half = append(half, held[i])
	}
	return half
}

func TestAViewerWhoHasRenewedFreesNoStreamThatRestoredOnesNeed(t *testing.T) {
	for name, story := range map[string]struct{ percent, least, most int }{
		"with little room":   {80, 1, 20},
		"with room for some": {60, 20, 40},
		"with room for all":  {36, 36, 36},
	} {
		t.Run(name, func(t *testing.T) {
			c := soleCluster(t)
			held := c.sessionsOn("tv", story.percent, inPairs())
			c.doubtAndSettle()
			c.renewAll(everyOther(held))
			changed := c.zap(everyOther(held))
			c.renewAll(held)
			if changed < story.least || changed > story.most {
				t.Errorf("%d have changed channel", changed)
			}
		})
	}
}

func TestAChannelThatHasBeenRenewedCountsOnceAgainstMoves(t *testing.T) {
	c := soleCluster(t)
	viewers, cut := c.sessionsOn("alt", 40, inPairs()), c.sessionsOn("tv", 20)
	c.doubtAndSettle()
	c.renewAll(everyOther(viewers))
	c.setDown(mainLink, true)
	c.Run(3 * time.Second)
	c.renewAll(cut)
	c.renewAll(viewers)
}

func TestAChannelWhoseRenewedViewersHaveLeftKeepsItsRoomFromMoves(t *testing.T) {
	c := soleCluster(t)
	viewers := c.sessionsOn("alt", 80, inPairs())
	c.doubtAndSettle()
	c.renewAll(everyOther(viewers))
	c.release(0, everyOther(viewers)...)
	c.sessionsOn("tv", 30)
	c.setDown(mainLink, true)
	c.Run(3 * time.Second)
	c.renewAll(everyOther(viewers[1:]))
}

func TestNoRoomIsKeptFromMovesForThoseThatRenewElsewhere(t *testing.T) {
	for _, renewedFirst := range []bool{false, true} {
		c := soleCluster(t)
		leaving, coming := c.sessionsOn("alt", 40), c.sessionsOn("tv", 40)
		c.doubtAndSettle()
		if renewedFirst {
			c.renewAll(coming)
		}
		c.applyTopology(solePaths(t, "tv: [spare], alt: [up], side: [main]"))
		c.Run(3 * time.Second)
		if renewedFirst && c.share(0, spare).Used < 400*mbps {
			t.Errorf("some are left stranded: %+v", c.share(0, spare))
		}
		c.renewAll(coming)
		c.renewAll(leaving)
	}
}

func (c *cluster) expectSomeToLapse(held []call.Reservation) {
	c.t.Helper()
	if c.lapsing(held) == 0 {
		c.t.Fatal("all can renew, so this is no longer a known issue")
	}
	c.t.Log("expected to fail: restored reservations find no room to renew")
}

func TestKnownIssueRegainsAfterNewcomersTakeTheRoomOfRestoredReservations(t *testing.T) {
	c := soleCluster(t)
	held := c.sessionsOn("tv", 24)
	c.release(0, c.sessionsOn("tv", 16)...) // They fetch the quota.
	c.Run(200 * time.Millisecond)
	var lost []call.Reservation
	c.loseDiskAfter(func() call.Reservation {
		lost = c.sessionsOn("tv", 16)
		return lost[0]
	})
	c.Run(call.DeadTime + 5*time.Second)
	c.fill(0, "tv", sessionRate)
	for _, r := range lost {
		c.insist(regaining(r))
	}
	c.expectSomeToLapse(held)
}

func TestAChannelKeepsItsRoomFromMovesThoughSomeOfItsViewersLeaveTheLink(t *testing.T) {
	c := soleCluster(t)
	c.applyTopology(solePaths(t, "tv: [main], alt: [spare], side: [spare], rest: [up]"))
	staying := c.sessionsOn("alt", 80, inPairs())
	c.sessionsOn("side", 80, inPairs())
	c.doubtAndSettle()
	c.sessionsOn("tv", 30)
	c.applyTopology(solePaths(t, "tv: [spare], alt: [spare], side: [up], rest: [main]"))
	c.Run(3 * time.Second)
	c.renewAll(staying)
}

func TestKnownIssueAChannelOnTwoPathsCountsTwiceAgainstMovesWhileOtherChannelsLeave(t *testing.T) {
	c := soleCluster(t)
	c.applyTopology(solePaths(t, "tv: [main], alt: [spare], twin: [spare], side: [spare], rest: [up]"))
	c.sessionsOn("alt", 40, inPairs())
	c.sessionsOn("twin", 40, inPairs())
	c.sessionsOn("side", 20, ownChannel)
	coming := c.sessionsOn("tv", 20)
	c.doubtAndSettle()
	c.applyTopology(solePaths(t, "tv: [spare], alt: [spare], twin: [spare], side: [up], rest: [main]"))
	c.Run(3 * time.Second)
	c.expectSomeToLapse(coming)
}

// ownChannel gives each viewer a channel that nobody else watches.
func ownChannel(r *call.Request) { r.Group = r.ID }

// zap takes each viewer to a channel of its own, and counts those that get there.
func (c *cluster) zap(viewers []call.Reservation) (changed int) {
	for _, r := range viewers {
		if c.insist(call.Request{Op: call.Modify, ID: r.ID, Group: r.ID}).Outcome == call.OK {
			changed++
		}
	}
	return changed
}

func TestNoRoomIsKeptFromMovesForThoseThatCannotRenew(t *testing.T) {
	c := foundCluster(t, solePaths(t, "tv: {links: [main], protect: [spare]}, both: [main, spare], side: [up]"), 0, 1)
	c.sessionsOn("both", 40)
	protected := c.sessionsOn("tv", 40)
	c.doubtAndSettle()
	c.setDown(mainLink, true)
	c.Run(3 * time.Second)
	c.renewAll(protected)
}

func TestKnownIssueMovesTakeTheRoomOfThoseThatGetAWayRoundACutLater(t *testing.T) {
	const paths = "tv: {links: [main], protect: [spare]}, both: [%s, spare], side: [up]"
	c := foundCluster(t, solePaths(t, fmt.Sprintf(paths, "main")), 0, 1)
	rerouted, protected := c.sessionsOn("both", 40), c.sessionsOn("tv", 40)
	c.doubtAndSettle()
	c.setDown(mainLink, true)
	c.Run(3 * time.Second)
	c.renewAll(protected)
	c.applyTopology(solePaths(t, fmt.Sprintf(paths, "up")))
	c.Run(3 * time.Second)
	c.renewAll(rerouted[:10])
	c.expectSomeToLapse(rerouted)
}

func limitedCluster(t *testing.T, limit string) *cluster {
	classes := "classes: [{id: call}, {id: tv, up_to: " + limit + "}]"
	return foundCluster(t, soleTopology(t, classes, "tv: {links: [main], protect: [spare]}, alt: [spare], side: [up]"), 0, 1)
}

func TestARenewedChannelCountsOnceUnderALimit(t *testing.T) {
	c := limitedCluster(t, "90%")
	held := c.sessionsOn("tv", 56, inPairs())
	c.doubtAndSettle()
	c.renewAll(everyOther(held))
	if changed := c.zap(everyOther(held)[:10]); changed != 10 {
		t.Errorf("%d of 10 have changed channel", changed)
	}
	c.renewAll(held)
}

func TestStreamsOutsideALimitLeaveItsRoomKept(t *testing.T) {
	for _, edits := range [][]func(*call.Request){nil, {ownChannel}} {
		c := limitedCluster(t, "50%")
		calls := c.sessionsOn("alt", 32, inPairs(), inClass("call"))
		cut, staying := c.sessionsOn("tv", 20), c.sessionsOn("alt", 16, edits...)
		c.doubtAndSettle()
		c.renewAll(append(cut, everyOther(calls)...))
		c.setDown(mainLink, true)
		c.Run(3 * time.Second)
		c.renewAll(staying)
	}
}

// stayBesideLeavingStreams restores sessions on spare. Others then come to it, while partly renewed channels should leave and find no room.
func stayBesideLeavingStreams(t *testing.T, edits ...func(*call.Request)) (*cluster, []call.Reservation) {
	c := foundCluster(t, solePaths(t, "tv: [main], alt: [spare], side: [spare], rest: [up]"), 0, 1)
	viewers, staying := c.sessionsOn("side", 40, inPairs()), c.sessionsOn("alt", 20, edits...)
	coming := c.sessionsOn("tv", 30)
	c.sessionsOn("rest", 90)
	c.doubtAndSettle()
	c.renewAll(append(coming, everyOther(viewers)...))
	c.applyTopology(solePaths(t, "tv: [spare], alt: [spare], side: [up], rest: [up], idle: [main]"))
	c.Run(3 * time.Second)
	return c, staying
}

func TestStreamsThatLeaveALinkLeaveTheRoomOfSessionsKept(t *testing.T) {
	c, staying := stayBesideLeavingStreams(t)
	c.renewAll(staying)
}

func TestStreamsThatLeaveALinkLeaveTheRoomOfOtherChannelsKept(t *testing.T) {
	c, staying := stayBesideLeavingStreams(t, ownChannel)
	c.renewAll(staying)
}

func TestAChannelThatHasBeenRenewedCountsOnceAgainstMovesWhileOthersLeave(t *testing.T) {
	c := foundCluster(t, solePaths(t, "tv: [main], alt: [spare], side: [spare], rest: [up]"), 0, 1)
	viewers, leaving := c.sessionsOn("alt", 40, inPairs()), c.sessionsOn("side", 20, ownChannel)
	coming := c.sessionsOn("tv", 28)
	c.doubtAndSettle()
	c.renewAll(everyOther(viewers))
	c.applyTopology(solePaths(t, "tv: [spare], alt: [spare], side: [up], rest: [main]"))
	c.Run(3 * time.Second)
	c.renewAll(slices.Concat(coming, viewers, leaving))
}

func TestAChangeOfChannelAfterACutLeavesTheRenewalsRoom(t *testing.T) {
	for name, story := range map[string]struct {
		renewsFirst bool
		othersOn    string
	}{
		"by a viewer who has renewed": {true, "tv"},
		"by one who has not":          {false, "tv"},
		"renewed, on another path":    {true, "side"},
		"restored, on another path":   {false, "side"},
	} {
		t.Run(name, func(t *testing.T) {
			c := foundCluster(t, solePaths(t, "tv: {links: [main], protect: [spare]}, alt: [spare], side: {links: [up], protect: [spare]}"), 0, 1)
			own := c.sessionsOn("alt", 16)
			zapping, others := c.sessionsOn("tv", 28, inTurn()), c.sessionsOn(story.othersOn, 28, inTurn())
			c.doubtAndSettle()
			c.renewAll(own)
			c.setDown(mainLink, true)
			c.setDown(up, true)
			c.Run(3 * time.Second)
			for _, r := range zapping {
				if one := []call.Reservation{r}; !story.renewsFirst || c.lapsing(one) == 0 {
					c.zap(one)
				}
			}
			c.renewAll(append(others, zapping...))
		})
	}
}

// inTurn gives each viewer the next channel.
func inTurn() func(*call.Request) {
	viewers := 0
	return func(r *call.Request) { r.Group, viewers = fmt.Sprint("channel", viewers), viewers+1 }
}

func TestAChannelThatHasFollowedACutCountsOnceAgainstChangesOfChannel(t *testing.T) {
	c := soleCluster(t)
	viewers := c.sessionsOn("tv", 50, inPairs())
	c.doubtAndSettle()
	c.renewAll(everyOther(viewers)[:20])
	c.setDown(mainLink, true)
	c.Run(3 * time.Second)
	c.renewAll(everyOther(viewers))
	if changed := c.zap(everyOther(viewers)); changed < 30 {
		t.Errorf("only %d have changed channel", changed)
	}
	c.renewAll(viewers)
}

// See journal/bug-a-change-of-channel-after-a-cut-takes-the-renewals-room.md.
func TestKnownIssueAChangeOfAChannelOnNinePathsTakesTheRenewalsRoomAfterACut(t *testing.T) {
	paths := "alt: [spare], side: [up]"
	for i := range 9 {
		paths += fmt.Sprintf(", tv%d: {links: [main], protect: [spare]}", i)
	}
	c := foundCluster(t, solePaths(t, paths), 0, 1)
	own, zapping := c.sessionsOn("alt", 16), c.sessionsOn("tv0", 28, inTurn())
	var others []call.Reservation
	for i := range 9 {
		others = c.sessionsOn(fmt.Sprint("tv", i), 28, inTurn())
	}
	c.doubtAndSettle()
	c.renewAll(own)
	c.setDown(mainLink, true)
	c.Run(3 * time.Second)
	for _, r := range zapping {
		if one := []call.Reservation{r}; c.lapsing(one) == 0 {
			c.zap(one)
		}
	}
	c.expectSomeToLapse(others)
}

// See journal/bug-renewals-room-is-miscounted-after-cuts-and-under-limits.md.
func TestKnownIssueARenewedChannelCountsTwiceUnderALimitThatIsAddedInDoubt(t *testing.T) {
	const paths = "tv: [main], alt: [spare], side: [up]"
	c := foundCluster(t, soleTopology(t, "classes: [{id: call}, {id: tv}]", paths), 0, 1)
	held := c.sessionsOn("tv", 56, inPairs())
	c.doubtAndSettle()
	c.renewAll(everyOther(held))
	c.applyTopology(soleTopology(t, "classes: [{id: call}, {id: tv, up_to: 90%}]", paths))
	c.Run(3 * time.Second)
	zapping := everyOther(held)[:10]
	if changed := c.zap(zapping); changed == len(zapping) {
		t.Fatal("all have changed channel, so this is no longer a known issue")
	}
	c.renewAll(held)
	if changed := c.zap(zapping); changed != len(zapping) {
		t.Fatalf("only %d changes fit once all have renewed", changed)
	}
	t.Log("expected to fail: changes of channel are rejected, though they fit beside every renewal")
}
