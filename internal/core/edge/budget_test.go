package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
	"headroom/internal/lab/sim/world"
)

// A usual edge has 15,000 reservations, up to 1,000 paths and links, a few dozen readers, and 400 others in its fleet.
const (
	manyReservations = 150_000
	manyPaths        = topology.MaxPaths - 1
	manyReaders      = 640
	manyEdges        = 4000
)

// homes gives the first edge a link and a protected path for each of n homes.
func homes(t *testing.T, n int, classes string) *topology.Topology {
	wide := network{up: "100Tbps", main: "100Tbps", spare: "100Tbps", classes: classes, edges: 3}.parse(t)
	wide.Edges[0].Paths = wide.Edges[0].Paths[:1]
	for h := range n {
		own := unit.LinkID(len(wide.Links))
		wide.Links = append(wide.Links, topology.Link{ID: home(h), Capacity: 100 * unit.Tbps / unit.Kbps(n)})
		wide.Edges[0].Paths = append(wide.Edges[0].Paths, topology.Path{Name: home(h), Links: []unit.LinkID{own, up, mainLink}, Protect: []unit.LinkID{own, up, spare}})
	}
	return wide
}

func home(n int) string { return fmt.Sprintf("home-%04d", n) }

// withinBudget fails the test if any step from now on costs more than a step may.
func (c *cluster) withinBudget() {
	c.Stepped = func(m *world.Machine) {
		if cost := c.node(m.ID).StepCost(); cost > work.StepBudget {
			c.t.Fatalf("at %v a step of %v cost %d, over the budget of %d", c.Now(), m, cost, work.StepBudget)
		}
	}
}

// stand admits reservations at the first edge, spread over its homes.
func (c *cluster) stand(live, homes int, edit func(r *call.Request, n int)) {
	c.t.Helper()
	for first := 0; first < live; first += 1000 {
		batch := make([]call.Request, min(1000, live-first))
		for i := range batch {
			batch[i] = c.reserve(home((first+i)%homes), 8*mbps, waiting)
			edit(&batch[i], first+i)
		}
		for chunk := range slices.Chunk(batch, 125) {
			if a := c.askAll(0, chunk...); slices.ContainsFunc(a, func(a call.Answer) bool { return a.Outcome != call.OK }) {
				c.t.Fatalf("a standing reservation is refused: %+v", a[0])
			}
		}
	}
}

func (c *cluster) movesTo(link unit.LinkID, down bool) {
	c.t.Helper()
	want := c.share(0, up).Used
	c.setDown(mainLink, down)
	if !c.Await(20*time.Second, 100*tick, func() bool { return c.share(0, link).Used == want && c.node(0).Edge().Stranded == 0 }) {
		c.t.Fatalf("%d of %d kbps have moved", c.share(0, link).Used, want)
	}
}

func TestNoStepIsLongForTheNumberOfPathsAndLinks(t *testing.T) {
	t.Parallel()
	c := foundCluster(t, homes(t, manyPaths, ""), 0, 1)
	c.stand(5*manyPaths, manyPaths, func(r *call.Request, n int) { r.Group = fmt.Sprint("channel-", n/manyPaths) })
	c.withinBudget()
	c.movesTo(spare, true)
	c.movesTo(mainLink, false)
	c.applyTopology(homes(t, manyPaths, threeClasses))
	c.Run(15 * time.Second)
	limits := c.node(0).Plan().Limits
	limit := limits[slices.IndexFunc(limits, func(l plan.Limit) bool { return l.Link == mainLink })]
	if used := c.share(0, limit.ID).Used; used != 5*8*mbps {
		t.Fatalf("five channels take %d kbps of a new limit", used)
	}
	c.must(0, c.reserve(home(manyPaths-1), mbps))
	renamed := homes(t, manyPaths, threeClasses)
	renamed.Links[up].ID, renamed.Links[up].Was = "uplink", "up"
	c.applyTopology(renamed)
	c.Run(5 * time.Second)
	if r := c.get(0, "r1"); r.Links[1] != "uplink" {
		t.Fatalf("after a rename the reservation is %+v", r)
	}
}

func TestNoStepIsLongForTheNumberOfReservationsAndGroups(t *testing.T) {
	t.Parallel()
	c := foundCluster(t, homes(t, 1, ""), 0, 1)
	c.withinBudget()
	expiry := c.Time().Add(time.Minute)
	c.stand(manyReservations, 1, func(r *call.Request, n int) {
		r.Group, r.Rate, r.TTL = fmt.Sprint("stream-", max(n/2, 10_000)), unit.Kbps(1+n), expiry.Sub(c.Time())
	})
	c.movesTo(spare, true)
	c.applyTopology(homes(t, 1, threeClasses))
	c.Stepped = nil // A start is no step of a serving edge.
	c.wipe(0)
	c.withinBudget()
	c.Run(time.Second)
	c.endFences()
	c.within(10*time.Second, "all are kept", func() bool { return c.node(0).Edge().Unconfirmed == 0 })
	if live := c.node(0).Edge().Live; live != manyReservations {
		t.Fatalf("%d are live", live)
	}
	c.Run(expiry.Sub(c.Time()) + 3*time.Second)
	c.uses(0, 0, 0, 0)
}

func TestNoStepIsLongForTheNumberOfReaders(t *testing.T) {
	t.Parallel()
	c := foundCluster(t, homes(t, 1, ""), 0, 1)
	c.stand(1000, 1, plain)
	_, cursor := c.events(call.EventCursor{})
	c.withinBudget()
	pages := c.send(0, slices.Repeat([]call.Request{{Op: call.ListEvents, After: cursor, Wait: call.MaxWait}}, manyReaders)...)
	c.stand(1000, 1, plain)
	c.movesTo(spare, true)
	c.within(time.Second, "every reader has events", func() bool {
		return !slices.ContainsFunc(pages, func(a call.Answer) bool { return a.Outcome != call.OK || len(a.Page.Events) == 0 })
	})
}

// Three edges run, and keep the stewards. The rest of the fleet is in the plan, and never answers.
func TestNoStepIsLongForTheSizeOfTheFleet(t *testing.T) {
	t.Parallel()
	fleet := func(capacity unit.Kbps) *topology.Topology {
		all := network{edges: manyEdges}.parse(t)
		all.Links[spare].Capacity = capacity
		for i := 3; i < manyEdges; i++ {
			all.Edges[i].Steward = plan.Avoid
		}
		return all
	}
	c := newCluster(t, network{edges: 3})
	c.Net.Blocked = func(_, to unit.NodeID, _ wire.Message) bool { return to >= 3 }
	c.applyTopology(fleet(unit.Gbps))
	c.Run(5 * time.Second)
	c.withinBudget()
	c.applyTopology(fleet(2 * unit.Gbps))
	c.Run(5 * time.Second)
	c.must(0, c.reserve("alt", 1500*mbps))
}
