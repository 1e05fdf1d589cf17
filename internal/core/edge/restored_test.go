package edge_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// overdraw loses the first edge's disk while it has so much of the main link that the rest cannot cover it again.
func (c *cluster) overdraw() (first call.Request, held []call.Reservation) {
	first = c.reserve("bare", 100*mbps, inGroup("news"))
	held = append(held, c.must(0, first))
	for range 6 {
		held = append(held, c.must(0, c.reserve("bare", 100*mbps)))
	}
	c.doubt()
	return first, held
}

func TestNothingIsCalledAdmittedBeyondTheQuotaOfAnOverdrawnLink(t *testing.T) {
	c := newCluster(t, network{})
	first, held := c.overdraw()
	renewed := len(c.renewSome(held[3:]))
	for name, r := range map[string]call.Request{
		"a repeat":                     first,
		"a repeat by revision":         regaining(held[1]),
		"a renewal":                    extending(held[1]),
		"an Extend that moves nothing": {Op: call.Extend, ID: held[1].ID, TTL: time.Second},
		"a lowering":                   rated(held[1], 99*mbps),
		"the same terms":               {Op: call.Modify, ID: held[1].ID, Rate: 100 * mbps},
		"a member of a flowing group":  c.reserve("bare", 100*mbps, inGroup("news")),
		"a new id":                     c.reserve("bare", 1),
	} {
		if a := c.ask(0, r); a.Outcome != call.Rejected || a.Reason != call.CatchingUp {
			t.Errorf("%s is answered %+v", name, a)
		}
	}
	if v := c.node(0).Edge(); !c.get(0, first.ID).Unconfirmed || v.Unconfirmed != len(held)-renewed || v.Overdrawn != 1 || v.FencedPaths != 2 {
		t.Errorf("the edge shows %+v", v)
	}
	c.must(0, c.reserve("alt", 100*mbps))
	c.must(0, call.Request{Op: call.Modify, ID: held[2].ID, Path: "alt"})
	c.must(1, c.reserve("bare", 1000*mbps-c.share(0, mainLink).Fenced-unit.Kbps(renewed)*100*mbps-10*mbps)) // Quota that covers no further reservation is left to others.
}

func TestReleasesEndAnOverdraft(t *testing.T) {
	c := newCluster(t, network{})
	_, held := c.overdraw()
	c.release(0, held[1:]...)
	c.Run(200 * tick)
	c.must(0, extending(held[0]))
}

func TestEndingAFenceDropsNothingAndMakesNoEvent(t *testing.T) {
	c := newCluster(t, network{classes: threeClasses})
	_, held := c.overdraw()
	_, cursor := c.events(call.EventCursor{})
	c.endFences()
	if events, _ := c.events(cursor); len(events) > 0 {
		t.Errorf("the events are %+v", events)
	}
	for _, r := range held {
		c.atOnce(0, extending(r))
	}
	c.must(0, c.reserve("bare", 100*mbps))
	c.expectOutcome(call.Request{Op: call.Get, ID: "unknown"}, call.NotFound)
}

func TestEventsTakeBackWhatAListingShowedAsUnconfirmed(t *testing.T) {
	c := newCluster(t, network{})
	confirmed := c.must(0, c.reserve("alt", mbps))
	_, held := c.overdraw()
	c.atOnce(0, regaining(confirmed))
	cursor := c.ask(0, call.Request{Op: call.List}).Page.After
	c.reboot()
	c.endFences()
	c.Run(time.Second)
	c.reboot()
	events, _ := c.events(cursor)
	if len(events) != len(held) || slices.ContainsFunc(events, func(v call.Event) bool { return v.Kind != call.Changed || v.Reservation.Unconfirmed }) {
		t.Errorf("the events are %+v", events)
	}
}

// restoreWhatWasGivenAway has the first edge restore a reservation whose release no backup heard of, and whose room another edge has taken.
func (c *cluster) restoreWhatWasGivenAway(rate unit.Kbps) call.Reservation {
	released := c.must(0, c.reserve("bare", rate))
	c.Run(2 * time.Second)
	usual := c.Net.Blocked
	c.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == 0 && m.Class() == wire.ClassBackup }
	c.release(0, released)
	c.Run(3 * time.Second)
	c.must(1, c.reserve("bare", rate))
	c.Machines[0].PowerOff()
	c.Net.Blocked = usual
	c.doubt()
	c.endFences()
	return released
}

func TestRestoredUseBeyondAFenceStaysUnconfirmedWhenThatEnds(t *testing.T) {
	c := newCluster(t, network{})
	if released := c.restoreWhatWasGivenAway(600 * mbps); !c.get(0, released.ID).Unconfirmed {
		t.Error("a reservation whose room is another's reads as confirmed")
	}
}

func TestAnOverdrawnEdgeDeclaresOnlyItsQuotaToARefoundedSteward(t *testing.T) {
	c := newCluster(t, network{})
	released := c.restoreWhatWasGivenAway(600 * mbps)
	c.refoundFrom(c.node(0).Plan())
	c.expectOutcome(extending(released), call.Rejected)
}

func TestTheTailIsUndoneWholeAndItsCallersCanTell(t *testing.T) {
	for _, ended := range []bool{false, true} {
		c := newCluster(t, network{})
		kept, released := c.must(0, c.reserve("tv", 50*mbps)), c.must(0, c.reserve("tv", mbps))
		c.Run(time.Second)
		var lowered call.Reservation
		admitted := c.loseDiskAfter(func() call.Reservation {
			lowered = c.must(0, rated(kept, mbps))
			c.release(0, released)
			return c.must(0, c.reserve("tv", mbps))
		})
		if ended {
			c.endFences()
		}
		c.expectStanding(kept)
		c.expectStanding(released)
		for _, r := range []call.Request{extending(lowered), rated(lowered, 2*mbps), extending(admitted), rated(admitted, 2*mbps)} {
			c.expectOutcome(r, call.MaybeLost)
		}
		if repeat := c.must(0, regaining(lowered)); repeat.Revision != kept.Revision || repeat.Incarnation == kept.Incarnation {
			t.Errorf("%+v is repeated as %+v", kept, repeat)
		}
		anew := c.must(0, regaining(admitted))
		c.must(0, regaining(admitted))
		c.expectStanding(anew)
		c.must(0, extending(anew))
		c.expectOutcome(naming(call.Release, lowered), call.OK)
		c.uses(0, 2*mbps)
	}
}

func TestARestoreKeepsTheEventsAndReusesNoSequence(t *testing.T) {
	c := newCluster(t, network{})
	held := c.must(0, c.reserve("tv", 8*mbps))
	before, covered := c.events(call.EventCursor{})
	c.Run(time.Second)
	var tail []call.Event
	var beyond call.EventCursor
	c.loseDiskAfter(func() call.Reservation {
		c.must(0, rated(held, mbps))
		tail, beyond = c.events(covered)
		return held
	})
	if restored, _ := c.events(call.EventCursor{}); !reflect.DeepEqual(restored, before) {
		t.Errorf("%+v is restored as %+v", before, restored)
	}
	c.release(0, held)
	c.must(0, c.reserve("tv", mbps))
	c.reboot()
	c.expectOutcome(call.Request{Op: call.ListEvents, After: beyond}, call.OutOfRange)
	after, _ := c.events(covered)
	if len(after) != 2 || after[0].Sequence <= tail[0].Sequence || after[1].Sequence != after[0].Sequence+1 || after[0].Reservation.Began != before[0].At {
		t.Errorf("%+v follow %+v and the lost %+v", after, before, tail)
	}
}

// This many take several frames.
const manyRestored = 40_000

func inFewGroups(r *call.Request, n int) {
	if n%2 == 0 {
		r.Group, r.Rate = fmt.Sprint("channel", n%100), unit.Kbps(8+n%7)
	}
}

func TestALogIsRestoredWholeWhereverThePowerFails(t *testing.T) {
	c := newCluster(t, network{classes: threeClasses})
	c.admitMany(manyRestored, inFewGroups)
	before, m := c.share(0, mainLink).Used, c.Machines[0]
	c.Run(2 * time.Second)
	m.PowerOff()
	m.Disk.Wipe()
	for range 3 {
		frames := len(m.Disk.Synced(commitlog.ID))
		c.start(0)
		c.within(10*time.Second, "a part of the log is saved", func() bool { return len(m.Disk.Synced(commitlog.ID)) > frames })
		if stage := c.node(0).Edge().Stage; stage != view.Restoring {
			t.Fatalf("it is %s already", stage)
		}
		m.Crash(func(disk.LogID, int) int { return 0 }) // The frames on their way might make the log whole.
	}
	c.start(0)
	c.expectVerdict(view.Broke)
	if v, s := c.node(0).Edge(), c.share(0, mainLink); v.Live != manyRestored || s.Used != before || s.Fenced < before {
		t.Errorf("it has %d reservations and %+v, where %d kbps were used", v.Live, s, before)
	}
}

// The figures are the longest single step of a node, during which its replicas do nothing, and how long the restore lasts.
func BenchmarkRestore(b *testing.B) {
	for _, live := range sizes {
		b.Run(fmt.Sprint(live), func(b *testing.B) {
			l := newLoaded(b, "", live, plain)
			l.Run(5 * time.Second)
			l.machine.PowerOff()
			l.machine.Disk.Wipe()
			l.start(l.machine.ID)
			l.edge = &timedNode{Node: l.node(l.machine.ID)}
			l.machine.Process = l.edge
			began := l.Now()
			l.within(time.Minute, "it is restored", func() bool { return l.edge.Edge().Ready })
			b.ReportMetric(float64(l.edge.longest.Microseconds())/1000, "step-ms")
			b.ReportMetric((l.Now() - began).Seconds(), "s")
		})
	}
}

func TestAReservationThatEndedBeforeALossIsNotAdmittedAgain(t *testing.T) {
	for name, before := range map[string]func(*cluster){"the first loss": func(*cluster) {}, "a loss in doubt": func(c *cluster) { c.wipe(0); c.Run(call.DeadTime) }} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{})
			before(c)
			early, late := c.must(0, c.reserve("tv", 8*mbps)), c.must(0, c.reserve("tv", 8*mbps))
			c.release(0, early)
			c.Run(2 * call.DeadTime)
			c.release(0, late)
			c.Run(time.Second)
			lost := c.loseDiskAfter(func() call.Reservation { return c.must(0, c.reserve("tv", mbps)) })
			c.Run(2 * call.DeadTime)

			c.expectOutcome(regaining(early), call.MaybeLost)
			c.expectOutcome(regaining(late), call.MaybeLost)
			c.must(0, regaining(lost))
		})
	}
}
