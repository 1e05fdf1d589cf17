package edge_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/shelf"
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

func outside(gaps []call.Gap, events []call.Event) []call.Event {
	return slices.DeleteFunc(slices.Clone(events), func(v call.Event) bool {
		return slices.ContainsFunc(gaps, func(g call.Gap) bool { return g.Has(&v) })
	})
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

func TestOneTenantsFloodPushesOutNoOtherTenantsEvents(t *testing.T) {
	net := network{edges: 3}.parse(t)
	net.CopySize, net.Tenants = 2<<20, []plan.Tenant{{ID: "loud"}, {ID: "quiet"}}
	c := foundCluster(t, net, littleMemory, 1)
	of := func(tenant unit.Tenant) func(*call.Request) {
		return func(r *call.Request) { r.Tenant, r.Owner = tenant, strings.Repeat("o", call.MaxOwnerBytes) }
	}
	begin := c.present()
	quiet := call.Request{Op: call.ListEvents, Tenant: "quiet", After: begin}
	var want []call.Event
	for range 80 {
		c.floodEvents(10, 10, of("quiet"))
		page := c.ask(0, quiet).Page
		want, quiet.After = append(want, page.Events...), page.After
		c.floodEvents(500, 100, of("loud"))
		c.Run(5 * time.Second)
	}
	c.wipe(0)

	got, gaps := c.readPastGaps(call.Request{Tenant: "quiet", After: begin})
	if len(want) != 1600 || !reflect.DeepEqual(got, want) || !slices.Equal(kindsOfGaps(gaps), []call.GapKind{call.LostTail}) {
		t.Errorf("the quiet tenant gets %d events of %d, and is told %v", len(got), len(want), gaps)
	}
	all, gaps := c.readPastGaps(call.Request{AllTenants: true, After: begin})
	if len(all) > 40_000 || len(outside(gaps, all)) != len(all) || len(outside(gaps, want)) != len(want) {
		t.Fatalf("a reader of all gets %d events, and is told %v", len(all), gaps)
	}
	for v := (call.Event{Sequence: 2, Reservation: call.Reservation{Tenant: "loud"}}); len(all) > 0; v.Sequence++ {
		switch isQuiet := (v.Sequence-2)%1020 < 20; {
		case all[0].Sequence == v.Sequence:
			all = all[1:]
		case isQuiet || len(outside(gaps, []call.Event{v})) > 0:
			t.Fatalf("it neither gets event %d nor is told", v.Sequence)
		}
	}
	c.expectOutcome(call.Request{Op: call.ListEvents, Tenant: "loud", After: call.EventCursor{Stream: begin.Stream, Next: 30_000}}, call.OutOfRange)
}

func TestAFloodIsRememberedThroughRestarts(t *testing.T) {
	t.Parallel()
	net := network{edges: 3}.parse(t)
	net.CopySize, net.Tenants = 2<<20, []plan.Tenant{{ID: "loud"}, {ID: "quiet"}}
	c := foundCluster(t, net, littleMemory, 1)
	flood := func(tenant unit.Tenant, count int) {
		c.floodEvents(count, 100, func(r *call.Request) { r.Tenant, r.Owner = tenant, strings.Repeat("o", call.MaxOwnerBytes) })
		c.Run(call.DeadTime)
	}
	flood("loud", 3000)
	begin := c.present()
	flood("quiet", 100)
	for range 16 {
		flood("loud", 3000)
		if err := c.stop(0); err != nil {
			t.Fatal(err)
		}
		c.start(0)
		c.ready(0)
		c.present()
	}
	if got, gaps := c.readPastGaps(call.Request{Tenant: "quiet", After: begin}); len(got) != 200 {
		t.Errorf("the quiet tenant gets %d events, and is told %v", len(got), gaps)
	}
}

func TestAWaitingReaderIsNotAnsweredForAnotherTenantsEvents(t *testing.T) {
	net := network{edges: 1}.parse(t)
	net.Tenants = []plan.Tenant{{ID: "b"}}
	c := foundCluster(t, net, 0, 1)
	answers := c.send(0, call.Request{Op: call.ListEvents, Tenant: "b", After: c.present(), Wait: call.MaxWait})
	c.floodEvents(20_000, 10_000)
	c.Run(time.Second)
	own := c.must(0, c.reserve("tv", 1, func(r *call.Request) { r.Tenant = "b" }))
	c.Run(100 * tick)
	if a := answers[0]; a.Outcome != call.OK || len(a.Page.Events) != 1 || a.Page.Events[0].Reservation.ID != own.ID {
		t.Errorf("the reader gets %+v", a.Page)
	}
}

// A surplus volume gives way first, and no stop or retirement waits for it.
func TestAVolumeThatAFullEdgeEntrustsIsNotSurplus(t *testing.T) {
	t.Parallel()
	net := network{edges: 3}.parse(t)
	net.Tenants = []plan.Tenant{{ID: "loud"}, {ID: "quiet"}}
	c, space := foundCluster(t, net, littleMemory, 1), &disk.Space{Spare: 100 << 20}
	c.watchDisk(space)
	of := func(tenant unit.Tenant) func(*call.Request) {
		return func(r *call.Request) { r.Tenant, r.Owner = tenant, strings.Repeat("o", call.MaxOwnerBytes) }
	}
	standing := []call.Reservation{c.must(0, c.reserve("tv", 1, of("quiet"))), c.must(0, c.reserve("tv", 1, of("loud")))}
	quiet := 1
	for round := range 40 {
		if round == 20 {
			space.Claimed = space.Spare
		}
		for change := range unit.Kbps(500) {
			c.expect(call.OK, about(standing[min(change, 1)], call.Modify, toRate(2+unit.Kbps(round)+change)))
		}
		quiet++
	}
	c.Run(5 * time.Second)
	var needed []wire.Volume
	logs, _ := volumesOn(c.Machines[1])
	for _, log := range logs {
		if _, v, _ := shelf.Stored(c.Machines[1].Disk.Synced(log)); !v.Surplus() {
			needed = append(needed, v)
		}
	}
	events, _ := c.readPastGaps(call.Request{Tenant: "quiet"})
	if len(events) != quiet {
		t.Fatalf("the quiet tenant gets %d of %d events", len(events), quiet)
	}
	for _, e := range events[:quiet-5] { // Memory alone has the latest.
		if !slices.ContainsFunc(needed, func(v wire.Volume) bool { return v.First <= e.Sequence && e.Sequence < v.Next }) {
			t.Fatalf("a backup has event %d only in a volume that passes for surplus", e.Sequence)
		}
	}
}
