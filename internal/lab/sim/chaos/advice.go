package chaos

import (
	"math/rand/v2"
	"slices"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

// adviceOf is nil for a seed that always enforces. It is apart from the run's own randomness, so a seed must tell the same story without it.
func adviceOf(seed uint64) *rand.Rand {
	if seed%7 >= 3 {
		return nil
	}
	return rand.New(rand.NewPCG(seed, 0x616476696365))
}

// drawAdvice puts enforce: false on some parts of a topology that is to be applied at a feature version, and reports whether it may have changed that.
func (t *trial) drawAdvice(net *topology.Topology, features plan.Features) bool {
	r := t.advice
	if r == nil || features < plan.GrowthFeatures || net.Inventory != nil { // An inventory keeps what it was founded with.
		return false
	}
	net.Trial = plan.Trial{Everywhere: r.IntN(5) == 0}
	for _, e := range net.Edges {
		if r.IntN(3) == 0 {
			net.Trial.Edges = append(net.Trial.Edges, e.ID)
		}
	}
	slices.Sort(net.Trial.Edges)
	for _, c := range net.Classes {
		if r.IntN(3) == 0 {
			net.Trial.Classes = append(net.Trial.Classes, c.Name)
		}
	}
	return true
}
