package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// kinds lists what happened to one reservation.
func kinds(events []call.Event, id string) (list []call.EventKind) {
	for _, v := range events {
		if v.Reservation.ID == id {
			list = append(list, v.Kind)
		}
	}
	return list
}

func TestACutMovesReservationsToTheirProtectionAndLinkUpMovesThemBack(t *testing.T) {
	c := newCluster(t, network{})
	var before call.Reservation
	for range 30 {
		before = c.must(0, c.reserve("tv", 20*mbps))
		c.must(0, c.reserve("tv", 25*mbps, inGroup("news")))
	}
	bare := c.must(0, c.reserve("bare", mbps))
	c.setDown(mainLink, true)
	c.Run(200 * tick)
	c.uses(0, 625*mbps, mbps, 625*mbps)
	if after := c.get(0, before.ID); !slices.Equal(after.Links, []string{"up", "spare"}) || after.Path != "tv" || after.Expires != before.Expires || after.Stranded {
		t.Fatalf("%+v has become %+v", before, after)
	}
	if !c.get(0, bare.ID).Stranded || c.node(0).Edge().Stranded != 1 {
		t.Fatal("a reservation without protection is not stranded")
	}
	rejected(t, c.ask(0, c.reserve("bare", mbps)), call.LinkDown, "main", "")
	rejected(t, c.ask(0, call.Request{Op: call.Extend, ID: bare.ID, TTL: 2 * hour}), call.LinkDown, "main", "")
	if fresh := c.must(0, c.reserve("tv", mbps)); fresh.Links[1] != "spare" {
		t.Fatalf("a new reservation is %+v", fresh)
	}

	c.setDown(mainLink, false)
	c.Run(200 * tick)
	c.uses(0, 626*mbps, 627*mbps, 0)

	events, _ := c.events(call.EventCursor{})
	for id, want := range map[string][]call.EventKind{
		bare.ID:   {call.Admitted, call.Stranded, call.Changed},
		before.ID: {call.Admitted, call.Moved, call.Moved},
		"r2":      {call.Admitted, call.Moved, call.Moved},
	} {
		if got := kinds(events, id); !slices.Equal(got, want) {
			t.Errorf("%s has the events %v; want %v", id, got, want)
		}
	}
}

func TestImportantClassesOfAllEdgesMoveFirstAndTheRestAsRoomIsMade(t *testing.T) {
	c := newCluster(t, network{spare: "400Mbps", classes: "[{id: call}, {id: tv}]"})
	var calls []call.Reservation
	for range 30 {
		c.must(0, c.reserve("tv", 10*mbps))
		calls = append(calls, c.must(1, c.reserve("tv", 10*mbps, inClass("call"))))
	}
	c.setDown(mainLink, true)
	c.Run(2 * time.Second)
	c.uses(1, 300*mbps, 0, 300*mbps)
	if stranded := c.node(0).Edge().Stranded; stranded < 20 || stranded > 22 || len(c.list(0, "")) != 30 {
		t.Fatalf("%d of the 30 are stranded where 10 fit", stranded)
	}
	c.reboot()

	// Room goes to what is stranded, although a new request comes in the same step.
	moved := slices.DeleteFunc(c.list(0, ""), func(r call.Reservation) bool { return r.Stranded })
	if a := c.askAll(0, call.Request{Op: call.Release, ID: moved[0].ID}, c.reserve("alt", mbps)); a[1].Outcome != call.Rejected {
		t.Fatalf("a new request overtook the stranded ones: %+v", a[1])
	}
	c.release(1, calls...)
	c.within(3*time.Second, "all have moved", func() bool { return c.node(0).Edge().Stranded == 0 })
	c.uses(0, 290*mbps, 0, 290*mbps)

	events, _ := c.events(call.EventCursor{})
	for _, r := range c.list(0, "") {
		got := kinds(events, r.ID)
		if !slices.Equal(got, []call.EventKind{call.Admitted, call.Moved}) && !slices.Equal(got, []call.EventKind{call.Admitted, call.Stranded, call.Moved}) {
			t.Errorf("%s has the events %v", r.ID, got)
		}
	}
}

func TestAStrandedReservationThatCannotFitBlocksNewRequestsAndNoSmallerMove(t *testing.T) {
	c := newCluster(t, network{spare: "400Mbps"})
	large := c.must(0, c.reserve("tv", 500*mbps))
	for id := range unit.NodeID(2) {
		c.must(id, c.reserve("tv", 150*mbps))
	}
	c.setDown(mainLink, true)
	c.Run(3 * time.Second)
	for id := range unit.NodeID(2) {
		if used := c.share(id, spare).Used; used != 150*mbps {
			t.Errorf("edge %d has moved %d kbps", id, used)
		}
		if a := c.askAll(id, c.reserve("alt", 10*mbps, waiting))[0]; a.Reason != call.LinkFull {
			t.Errorf("on a link that carries twice its capacity, edge %d answers %+v", id, a)
		}
	}
	c.release(0, large)
	c.Run(time.Second)
	c.must(1, c.reserve("alt", 80*mbps))
}

func TestStrandedTelevisionLeavesTheBandOfCallsAlone(t *testing.T) {
	c := newCluster(t, network{up: "10Gbps", classes: "[{id: call}, {id: tv, up_to: 80%}]"})
	c.fill(0, "alt", 25*mbps)
	var stranded []call.Reservation
	for id := range unit.NodeID(usualEdges) {
		stranded = append(stranded, c.must(id, c.reserve("tv", 25*mbps)))
	}
	c.setDown(mainLink, true)
	c.Run(5 * time.Second)
	calls, _ := c.fill(0, "alt", 2*mbps, inClass("call"))
	if held := c.share(0, spare).Used; held < 950*mbps {
		t.Fatalf("%d calls took the link only to %d", len(calls), held)
	}

	c.release(0, c.list(0, "")...)
	c.Run(3 * time.Second)
	for id, r := range stranded[1:] {
		if c.get(unit.NodeID(id+1), r.ID).Stranded {
			t.Fatalf("%s has not moved although there is room", r.ID)
		}
	}
}

func TestACutIsRememberedThroughRestartsAndLostDisks(t *testing.T) {
	c := newCluster(t, network{})
	away := c.follower()
	c.setDown(mainLink, true)
	c.Run(time.Second)
	c.cutOff[away] = true
	c.Machines[away].Kill()
	c.start(away)
	c.Run(100 * tick)
	rejected(t, c.ask(away, c.reserve("bare", 64)), call.LinkDown, "main", "")

	c.cutOff[away] = false
	c.wipe(away)
	if a := c.ask(away, c.reserve("bare", 64, waiting)); a.Outcome != call.Rejected || !c.share(away, mainLink).Down {
		t.Fatalf("after a lost disk the answer is %+v", a)
	}
}

func TestStrandedReservationsGetAFullLinksRoomBeforeAnyEdgesNewRequests(t *testing.T) {
	for seed := range uint64(5) {
		c := startCluster(t, network{up: "10Gbps", main: "10Gbps", spare: "5Gbps", classes: threeClasses}, 0, seed)
		var own []call.Reservation
		for range 100 {
			own = append(own, c.must(0, c.reserve("alt", 25*mbps)))
			c.must(1, c.reserve("tv", 25*mbps))
			c.must(2, c.reserve("tv", 25*mbps))
		}
		c.setDown(mainLink, true)
		c.Run(3 * time.Second)
		for _, stranded := range []int{120, 80} {
			for range 100 {
				for _, id := range []unit.NodeID{1, 3} {
					if a := c.ask(id, c.reserve("alt", 8*mbps, waiting)); a.Reason != call.LinkFull {
						t.Fatalf("seed %d: with %d stranded, a new request at e%d is answered %+v", seed, c.node(1).Edge().Stranded+c.node(2).Edge().Stranded, id, a)
					}
				}
				c.Run(10 * tick)
			}
			if got := c.node(1).Edge().Stranded + c.node(2).Edge().Stranded; got != stranded {
				t.Fatalf("seed %d: %d are stranded; want %d", seed, got, stranded)
			}
			for _, r := range own[:40] {
				c.send(0, call.Request{Op: call.Release, ID: r.ID})
			}
		}
	}
}

func TestRoomThatIsFreedInPartsAtSeveralEdgesMovesAStrandedReservation(t *testing.T) {
	c := newCluster(t, network{spare: "100Mbps"})
	c.must(0, c.reserve("alt", 70*mbps))
	var parts []call.Reservation
	for id := range unit.NodeID(2) {
		parts = append(parts, c.must(id, c.reserve("alt", 15*mbps)))
		c.must(id, c.reserve("tv", 25*mbps))
	}
	c.setDown(mainLink, true)
	c.Run(3 * time.Second)
	c.release(0, parts[0])
	c.release(1, parts[1])
	// The steward hears of the parts only with the next renewals.
	c.within(15*time.Second, "one has moved", func() bool { return c.node(0).Edge().Stranded+c.node(1).Edge().Stranded == 1 })
}

// The link has too little free for the stranded one, but is not full, so the edge keeps nothing of it from smaller requests.
func TestANewRequestDoesNotTakeTheRoomThatAStrandedReservationWaitsFor(t *testing.T) {
	c := newCluster(t, network{spare: "100Mbps"})
	stranded, leaving := c.must(0, c.reserve("tv", 20*mbps)), c.must(0, c.reserve("alt", 25*mbps))
	c.must(0, c.reserve("alt", 65*mbps))
	c.setDown(mainLink, true)
	c.Run(3 * time.Second)
	if !c.get(0, stranded.ID).Stranded {
		t.Fatal("it has moved without room")
	}
	answers := c.askAll(0, call.Request{Op: call.Release, ID: leaving.ID}, c.reserve("tv", 22*mbps))
	c.Run(3 * time.Second)
	if c.get(0, stranded.ID).Stranded {
		t.Errorf("it is still stranded, and the new request got %+v", answers[1])
	}
}
