package placement

import (
	"fmt"
	"slices"
	"testing"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func edgeAtPort(t *testing.T, port int, rest string) *topology.Topology {
	t.Helper()
	parsed, err := topology.Parse("test", fmt.Appendf(nil,
		"max_ttl: 1h\nlinks: [{id: a, capacity: 1Gbps}]\nedges: [{id: e0, peer: 'h:%d', api: 'h:99', paths: {p: [a]}}]\n%s", port, rest))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestAPlanKeepsTheLastFewPeerAddresses(t *testing.T) {
	p := Found(edgeAtPort(t, 1, ""), "test")
	for _, port := range []int{2, 3, 4, 5, 5, 6, 4} {
		var err error
		if p, _, err = Change(p, edgeAtPort(t, port, ""), 1); err != nil {
			t.Fatal(err)
		}
	}
	if got := p.Nodes[0].FormerPeers; !slices.Equal(got, []string{"h:6", "h:5", "h:3", "h:2"}) {
		t.Error(got)
	}
}

func TestAStewardIsRefoundedOnEdgesOnlyUntilTheMachinesHaveTakenOver(t *testing.T) {
	p := Found(edgeAtPort(t, 1, "stewards: [{id: m0, peer: 'm:1', api: 'm:2'}]"), "test")
	if _, err := Refound(p, plan.Arbiter, []unit.NodeID{1}, 1); err == nil {
		t.Error("it is refounded on an edge that nobody would believe")
	}
	p.MachinesOnly = false
	next, err := Refound(p, plan.Arbiter, []unit.NodeID{1}, 1)
	if err != nil || !slices.Equal(next.Stewards[plan.Arbiter].Founders, []unit.NodeID{0}) {
		t.Errorf("got %v, %v", next, err)
	}
}
