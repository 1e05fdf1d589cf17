package replay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// refillTime has one edge of an idle cluster ask for more than it holds, and times the grant.
func refillTime(t *testing.T, edge unit.NodeID, refill time.Duration) time.Duration {
	net := &topology.Topology{MaxTTL: time.Hour, Lease: time.Hour, Links: []topology.Link{{ID: "link", Capacity: unit.Tbps}}}
	for i := range 12 {
		net.Edges = append(net.Edges, topology.Edge{ID: fmt.Sprint(i), Region: "r", Paths: []topology.Path{{Name: "p", Links: []unit.LinkID{0}}}})
	}
	hop, sync := delays(refill)
	c := rig.New(net, world.Config{Seed: uint64(edge), Sync: jittered(sync)})
	c.Net.Hop, c.Net.Ordered = jittered(hop), true
	for _, m := range c.Machines {
		c.Start(m.ID)
	}
	c.Run(3 * time.Second)

	had, asked := c.Share(edge, 0).Quota, c.Now()
	c.Ask(edge, call.Request{Op: call.Reserve, ID: "r", Path: "p", Rate: had + unit.Gbps, TTL: time.Second}, nil)
	if !c.Await(4*refill, refill/1000, func() bool { return c.Share(edge, 0).Quota > had }) {
		t.Fatalf("edge %d got no grant", edge)
	}
	return c.Now() - asked
}

func TestARefillTakesAsLongAsTheOptionSays(t *testing.T) {
	for _, refill := range []time.Duration{2 * time.Millisecond, 10 * time.Millisecond, 40 * time.Millisecond} {
		var took []time.Duration
		for edge := range unit.NodeID(11) {
			took = append(took, refillTime(t, edge, refill))
		}
		// The leader's own edge saves two hops, so the median is what counts.
		if slices.Sort(took); (took[len(took)/2] - refill).Abs() > refill/20 {
			t.Errorf("refills of %v took %v", refill, took)
		}
		t.Log(took)
	}
}
