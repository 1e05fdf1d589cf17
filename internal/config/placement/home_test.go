package placement_test

import (
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
)

func TestAnEdgeGetsItsHomeWithItsFirstLinkAndKeepsIt(t *testing.T) {
	network := regions(3, 3)
	paths := network.Edges[0].Paths
	network.Edges[0].Paths = nil
	p := placement.Found(network, "c")
	if _, has := p.Home(0); has {
		t.Fatal("an edge with no link has a home")
	}
	for _, next := range [][]topology.Path{paths, network.Edges[5].Paths, nil} {
		network.Edges[0].Paths = next
		var err error
		if p, _, err = placement.Change(p, network, 1); err != nil {
			t.Fatal(err)
		}
		if home, has := p.OutlineFor(1).Home(0); !has || home != p.Links[paths[0].Links[0]].Steward {
			t.Errorf("with the paths %v, its home is %d (%v)", next, home, has)
		}
	}
}

func TestAStewardMachineHasNoBackupsAndMayBeOne(t *testing.T) {
	network := regions(1)
	network.Stewards = []topology.Edge{{ID: "s1"}, {ID: "s2"}, {ID: "s3"}}
	for _, n := range placement.Found(network, "c").Nodes {
		if n.StewardMachine && len(n.Backups) > 0 || !n.StewardMachine && len(n.Backups) != placement.Backups {
			t.Errorf("%s has the backups %v", n.Name, n.Backups)
		}
	}
}

func TestTheSizeOfCopiesIsASetting(t *testing.T) {
	network := regions(3)
	old := placement.Found(network, "c")
	network.CopySize = 64 << 20
	next, diff, err := placement.Change(old, network, 1)
	if err != nil || len(diff) != 1 || next.CopySize() != network.CopySize || placement.Topology(next).CopySize != network.CopySize {
		t.Errorf("the change is %v (%v)", diff, err)
	}
}
