package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
)

func TestEventsKeepTheNamesThatHeldWhenTheyHappened(t *testing.T) {
	c := newCluster(t, network{classes: threeClasses})
	gone, kept := c.must(0, c.reserve("alt", mbps)), c.must(0, c.reserve("bare", mbps))
	c.release(0, gone)

	// The link main is renamed, spare is removed and forgotten, and another class becomes the last.
	later := network{classes: "[{id: emergency}, {id: tv}, {id: bulk}]"}.parse(t)
	later.Links[mainLink].ID, later.Links[mainLink].Was, later.Links[spare].ID = "trunk", "main", "other"
	without := *later
	without.Links, without.Edges = later.Links[:spare], slices.Clone(later.Edges)
	for i := range without.Edges {
		without.Edges[i].Paths = []topology.Path{later.Edges[i].Paths[1]}
	}
	c.applyTopology(&without)
	c.Run(5 * time.Second)
	c.applyTopology(later, spare)
	if name := c.node(0).Plan().Links[spare].Name; name != "other" {
		t.Fatalf("the number of the removed link went to %q", name)
	}
	c.Run(time.Second)
	c.release(0, kept)
	c.must(0, c.reserve("alt", mbps))

	want := []string{"r1 [spare] tv", "r2 [main] tv", "r1 [spare] tv", "r2 [trunk] bulk", "r2 [trunk] bulk", "r3 [other] bulk"}
	check := func(when string) {
		t.Helper()
		events, _ := c.events(call.EventCursor{})
		var got []string
		for _, v := range events[:len(want)] {
			got = append(got, fmt.Sprint(v.Reservation.ID, " ", v.Reservation.Links, " ", v.Reservation.Class))
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%s the events are %q; want %q", when, got, want)
		}
	}
	check("at first")
	c.reboot()
	check("after a restart")
	c.churn(call.KeptEvents / 2)
	c.Machines[0].Stop(func() {})
	c.within(10*time.Second, "the edge stops", func() bool { return !c.Machines[0].Up() })
	c.wipe(0)
	c.reboot()
	check("after compactions and a move to an empty disk")
}
