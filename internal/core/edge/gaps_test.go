package edge_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// readPastGaps reads from a request's cursor to the present, and waits while volumes are being restored.
func (c *cluster) readPastGaps(r call.Request) (events []call.Event, gaps []call.Gap) {
	c.t.Helper()
	r.Op, r.PastGaps = call.ListEvents, true
	for deadline := c.Now() + 2*time.Minute; ; {
		a := c.ask(0, r)
		if a.Outcome == call.Unavailable && c.Now() < deadline {
			c.Run(100 * tick)
			continue
		}
		if a.Outcome != call.OK {
			c.t.Fatalf("the reader at %+v gets %+v", r.After, a)
		}
		events, gaps, r.After = append(events, a.Page.Events...), append(gaps, a.Page.Gaps...), a.Page.After
		if a.Page.CaughtUp {
			return events, gaps
		}
	}
}

func within(gaps []call.Gap, v call.Event) bool {
	return slices.ContainsFunc(gaps, func(g call.Gap) bool {
		return g.First <= v.Sequence && v.Sequence <= g.Last && (g.Kind != call.Flooded || unit.Tenant(g.Tenant) == v.Reservation.Tenant)
	})
}

func outside(gaps []call.Gap, events []call.Event) []call.Event {
	return slices.DeleteFunc(slices.Clone(events), func(v call.Event) bool { return within(gaps, v) })
}

func kindsOfGaps(gaps []call.Gap) (kinds []call.GapKind) {
	for _, g := range gaps {
		kinds = append(kinds, g.Kind)
	}
	return kinds
}

func TestAMissingVolumeHidesNoOtherAndIsToldExactly(t *testing.T) {
	f := keenReader{cluster: startCluster(t, network{}, littleMemory, 1)}
	usual := f.Net.Blocked
	f.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		_, asksAll := m.(*wire.Inventory)
		offer, offers := m.(*wire.Catalogue)
		unlucky := func(v wire.Volume) bool {
			return v.First <= 10_000 && 10_000 < v.Next || v.First <= 30_000 && 30_000 < v.Next
		}
		return asksAll || offers && slices.ContainsFunc(offer.Volumes, unlucky)
	}
	f.watch(21_000)
	f.Run(time.Second)
	f.Machines[0].PowerOff()
	f.Net.Blocked = usual
	f.wipe(0)

	events, gaps := f.readPastGaps(call.Request{})
	if !slices.Equal(kindsOfGaps(gaps), []call.GapKind{call.NotKept, call.NotKept, call.LostTail}) {
		t.Fatalf("the reader is told %v", gaps)
	}
	want := outside(gaps, f.records)
	if !reflect.DeepEqual(withoutRenewals(events), want) || len(want) < len(f.records)*3/4 {
		t.Errorf("it gets %d events, and %d of the %d records lie outside the gaps", len(events), len(want), len(f.records))
	}
	if events, breaks := f.follow(call.EventCursor{}); breaks != 2 || !reflect.DeepEqual(withoutRenewals(events), want) {
		t.Errorf("one that lists at each error has %d of those, and gets %d events", breaks, len(events))
	}
}

func TestEachLostTailIsToldOnce(t *testing.T) {
	c := newCluster(t, network{})
	before := c.present()
	c.Run(time.Second)
	var inTail call.EventCursor
	c.loseDiskAfter(func() call.Reservation {
		defer func() { _, inTail = c.events(before) }()
		return c.atOnce(0, c.reserve("tv", 1))
	})
	c.must(0, c.reserve("tv", 1))
	for name, cursor := range map[string]call.EventCursor{"none": {}, "before the tail": before, "in the tail": inTail} {
		events, gaps := c.readPastGaps(call.Request{After: cursor, Limit: 1})
		if want := (call.Gap{Kind: call.LostTail, First: 2, Last: events[len(events)-1].Sequence - 1}); !slices.Equal(gaps, []call.Gap{want}) {
			t.Errorf("a reader whose cursor is %s is told %v", name, gaps)
		}
	}
	events, gaps := c.readPastGaps(call.Request{After: call.EventCursor{Stream: 2, Next: 2}})
	if len(events) != 2 || !slices.Equal(kindsOfGaps(gaps), []call.GapKind{call.UnknownCursor, call.LostTail}) {
		t.Errorf("one with another edge's gets %d events, and is told %v", len(events), gaps)
	}
}
