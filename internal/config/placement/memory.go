package placement

import (
	"fmt"
	"slices"

	"headroom/internal/config/topology"
	"headroom/internal/core/codec"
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

// Needs is the memory, in bytes, that a new cluster's nodes need before they hold any reservation.
type Needs struct {
	Neediest *plan.Node
	Most     int64 // That node needs this.

	// A change that is sent as a whole plan takes so much more for a while, at an edge and at a member of the Arbiter.
	EdgeChange, ArbiterChange int64
}

// Such a change was measured to take so many times the encoded plan, with its garbage. See journal/ten-thousand-edges.md.
const edgeChangeFactor, arbiterChangeFactor = 35, 75

// NeedsOf takes the stewards to be spread evenly, since placing them would take many seconds in a large network.
func NeedsOf(t *topology.Topology) Needs {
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
	most, encoded := slices.Max(needs), int64(len(codec.Marshal(p)))
	return Needs{&p.Nodes[slices.Index(needs, most)], most, edgeChangeFactor * encoded, arbiterChangeFactor * encoded}
}
