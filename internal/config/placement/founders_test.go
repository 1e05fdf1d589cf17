package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
)

func TestFoundersAreSpreadAsEvenlyAsTheRegionsAllow(t *testing.T) {
	for _, c := range []struct{ sizes, want []int }{
		{[]int{7}, []int{5}},
		{[]int{50, 1}, []int{1, 4}},
		{[]int{5, 5}, []int{2, 3}},
		{[]int{20, 2, 1}, []int{1, 2, 2}},
		{[]int{8, 8, 8}, []int{1, 2, 2}},
		{[]int{8, 8, 8, 8}, []int{1, 1, 1, 2}},
		{[]int{8, 8, 8, 8, 8, 8}, []int{0, 1, 1, 1, 1, 1}},
	} {
		p := placement.Found(regions(c.sizes...), "c")
		for _, s := range p.Stewards {
			var got []int
			for r := range c.sizes {
				got = append(got, countIn(p, s.Founders, fmt.Sprint("r", r)))
			}
			if slices.Sort(got); !slices.Equal(got, c.want) || s.Region != "" && p.Nodes[s.Founders[0]].Region != s.Region {
				t.Errorf("with regions of %v, %+v is spread as %v, want %v and a leader at home", c.sizes, s, got, c.want)
			}
		}
	}
}

func TestFoundersFollowTheOperatorsWishes(t *testing.T) {
	topo := regions(4, 4, 4)
	for i := 0; i < len(topo.Edges); i += 4 {
		topo.Edges[i].Steward, topo.Edges[i+1].Steward = plan.Avoid, plan.Prefer
	}
	for _, s := range placement.Found(topo, "c").Stewards {
		var wishes plan.Preference
		for _, id := range s.Founders {
			wishes += topo.Edges[id].Steward
		}
		if wishes != 3*plan.Prefer {
			t.Errorf("%+v lacks a preferred edge, or has an avoided one", s)
		}
	}
}

func TestBackupsAreInOtherRegionsAndSomePeersAreNot(t *testing.T) {
	for _, sizes := range [][]int{{3, 3}, {4, 4, 4}, {20, 20, 20, 20}} {
		p := placement.Found(regions(sizes...), "c")
		for _, n := range p.Nodes {
			apart := len(sizes) == 2 || p.Nodes[n.Backups[0]].Region != p.Nodes[n.Backups[1]].Region
			if countIn(p, n.Backups, n.Region) != 0 || !apart || countIn(p, n.Peers, n.Region) == 0 {
				t.Errorf("with regions of %v, %s has backups %v and peers %v", sizes, n.Name, n.Backups, n.Peers)
			}
		}
	}
}
