package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// swapNames exchanges those of the links main and spare.
func (c *cluster) swapNames() {
	c.t.Helper()
	was, now := []string{"main", "spare"}, []string{"spare", "main"}
	text := "max_ttl: 2h\ntrust_disk: true\nlinks:\n  - {id: up, capacity: 1Gbps}\n"
	for i, name := range now {
		text += "  - {id: " + name + ", was: " + was[i] + ", capacity: 1Gbps}\n"
	}
	text += "edges:\n"
	for _, m := range c.node(0).Plan().Nodes {
		text += "  - {id: " + m.Name + ", paths: {tv: {links: [up, " + now[0] + "], protect: [up, " + now[1] + "]}, bare: [" + now[0] + "], alt: [" + now[1] + "]}}\n"
	}
	parsed, err := topology.Parse("test", []byte(text))
	if err != nil {
		c.t.Fatal(err)
	}
	c.applyTopology(parsed)
	c.Run(time.Second)
}

func TestALostReservationIsRegainedOnItsOwnFibreAfterASwapOfNames(t *testing.T) {
	c := newCluster(t, network{})
	edge := c.follower()
	onMain := func(r *call.Request) { r.Links = []string{"main"} }
	moved := c.must(edge, c.reserve("alt", mbps))
	c.must(edge, c.reserve("bare", 10*mbps))
	c.Run(time.Second)
	c.cutOff[edge] = true
	lost := c.atOnce(edge, c.reserve("", mbps, onMain))
	c.Machines[edge].PowerOff()
	c.Machines[edge].Disk.Wipe()
	c.cutOff[edge] = false
	c.start(edge)
	c.ready(edge)
	c.swapNames()

	regain, putBack := regaining(lost), naming(call.Modify, moved)
	for _, r := range []call.Request{regain, putBack} {
		r.Links, r.LinksKey = lost.Links, []call.LinkRef{{ID: lost.LinkIDs[0]}}
		if got := c.must(edge, r); !slices.Equal(got.Links, []string{"spare"}) || !slices.Equal(got.LinkIDs, []unit.LinkID{mainLink}) {
			t.Errorf("%+v gives %+v", r, got)
		}
	}
}

func TestALinksKeyDoesNotPassToTheLinkThatTakesItsNumber(t *testing.T) {
	c := newCluster(t, network{})
	applyWith := func(third string, drained ...unit.LinkID) {
		text := "max_ttl: 2h\ntrust_disk: true\nlinks: [{id: up, capacity: 1Gbps}, {id: main, capacity: 1Gbps}, {id: " + third + ", capacity: 1Gbps}]\nedges:\n"
		for _, m := range c.node(0).Plan().Nodes {
			text += "  - {id: " + m.Name + ", paths: {tv: [up, main], alt: [" + third + "]}}\n"
		}
		parsed, err := topology.Parse("test", []byte(text))
		if err != nil {
			t.Fatal(err)
		}
		c.applyTopology(parsed, drained...)
		c.Run(5 * time.Second)
	}
	const spareLink = mainLink + 1
	applyWith("second")
	applyWith("third", spareLink)
	now := c.node(0).Plan().Links[spareLink]
	if now.Reuses != 1 || now.Forgotten() {
		t.Fatalf("the number has not been reused: %+v", now)
	}
	withKey := func(reuses uint32) call.Request {
		return c.reserve("", mbps, func(r *call.Request) {
			r.Links, r.LinksKey = []string{"spare"}, []call.LinkRef{{ID: spareLink, Reuses: reuses}}
		})
	}
	c.must(0, withKey(1))
	if a := c.ask(0, withKey(0)); a.Outcome != call.Invalid {
		t.Errorf("the forgotten link's key gives %+v", a)
	}
}
