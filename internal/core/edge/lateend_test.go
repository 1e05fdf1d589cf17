package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
)

func (c *cluster) expectEnd(r call.Reservation, want call.EventKind) {
	c.t.Helper()
	events, _ := c.events(call.EventCursor{})
	events = slices.DeleteFunc(events, func(v call.Event) bool { return v.Reservation.ID != r.ID || !v.Kind.Ends() })
	if len(events) != 1 || events[0].Kind != want {
		c.t.Errorf("%s ends with %+v; want one event of kind %d", r.ID, events, want)
	}
}

func TestALateCopyEndsAReservationAsItHadEnded(t *testing.T) {
	for name, story := range map[string]struct {
		end  func(*cluster, call.Reservation)
		want call.EventKind
	}{
		"released":                  {func(c *cluster, r call.Reservation) { c.release(0, r) }, call.Released},
		"released long before":      {func(c *cluster, r call.Reservation) { c.release(0, r); c.admitAndRelease() }, call.Released},
		"released, and event lost":  {func(c *cluster, r call.Reservation) { c.release(0, r); c.wipe(0) }, call.Released},
		"released before fence end": {func(c *cluster, r call.Reservation) { c.wipe(0); c.release(0, r); c.endFences(0, true) }, call.Released},
		"dropped":                   {func(c *cluster, _ call.Reservation) { c.wipe(0); c.endFences(0, false) }, call.Dropped},
		"dropped, and event lost":   {func(c *cluster, _ call.Reservation) { c.wipe(0); c.endFences(0, false); c.wipe(0) }, call.Dropped},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{edges: 12})
			held := c.must(0, c.reserve("tv", mbps))
			wipe := c.leaveABackupBehind()
			story.end(c, held)
			wipe()
			for range 2 {
				c.expectEnd(held, story.want)
				c.expectOutcome(naming(call.Get, held), call.MaybeLost) // A lost admit may have used the id again.
				c.expectOutcome(regaining(held), call.NotFound)
				c.Machines[0].Kill()
				c.start(0)
				c.Run(3 * time.Second)
			}
		})
	}
}

func TestALateCopyEndsAReservationOnItsLastTerms(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	held := c.must(0, c.reserve("tv", mbps))
	c.loseDiskWithALateCopy(func() {
		held = c.must(0, call.Request{Op: call.Modify, ID: held.ID, Rate: 5 * mbps, Path: "alt", Group: "sport"})
		c.release(0, held)
	})()
	for range 2 {
		events, _ := c.events(call.EventCursor{})
		if len(events) != 2 || events[0].Kind != call.Changed || events[1].Kind != call.Released {
			t.Fatalf("the events are %+v; want a change and a release", events)
		}
		if got := events[1].Reservation; got.Rate != held.Rate || got.Path != held.Path || got.Group != held.Group || got.Revision != held.Revision {
			t.Fatalf("%+v ends as %+v", held, got)
		}
		c.uses(0, 0, 0, 0)
		c.Machines[0].Kill()
		c.start(0)
		c.Run(3 * time.Second)
	}
}

func TestCopiesThatAreMergedAtAStartTellAReleaseFromAnExpiry(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	released, expired := c.must(0, c.reserve("tv", mbps, lasting(5*time.Second))), c.must(0, c.reserve("tv", mbps, lasting(5*time.Second)))
	c.Run(time.Second)
	old := c.Machines[0].Disk.Image()
	c.release(0, released)
	c.Run(10 * time.Second)
	c.Machines[0].PowerOff()
	c.Machines[0].Disk.Restore(old)
	c.start(0)
	c.ready(0)
	c.expectEnd(released, call.Released)
	c.expectEnd(expired, call.Expired)
}

func TestAFormerHolderThatMakesWayForARegainReadsAsReleased(t *testing.T) {
	c := newCluster(t, network{})
	former, later := c.reuseUnheard(c.reserve("tv", 8*mbps))
	c.must(0, regaining(later))
	c.expectEnd(former, call.Released)
}

// The copy is the same as if the operator had dropped it.
func TestKnownIssueAReleaseWhoseEventIsLostReadsAsDroppedAfterAFenceEnd(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	held := c.must(0, c.reserve("tv", mbps))
	wipe := c.leaveABackupBehind()
	c.release(0, held)
	c.wipe(0)
	c.endFences(0, false)
	wipe()
	c.expectEnd(held, call.Dropped)
	t.Log("expected to fail: a released reservation reads as dropped")
}
