package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
)

func noted(r call.Reservation, note call.Note) call.Request {
	release := about(r, call.Release)
	release.Note = note
	return release
}

// expectNote demands the release of an id with a note, after a cursor.
func (c *cluster) expectNote(after call.EventCursor, id string, note call.Note) {
	c.t.Helper()
	events, _ := c.events(after)
	i := slices.IndexFunc(events, func(e call.Event) bool { return e.Kind == call.Released && e.Reservation.ID == id })
	if i < 0 || events[i].Note != note {
		c.t.Errorf("no release of %s has the note %d", id, note)
	}
}

func TestAnOverdrawnEdgeKeepsAReleasesNote(t *testing.T) {
	c := newCluster(t, network{})
	_, held := c.overdraw()
	c.expectParts(atomically(noted(held[0], 1), noted(held[1], call.MaxNote)), call.OK, call.OK)
	c.expect(call.OK, noted(held[0], 2))
	c.expectNote(call.EventCursor{}, held[0].ID, 1)
	c.expectNote(call.EventCursor{}, held[1].ID, call.MaxNote)
}

func TestAnEdgeWithNoTrustedClockOrNoRoomKeepsAReleasesNoteThroughARestart(t *testing.T) {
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
			c.expect(call.OK, noted(held, 5))
			c.expectNote(before, held.ID, 5)
			c.Machines[0].Unplugged, c.Machines[0].Clock.Step = false, 0
			c.Machines[0].Kill()
			c.start(0)
			c.ready(0)
			c.expect(call.NotFound, about(held, call.Get))
			c.expectNote(before, held.ID, 5)
		})
	}
}

func TestANoteIsDroppedUntilEveryNodeCanReadIt(t *testing.T) {
	c := foundClusterAt(t, plan.BaseFeatures, network{}.parse(t), 0, 1)
	held := c.must(0, c.reserve("bare", mbps))
	c.expect(call.OK, noted(held, 1))
	c.expectNote(call.EventCursor{}, held.ID, 0)
}
