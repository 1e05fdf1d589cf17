package placement

import (
	"fmt"
	"slices"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

// MiB rounds a number of bytes up.
func MiB(bytes int64) int64 { return (bytes + 1<<20 - 1) >> 20 }

// CheckMemory refuses a plan in which a node needs more bytes than it has.
func CheckMemory(n *plan.Node, needs, has int64) error {
	if needs <= has {
		return nil
	}
	return fmt.Errorf("%s %s would need about %d MiB for its links, their class limits and its stewards, and has %d MiB; give it more, limit fewer classes, or spread that over more edges and steward machines",
		n.Kind(), n.Name, MiB(needs), has>>20)
}

// Neediest returns the node of a new cluster that needs most memory before it holds any reservation, and how
// many bytes. Placing the stewards would take many seconds in a large network, so it takes them to be spread evenly.
func Neediest(t *topology.Topology) (node *plan.Node, bytes int64) {
	d := newDraft(&plan.Plan{Features: plan.SupportedFeatures})
	if err := d.follow(t); err != nil {
		panic(err) // As in Found.
	}
	p := d.next
	p.DeriveLimits(d.old)
	p.Stewards = make([]plan.Steward, 1)
	needs, hosts := p.NodeMemory(), p.Hosts()
	each := p.StewardMemory()[0] * int64(p.SizeAmong(hosts)) / int64(len(hosts))
	for _, id := range hosts {
		needs[id] += each
	}
	bytes = slices.Max(needs)
	return &p.Nodes[slices.Index(needs, bytes)], bytes
}
