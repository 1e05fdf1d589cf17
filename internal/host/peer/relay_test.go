package peer

import (
	"net"
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// The nodes that run. The leader and the usher have founded a steward that all the others use.
const (
	theLeader unit.NodeID = iota
	theUsher
	theEdge
	aStranger
)

// wideCluster starts a leader and an edge that cannot connect with each other.
func wideCluster(t *testing.T, edges int) *testCluster {
	c := newCluster(t, 4)
	silent := listen()
	t.Cleanup(func() { _ = silent.Close() })
	c.plan = c.changed(func(nodes []plan.Node) []plan.Node { return append(nodes, make([]plan.Node, edges)...) })
	c.plan.Stewards = []plan.Steward{{Founders: []unit.NodeID{theLeader, theUsher}}}
	for id := range unit.NodeID(edges) {
		c.plan.Links = append(c.plan.Links, plan.Link{Sharers: []unit.NodeID{theEdge, theEdge + id}})
	}
	for id, n := range c.nodes {
		n.SetPlan(c.hiding(unit.NodeID(id), silent))
	}
	return c
}

func (c *testCluster) hiding(from unit.NodeID, silent net.Listener) *plan.Plan {
	p := *c.plan
	p.Nodes = c.changed(func(nodes []plan.Node) []plan.Node {
		if from == theLeader || from == theEdge {
			nodes[theLeader+theEdge-from].PeerAddr = silent.Addr().String()
		}
		return nodes
	}).Nodes
	return &p
}

func TestAnEdgeAndItsLeaderTalkThroughTheUsher(t *testing.T) {
	c := wideCluster(t, wideSteward+1)
	c.nodes[theEdge].Send(theLeader, &wire.CheckIn{SeenEpoch: 7})
	if a := <-c.nodes[theLeader].arrivals; a.from != theEdge || a.message.(*wire.CheckIn).SeenEpoch != 7 {
		t.Errorf("the leader got %+v", a)
	}
	c.nodes[theLeader].Send(theEdge, &wire.Statement{Epoch: 8})
	if a := <-c.nodes[theEdge].arrivals; a.from != theLeader || a.message.(*wire.Statement).Epoch != 8 {
		t.Errorf("the edge got %+v", a)
	}
	if len(c.nodes[theUsher].arrivals) > 0 {
		t.Error("the usher took a message for itself")
	}
}

func TestOnlyTheUsherIsBelieved(t *testing.T) {
	inTheEdgesName := func(m wire.Message) *wire.Relayed { return &wire.Relayed{Far: theEdge, Body: wire.Append(nil, m)} }
	for name, test := range map[string]struct {
		edges   int
		by      unit.NodeID
		message *wire.Relayed
		blocked []unit.NodeID
	}{
		"another node":       {wideSteward + 1, aStranger, inTheEdgesName(&wire.Report{}), nil},
		"a narrow steward":   {wideSteward, theUsher, inTheEdgesName(&wire.Report{}), nil},
		"another steward":    {wideSteward + 1, theUsher, inTheEdgesName(&wire.Report{Group: wire.Group{Steward: 1}}), nil},
		"another generation": {wideSteward + 1, theUsher, inTheEdgesName(&wire.Report{Group: wire.Group{Generation: 1}}), nil},
		"another kind":       {wideSteward + 1, theUsher, inTheEdgesName(&wire.Ship{}), nil},
		"no message":         {wideSteward + 1, theUsher, &wire.Relayed{Far: theEdge}, nil},
		"no such node":       {wideSteward + 1, theUsher, &wire.Relayed{Far: 1000, Body: wire.Append(nil, &wire.Report{})}, nil},
		"across a cut":       {wideSteward + 1, theUsher, inTheEdgesName(&wire.Report{}), []unit.NodeID{theEdge}},
	} {
		c := wideCluster(t, test.edges)
		c.nodes[theLeader].Block(test.blocked)
		c.nodes[test.by].Send(theLeader, test.message)
		c.nodes[test.by].Send(theLeader, &wire.Ping{}) // it arrives behind
		if a := <-c.nodes[theLeader].arrivals; a.from != test.by {
			t.Errorf("%s: %+v was delivered", name, a)
		}
	}
}

func TestOnlyWhatWentByADetourIsDropped(t *testing.T) {
	for _, also := range []wire.Message{nil, &wire.Ping{}} {
		c := wideCluster(t, wideSteward+1)
		edge := c.nodes[theEdge]
		if edge.Send(theLeader, &wire.Hello{}); also != nil {
			edge.Send(theLeader, also)
		}
		c.nodes[theLeader].Send(theEdge, &wire.Standing{})
		<-edge.arrivals
		l := edge.link(theLeader)
		l.mu.Lock()
		if dropped := l.out.empty(); dropped != (also == nil) {
			t.Errorf("with %T behind the greeting, dropped = %v", also, dropped)
		}
		l.mu.Unlock()
	}
}
