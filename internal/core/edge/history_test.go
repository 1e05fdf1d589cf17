package edge_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/commitlog"
)

func TestEventsAreExactAndInOrderAcrossRestarts(t *testing.T) {
	c := newCluster(t, network{classes: threeClasses})
	kept := c.must(0, c.reserve("tv", mbps, inClass("call"), inGroup("g"), ownedBy("home-1")))
	c.must(0, c.reserve("alt", mbps, lasting(time.Second), ownedBy("home-2")))
	c.must(0, c.reserve("alt", mbps, lasting(10*time.Second)))
	c.ask(0, c.reserve("alt", 5000*mbps))
	c.must(0, call.Request{Op: call.Modify, ID: kept.ID, Rate: 2 * mbps})
	c.must(0, call.Request{Op: call.Extend, ID: kept.ID, TTL: time.Second})
	c.Run(3 * time.Second)
	first, cursor := c.events(call.EventCursor{})

	c.Machines[0].PowerOff()
	c.Run(20 * time.Second)
	c.start(0)
	c.ready(0)
	c.release(0, kept, kept, call.Reservation{ID: "unknown"})
	c.reboot()
	rest, _ := c.events(cursor)
	all, _ := c.events(call.EventCursor{})
	if !reflect.DeepEqual(all, append(first, rest...)) {
		t.Fatalf("%+v and then %+v read back as %+v", first, rest, all)
	}
	var got []string
	for _, v := range all {
		r := v.Reservation
		got = append(got, fmt.Sprintf("%d %s %s %d %s/%s/%s", v.Kind, r.ID, r.Links, r.Rate, r.Class, r.Group, r.Owner))
	}
	if want := []string{
		"1 r1 [up main] 1000 call/g/home-1", "1 r2 [spare] 1000 tv//home-2", "1 r3 [spare] 1000 tv//", "2 r1 [up main] 2000 call/g/home-1",
		"6 r2 [spare] 1000 tv//home-2", "6 r3 [spare] 1000 tv//", "5 r1 [up main] 2000 call/g/home-1",
	}; !slices.Equal(got, want) {
		t.Fatalf("the events are %q; want %q", got, want)
	}
}

// churn admits and releases reservations on lists of links that are soon forgotten, 500 events at a time.
func (c *cluster) churn(events int) {
	for range events / 500 {
		var batch []call.Request
		for i := range 250 {
			r := c.reserve("", 1)
			r.Links = [][]string{{"up", "main"}, {"spare"}}[c.ids%2]
			if i > 0 {
				r.Path, r.Links = "tv", nil
			}
			batch = append(batch, r, call.Request{Op: call.Release, ID: r.ID})
		}
		c.askAll(0, batch...)
		c.Run(time.Second)
	}
}

func TestTheStatedEventsAreKeptThroughCompactions(t *testing.T) {
	c := newCluster(t, network{})
	for range 4 {
		c.churn(call.KeptEvents * 3 / 4)
		before, cursor := c.events(call.EventCursor{})
		c.reboot()
		after, again := c.events(call.EventCursor{})
		kept := 2 * c.ids
		if len(before) != kept || len(after) != kept || again != cursor {
			t.Fatalf("%d events were kept, and %d after a restart", len(before), len(after))
		}
		if !reflect.DeepEqual(before[len(before)-kept:], after[len(after)-kept:]) {
			t.Fatal("a restart changed the events")
		}
	}
	if frames := c.Machines[0].Disk.Synced(commitlog.ID); len(frames) >= 2*c.ids/500 {
		t.Fatalf("the log was never compacted, and has %d frames", len(frames))
	}
}

func TestACursorFromALostTailOrAnotherEdgeIsOutOfRange(t *testing.T) {
	c := newCluster(t, network{})
	c.must(0, c.reserve("tv", mbps))
	c.must(1, c.reserve("tv", mbps))
	var cursor call.EventCursor
	c.loseDiskAfter(func() (none call.Reservation) {
		c.release(0, call.Reservation{ID: "r1"})
		_, cursor = c.events(call.EventCursor{})
		return none
	})
	fresh := c.ask(0, call.Request{Op: call.List}).Page.After
	c.must(0, c.reserve("tv", mbps))
	if c.ask(0, call.Request{Op: call.ListEvents, After: cursor}).Outcome != call.OutOfRange || c.ask(1, call.Request{Op: call.ListEvents, After: cursor}).Outcome != call.OutOfRange {
		t.Fatal("a foreign cursor is taken")
	}
	if events, _ := c.events(fresh); len(events) != 1 || events[0].Reservation.ID != "r3" {
		t.Fatalf("the events after List's cursor are %+v", events)
	}
}

func TestCursorsOutlastAPlannedMoveToAnEmptyDisk(t *testing.T) {
	c := newCluster(t, network{})
	r := c.must(0, c.reserve("tv", mbps))
	_, cursor := c.events(call.EventCursor{})
	c.release(0, r)
	c.Machines[0].Stop(func() {})
	c.within(10*time.Second, "the edge stops", func() bool { return !c.Machines[0].Up() })
	c.wipe(0)
	c.reboot()
	if events, _ := c.events(cursor); len(events) != 1 || events[0].Kind != call.Released {
		t.Fatalf("the events are %+v", events)
	}
}

func TestAWaitingReaderGetsTheNextEvent(t *testing.T) {
	c := newCluster(t, network{})
	answer := c.send(0, call.Request{Op: call.ListEvents, Wait: time.Second})
	c.Run(500 * tick)
	c.must(0, c.reserve("tv", mbps))
	if c.Run(2 * tick); answer[0].Page == nil || len(answer[0].Page.Events) != 1 {
		t.Fatalf("the reader has %+v", answer[0])
	}
	if a := c.ask(0, call.Request{Op: call.ListEvents, After: answer[0].Page.After, Wait: time.Second}); len(a.Page.Events) != 0 || a.Page.After != answer[0].Page.After {
		t.Fatalf("with no event the reader has %+v", a.Page)
	}
}

func TestListFindsOneOwnersReservations(t *testing.T) {
	c := newCluster(t, network{})
	for i := range 60 {
		c.must(0, c.reserve("tv", 64, ownedBy([]string{"home-1", "home-17", ""}[i%3])))
	}
	c.release(0, call.Reservation{ID: "r1"})
	found := c.list(0, "home-1")
	if len(found) != 19 || slices.ContainsFunc(found, func(r call.Reservation) bool { return r.Owner != "home-1" }) {
		t.Fatalf("the listing is %+v", found)
	}
}
