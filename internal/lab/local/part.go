package local

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/loopback"
	"headroom/internal/host/nodedir"
	"headroom/internal/lab/workload"
)

// Part is this machine's edges and steward machines of a cluster that spans many. Every machine is given the same
// faults, and does its share of each. It opens no port for them, and follows no change of plan.
type Part struct {
	cluster *Cluster
	edges   []unit.NodeID
}

// OpenPart finds node folders under nodes/ in config.Dir, as 'headroom init' lays them out, and
// checks that they were made for config.Topology. Nil edges means all that are there.
func OpenPart(config Config, edges []unit.NodeID) (*Part, error) {
	c, err := newCluster(config)
	if err != nil {
		return nil, err
	}
	c.partial = true
	p := &Part{cluster: c, edges: edges}
	dirOf := func(id unit.NodeID) string { return filepath.Join(config.Dir, "nodes", config.Topology.Node(id).ID) }
	for i := range config.Topology.Nodes() {
		if _, err := os.Stat(dirOf(unit.NodeID(i))); err == nil && edges == nil {
			p.edges = append(p.edges, unit.NodeID(i))
		}
	}
	if len(p.edges) == 0 {
		return nil, fmt.Errorf("%s has no folder of the workload's edges, such as %s", config.Dir, dirOf(0))
	}
	first, err := nodedir.OpenNode(dirOf(p.edges[0]))
	if err != nil {
		return nil, err
	}
	c.folder = nodedir.Cluster{Dir: config.Dir, Plan: first.Plan}
	if err := madeFor(first.Plan, config.Topology); err != nil {
		return nil, fmt.Errorf("the folders in %s were not made for the workload's topology: %w", config.Dir, err)
	}
	return p, nil
}

// madeFor wants the same order too, as an event names its edges by their numbers.
func madeFor(p *plan.Plan, t *topology.Topology) error {
	has := placement.Topology(p)
	switch {
	case len(has.Stewards) != len(t.Stewards):
		return fmt.Errorf("they have %d steward machines, and it has %d", len(has.Stewards), len(t.Stewards))
	case len(p.Nodes) != len(t.Nodes()) || len(has.Edges) != len(t.Edges) || len(has.Links) != len(t.Links):
		return fmt.Errorf("they have %d edges and %d links, and it has %d and %d", len(has.Edges), len(has.Links), len(t.Edges), len(t.Links))
	case has.MaxTTL != t.MaxTTL || has.Lease != t.Lease:
		return fmt.Errorf("their max_ttl and lease are %v and %v, and its are %v and %v", has.MaxTTL, has.Lease, t.MaxTTL, t.Lease)
	case has.ShortTTL != t.ShortTTL:
		return fmt.Errorf("their short_ttl is %v, and its is %v", has.ShortTTL, t.ShortTTL)
	}
	for i, want := range t.Links {
		if got := has.Links[i]; got.ID != want.ID || got.Capacity != want.Capacity {
			return fmt.Errorf("they have link %s of %s where it has %s of %s",
				got.ID, topology.FormatCapacity(got.Capacity), want.ID, topology.FormatCapacity(want.Capacity))
		}
	}
	samePath := func(a, b topology.Path) bool {
		return a.Name == b.Name && slices.Equal(a.Links, b.Links) && slices.Equal(a.Protect, b.Protect)
	}
	for i, want := range t.Nodes() {
		if got := has.Node(unit.NodeID(i)); got.ID != want.ID || got.Region != want.Region || !slices.EqualFunc(got.Paths, want.Paths, samePath) {
			return fmt.Errorf("its edge %s has another place in the list, another region or other paths", want.ID)
		}
	}
	return nil
}

// IDs lists the part's edges.
func (p *Part) IDs() []unit.NodeID { return p.edges }

// Edges lists where clients reach them.
func (p *Part) Edges() []loopback.Edge {
	var edges []loopback.Edge
	for _, id := range p.edges {
		n := &p.cluster.folder.Plan.Nodes[id]
		edges = append(edges, loopback.Edge{ID: n.Name, API: n.APIAddr, Region: n.Region})
	}
	return edges
}

// Start returns once the edges listen. They can admit only when enough of the other machines have started.
func (p *Part) Start(ctx context.Context) error {
	c := p.cluster
	c.changing.Lock()
	defer c.changing.Unlock()
	if err := c.launch(p.edges); err != nil {
		return err
	}
	return nodedir.EachNode(p.edges, func(id unit.NodeID) error { return c.processes[id].listening(ctx) })
}

// Fault does this machine's share of an event, and returns once that is in force. A cut has
// a share for every machine, whichever side of it that is on.
func (p *Part) Fault(ctx context.Context, event workload.Event) error {
	return p.cluster.strike(ctx, event, func() ([]unit.NodeID, error) {
		if event.Action.OnNetwork() {
			return event.Edges, nil
		}
		return event.Among(p.edges), nil
	})
}

// Stop ends every process, paused ones too.
func (p *Part) Stop() error { return p.cluster.Stop() }
