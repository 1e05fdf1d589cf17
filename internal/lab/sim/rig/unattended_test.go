package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// withUplinks gives each edge a link of its own, of 1 Gbps, at the start of its paths.
func withUplinks() *topology.Topology {
	net := network()
	net.MaxTTL, net.Lease, net.TrustDisk = eveningTTL, 10*time.Minute, plan.TrustNever
	for i := range net.Edges {
		up := unit.LinkID(len(net.Links))
		net.Links = append(net.Links, topology.Link{ID: fmt.Sprint("up-", i), Capacity: unit.Gbps})
		for j := range net.Edges[i].Paths {
			path := &net.Edges[i].Paths[j]
			path.Links = append(path.Links, up)
		}
	}
	return net
}

func TestAPowerLossDropsNoSessionOnAnUplinkUnder45PercentFull(t *testing.T) {
	t.Skip("not ported yet")
}
