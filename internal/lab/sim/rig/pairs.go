package rig

import (
	"fmt"

	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
)

// Halves returns the present machines of a node's edge, with the edge's own first.
func (c *Cluster) Halves(id unit.NodeID) (halves []*world.Machine) {
	for _, half := range c.Plan().Halves(id) {
		if int(half) < len(c.Machines) {
			halves = append(halves, c.Machines[half])
		}
	}
	return halves
}

// Serving returns the machine that a client of a node's edge would end up with: the one that leads in the latest run, or else the node's own.
func (c *Cluster) Serving(id unit.NodeID) *world.Machine {
	serving, latest := c.Machines[id], unit.RunNumber(0)
	for _, half := range c.Halves(id) {
		if v := c.Check.View(half); v.Verdict != view.Undecided && v.Written.Number > latest {
			serving, latest = half, v.Written.Number
		}
	}
	return serving
}

// InOrder reports whether a node is ready, or follows the other machine of its edge as the plan wants.
func (c *Cluster) InOrder(id unit.NodeID) bool {
	v, p := c.Check.Edge(id), c.Plan()
	switch {
	case p.WantsPair(id):
		return v.Pair != nil && v.Pair.Paired && (v.Ready || v.Obstacle == view.Follows)
	case p.Nodes[id].IsStandby():
		return v.Obstacle == view.Follows
	}
	return v.Ready
}

// Waiting says what a node waits for that is not InOrder.
func (c *Cluster) Waiting(id unit.NodeID) string {
	v := c.Check.Edge(id)
	if v.Pair != nil {
		return fmt.Sprintf("%s %+v", v.Waiting, *v.Pair)
	}
	return v.Waiting
}
