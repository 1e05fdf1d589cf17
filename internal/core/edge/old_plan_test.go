package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/planlog"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// planSaver stands for a disk that may be full. Every other log goes on in the space that it has reserved.
type planSaver struct {
	env.Env
	c    *cluster
	self unit.NodeID
}

func (s planSaver) Write(log disk.LogID, f disk.Frame) {
	if waiting, full := s.c.unsaved[s.self]; full && log == planlog.ID {
		s.c.unsaved[s.self] = append(waiting, func() { s.Env.Write(log, f) })
		return
	}
	s.Env.Write(log, f)
}

// order has the next plan committed, and lets it spread as far as it will.
func (c *cluster) order(from unit.NodeID, t *topology.Topology, drained ...unit.LinkID) {
	c.t.Helper()
	next, _, err := placement.Survey{Drained: drained}.Change(c.node(from).Plan(), t, c.Time())
	if err != nil {
		c.t.Fatal(err)
	}
	c.onLeader("the plan is ordered", func(n *node.Node) error { return n.ProposePlan(next) })
	c.Run(5 * time.Second)
}

func (c *cluster) leadsArbiter(id unit.NodeID) bool {
	v, _ := c.node(id).Steward(plan.Arbiter, false)
	return v.Leading
}

func TestANodeThatCannotSaveAPlanNeitherAdmitsNorLeads(t *testing.T) {
	c := newCluster(t, network{})
	founders := c.node(0).Plan().Stewards[plan.Arbiter].Founders
	full := founders[slices.IndexFunc(founders, c.leadsArbiter)]
	held := c.must(full, c.reserve("bare", mbps))
	c.unsaved = map[unit.NodeID][]func(){full: nil}
	c.order(full, network{main: "200Mbps"}.parse(t))
	if a := c.ask(full, c.reserve("bare", mbps)); a.Outcome != call.Unavailable || !c.node(full).Edge().DiskStalled {
		t.Errorf("under the old plan it answers %+v, and shows %q", a, c.node(full).Edge().Waiting)
	}
	if c.leadsArbiter(full) || !slices.ContainsFunc(founders, c.leadsArbiter) {
		t.Error("it has not handed over")
	}
	c.release(full, held)

	writes := c.unsaved[full]
	c.unsaved = nil
	c.Machines[full].Do(func() {
		for _, write := range writes {
			write()
		}
	})
	c.ready(full)
	c.must(full, c.reserve("bare", mbps))
}

// withoutSpare is a topology that has only the path bare, and neither the last link nor any after it.
func withoutSpare(t *topology.Topology) *topology.Topology {
	t.Links = t.Links[:spare]
	for i := range t.Edges {
		t.Edges[i].Paths = t.Edges[i].Paths[1:2]
	}
	return t
}

func TestAnEdgeWithAnOldPlanGetsNothingOfALinkThatHasTakenAnOldNumber(t *testing.T) {
	c := newCluster(t, network{})
	behind := c.follower()
	c.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
		switch m.(type) {
		case *wire.NewPlan, *wire.Raft:
			return to == behind
		}
		return false
	}
	c.order(0, withoutSpare(network{}.parse(t)))
	later := network{}.parse(t)
	later.Links[spare].ID = "other"
	c.order(0, later, spare)
	if now, old := c.node(0).Plan().Links[spare].Name, c.node(behind).Plan().Links[spare].Name; now != "other" || old != "spare" {
		t.Fatalf("the number is that of %q, and for the edge that is behind of %q", now, old)
	}
	for range 20 {
		if a := c.ask(behind, c.reserve("alt", mbps, waiting)); a.Outcome == call.OK {
			t.Fatalf("it has admitted on %v", a.Reservation.Links)
		}
		c.Run(100 * tick)
	}
}

func TestReservationsFromBeforeALowerMaxTTLMoveToANewSteward(t *testing.T) {
	first, next := network{}.parse(t), network{}.parse(t)
	first.Edges[0].Region, next.Edges[0].Region, next.MaxTTL = "apart", "apart", time.Minute
	c := foundCluster(t, first, 0, 1)
	long := c.must(0, c.reserve("bare", mbps, lasting(2*hour)))
	c.applyTopology(next)
	next.Links = append(next.Links, topology.Link{ID: "own", Capacity: unit.Gbps})
	next.Edges[0].Paths[1].Links = []unit.LinkID{spare + 1}
	c.applyTopology(next)
	if links := c.node(0).Plan().Links; links[spare+1].Steward == links[mainLink].Steward {
		t.Fatal("the new link has the old steward")
	}
	c.within(5*time.Second, "it moves", func() bool { return slices.Equal(c.get(0, long.ID).Links, []string{"own"}) })
}
