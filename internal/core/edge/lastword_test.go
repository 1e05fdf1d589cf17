package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
)

func TestABatchRenamesAGroupOnAnOverdrawnLinkOnlyAsItReleasesItsOnlyMember(t *testing.T) {
	c := newCluster(t, network{})
	viewer := c.must(0, c.reserve("bare", 10*mbps, inGroup("sport")))
	c.must(0, c.reserve("bare", 10*mbps, inGroup("sport")))
	_, held := c.overdraw()
	c.renewSome(held[3:]) // These take the room beside the fence.
	renaming := func(r call.Reservation) call.Request { return call.Request{Op: call.Modify, ID: r.ID, Group: "over"} }
	c.expectParts(atomically(renaming(held[0]), about(held[1], call.Release)), call.Rejected, call.Aborted)
	c.expectParts(atomically(renaming(viewer), about(viewer, call.Release)), call.Rejected, call.Aborted)
	c.expectParts(atomically(renaming(held[0]), about(held[0], call.Release), c.reserve("bare", 1)), call.Aborted, call.Aborted, call.Rejected)
	c.uses(0, 0, 710*mbps, 0)

	a := c.expectParts(atomically(renaming(held[0]), about(held[0], call.Release)), call.OK, call.OK)
	c.uses(0, 0, 610*mbps, 0)
	if !a.Part(0).Reservation.Unconfirmed {
		t.Error("the reservation is called confirmed")
	}
	c.expectLastWord(call.EventCursor{})
}

// expectLastWord demands that a release under the group's new name follows a cursor.
func (c *cluster) expectLastWord(after call.EventCursor) {
	c.t.Helper()
	events, _ := c.events(after)
	if !slices.ContainsFunc(events, func(e call.Event) bool { return e.Kind == call.Released && e.Reservation.Group == "over" }) {
		c.t.Error("no release has the new name")
	}
}

func TestABatchRenamesAGroupAsItReleasesOnAnEdgeWithNoTrustedClockOrNoRoom(t *testing.T) {
	stepped := func(by time.Duration) func(*cluster) {
		return func(c *cluster) {
			c.Machines[0].Unplugged = true
			c.Machines[0].Suspend()
			c.Run(3 * time.Second)
			c.Machines[0].Clock.Step = by
			c.Machines[0].Resume()
		}
	}
	for name, hinder := range map[string]func(*cluster){
		"a slow clock": stepped(-2 * time.Second),
		"a fast clock": stepped(time.Minute),
		"no memory":    func(c *cluster) { c.flood(func() call.Request { return c.reserve("alt", 1) }) },
		"a full disk":  func(c *cluster) { c.fillDisk(c.limitDisk(3<<20), hour) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, network{edges: 3}, smallMachine, 1)
			held := c.must(0, c.reserve("bare", mbps, inGroup("call"), lasting(hour)))
			before := c.present()
			hinder(c)
			renaming := call.Request{Op: call.Modify, ID: held.ID, Group: "over"}
			if a := c.ask(0, renaming); a.Outcome == call.OK {
				t.Fatal("the edge renames a group that stays")
			}
			a := c.expectParts(atomically(renaming, about(held, call.Release)), call.OK, call.OK)
			if got := a.Part(0).Reservation.Revision; !held.Revision.Before(got) || got.Made() > c.Time() {
				t.Errorf("revision %v follows %v", got, held.Revision)
			}
			c.expectLastWord(before)
			c.Machines[0].Unplugged, c.Machines[0].Clock.Step = false, 0
			c.Machines[0].Kill()
			c.start(0)
			c.ready(0)
			c.expect(call.NotFound, about(held, call.Get))
			c.expectLastWord(before)
		})
	}
}

func TestARenameTakesNoRoomThatIsKeptForAMoreImportantClass(t *testing.T) {
	c := newCluster(t, network{classes: "[{id: call}, {id: tv}]"})
	viewer := c.must(0, c.reserve("bare", sessionRate, inClass("tv")))
	c.openSessions("bare", 60, inClass("call"))
	c.doubt()
	a := c.expectParts(atomically(call.Request{Op: call.Modify, ID: viewer.ID, Group: "over"}, about(viewer, call.Release)), call.OK, call.OK)
	if !a.Part(0).Reservation.Unconfirmed {
		t.Error("the answer calls the reservation confirmed")
	}
	events := c.ask(0, call.Request{Op: call.ListEvents}).Page.Events
	if e := events[len(events)-2]; e.Kind != call.Changed || !e.Reservation.Unconfirmed {
		t.Errorf("the event is %+v", e)
	}
}
