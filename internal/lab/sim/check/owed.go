package check

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// What the copies of an edge's log must be.
const (
	FalseCopy  Name = "false-copy"  // a copy is said to be whole or synced, and the disk shows that it is not
	CopyErased Name = "copy-erased" // a copy was erased or written over, and a live reservation in it is nowhere else
)

// Owed reports whether an edge has acknowledged a reservation that is certainly live, and that no other incarnation may have changed.
func (c *Checker) Owed(edge unit.NodeID, id string) bool {
	return slices.ContainsFunc(c.edge(edge).incarnations, func(in *incarnation) bool {
		r := in.ids[id]
		return r != nil && r.claim != nil && r.ended == nil && !r.mayBe(call.Release, anyTurn) &&
			c.world.Time().Add(Allowance) < r.claim.expires && !r.everChangedLater()
	})
}

// Releasing lists the ids of the Releases that a machine's process has taken and not yet answered.
func (c *Checker) Releasing(m *world.Machine) (ids []string) {
	p := c.process(m)
	for _, r := range p.incarnation.order {
		if slices.ContainsFunc(r.open, func(o *op) bool { return o.Op == call.Release && o.process == p && c.ops[o.ticket] != nil }) {
			ids = append(ids, r.id)
		}
	}
	return ids
}
