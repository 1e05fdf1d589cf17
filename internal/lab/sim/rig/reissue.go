package rig

import (
	"slices"

	"headroom/internal/core/unit"
)

// MachinesLackThePlan reports whether no steward machine has the newest plan, and too few edges do to be believed.
func (c *Cluster) MachinesLackThePlan() bool {
	p := c.Plan()
	hasPlan := func(id unit.NodeID) bool { return c.Machines[id].Running() && c.Node(id).Plan().Rank() == p.Rank() }
	edges := slices.DeleteFunc(c.Others(), func(id unit.NodeID) bool { return p.Nodes[id].StewardMachine })
	informed := slices.DeleteFunc(slices.Clone(edges), func(id unit.NodeID) bool { return !hasPlan(id) })
	return p.MachinesOnly && !slices.ContainsFunc(c.Others(edges...), hasPlan) && len(informed) <= max(1, len(edges)/2)
}

// Reissue puts the newest plan into a node's folder, from which its next start takes it.
func (c *Cluster) Reissue(id unit.NodeID) { c.folders[id] = c.Plan() }
