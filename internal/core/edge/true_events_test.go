package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
)

// told is what an event says of a reservation's standing.
type told struct {
	kind        call.EventKind
	unconfirmed bool
}

func (c *cluster) expectStory(after call.EventCursor, id string, want ...told) {
	c.t.Helper()
	var story []told
	events, _ := c.events(after)
	for _, v := range events {
		if v.Reservation.ID == id {
			story = append(story, told{v.Kind, v.Reservation.Unconfirmed})
		}
	}
	if !slices.Equal(story, want) {
		c.t.Errorf("the events of %s are %v, want %v", id, story, want)
	}
}

func TestEventsShowAReservationAsUnconfirmedWhileItIs(t *testing.T) {
	c := newCluster(t, network{})
	_, held := c.overdraw()
	_, cursor := c.events(call.EventCursor{})
	for _, down := range []bool{true, false} {
		c.setDown(mainLink, down)
		c.Run(3 * time.Second)
	}
	c.endFences()
	c.Run(2 * time.Second)
	for _, then := range []func(){func() {}, c.reboot, func() { c.floodEvents(call.KeptEvents, 100, func(r *call.Request) { r.Path = "alt" }) }} {
		then()
		c.expectStory(cursor, held[1].ID, told{call.Stranded, true}, told{call.Changed, true}, told{call.Changed, false})
	}
}

func TestOnlyWhatWasShownAsUnconfirmedIsAnnounced(t *testing.T) {
	c := newCluster(t, network{})
	_, held := c.overdraw()
	page := c.ask(0, call.Request{Op: call.List, Limit: 1}).Page
	c.endFences()
	c.Run(time.Second)
	for _, r := range held {
		if r.ID == page.Reservations[0].ID {
			c.expectStory(page.After, r.ID, told{call.Changed, false})
		} else {
			c.expectStory(page.After, r.ID)
		}
	}
}

func TestARaiseThatNamesItsReroutedPathIsAMove(t *testing.T) {
	c := newCluster(t, network{})
	film := c.must(0, c.reserve("bare", 100*mbps))
	fillers, _ := c.fill(0, "alt", 100*mbps)
	rerouted := network{}.parse(t)
	paths := rerouted.Edges[0].Paths
	named := func(name string) *topology.Path {
		return &paths[slices.IndexFunc(paths, func(p topology.Path) bool { return p.Name == name })]
	}
	named("bare").Links = named("alt").Links
	c.applyTopology(rerouted)
	c.Run(3 * time.Second)
	cursor := c.present()
	c.expectOutcome(atomically(about(fillers[0], call.Release), about(fillers[1], call.Release), call.Request{Op: call.Modify, ID: film.ID, Path: "bare", Rate: 110 * mbps}), call.OK)
	c.expectStory(cursor, film.ID, told{kind: call.Moved}, told{kind: call.Changed})
}
