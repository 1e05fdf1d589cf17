package plan

import (
	"time"

	"headroom/internal/core/unit"
)

// LeaseOf is how long after a steward's word an edge may still spend its quota if it has rebooted. Only a trusted disk may at all.
func (p *Plan) LeaseOf(edge unit.NodeID) time.Duration {
	if n := &p.Nodes[edge]; n.TrustDisk != TrustAlways || n.StewardMachine || !p.Allows(GrowthFeatures) {
		return 0
	}
	return p.Lease
}

// LongestLease is the longest LeaseOf any edge, in this version or an earlier one.
func (p *Plan) LongestLease() time.Duration {
	longest := p.EarlierLease
	for id := range p.Nodes {
		longest = max(longest, p.LeaseOf(unit.NodeID(id)))
	}
	return longest
}
