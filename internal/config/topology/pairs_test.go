package topology_test

import (
	"strings"
	"testing"

	"headroom/internal/config/topology"
)

func TestOnlyARunningPairMayKeepAddressesThatLoseItsCallers(t *testing.T) {
	network := func(edge, standby string) *topology.Topology {
		return &topology.Topology{Edges: []topology.Edge{{ID: "a", API: edge, Standby: &topology.Edge{ID: "a2", API: standby}}, {ID: "b", API: "10.0.0.9:1"}}}
	}
	sound := network("10.0.0.1:1", "10.0.0.2:1")
	for _, c := range []struct{ edge, standby, fault string }{
		{"10.0.0.1:1", "10.0.0.1:2", ""},
		{"127.0.0.1:1", "localhost:1", ""},
		{"0.0.0.0:1", "0.0.0.0:1", ""},
		{"10.0.0.1:1", "", ""},
		{"10.0.0.1:1", "10.0.0.1:1", "same api address as a2"},
		{"a.example:1", "A.example.:1", "same api address as a2"},
		{"10.0.0.1:1", "10.0.0.9:1", "same api address as b"},
		{"10.0.0.1:1", "[::]:1", "its own machine after"},
		{"10.0.0.1:1", "localhost:1", "only one of them"},
		{"[::1]:1", "10.0.0.2:1", "only one of them"},
	} {
		wanted := network(c.edge, c.standby)
		for _, running := range []*topology.Topology{nil, sound} {
			if err := wanted.CheckNewPairs(running); (err == nil) != (c.fault == "") || err != nil && !strings.Contains(err.Error(), c.fault) {
				t.Errorf("%s and %s give %v", c.edge, c.standby, err)
			}
		}
		if kept, mended := wanted.CheckNewPairs(wanted), sound.CheckNewPairs(wanted); kept != nil || mended != nil {
			t.Errorf("keeping %s and %s gives %v, and mending them %v", c.edge, c.standby, kept, mended)
		}
	}
}
