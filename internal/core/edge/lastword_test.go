package edge_test

import (
	"testing"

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
	for _, e := range c.ask(0, call.Request{Op: call.ListEvents}).Page.Events {
		if e.Kind == call.Released && e.Reservation.Group == "over" {
			return
		}
	}
	t.Error("no release has the new name")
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
