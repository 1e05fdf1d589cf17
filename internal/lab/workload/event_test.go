package workload

import (
	"slices"
	"testing"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
)

func TestATargetMayHaveTheEdgePrefix(t *testing.T) {
	net := &topology.Topology{Edges: []topology.Edge{{ID: "a"}, {ID: "all"}}}
	for target, want := range map[string]unit.NodeID{"edge:a": 0, "edge:all": 1, "Edge:ALL": 1} {
		if got, err := Resolve(net, target); err != nil || !slices.Equal(got, []unit.NodeID{want}) {
			t.Errorf("%s gives %v, %v", target, got, err)
		}
	}
	net.Edges = net.Edges[:1]
	if got, err := Resolve(net, "edge:all"); err == nil {
		t.Errorf("with no edge of that name, edge:all gives %v", got)
	}
}
