package placement_test

import (
	"slices"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func among(ids []unit.NodeID, first, last unit.NodeID) bool {
	return slices.ContainsFunc(ids, func(id unit.NodeID) bool { return first <= id && id <= last })
}

func TestBackupsLeaveTheirRegionAsTheNetworkGrows(t *testing.T) {
	grown := regions(3, 3, 3)
	p := change(t, placement.Found(regions(3), "c"), grown)
	for _, n := range p.Nodes[:3] {
		if countIn(p, n.Backups, n.Region) != 1 {
			t.Errorf("%s has the backups %v, and needs one that runs and one outside", n.Name, n.Backups)
		}
	}
	if change(t, p, grown) != p {
		t.Error("the same file changed the plan")
	}
	grown.Links[0].Capacity++
	p = change(t, p, grown)
	for _, n := range p.Nodes {
		if countIn(p, n.Backups, n.Region) != 0 {
			t.Errorf("after the next change, %s has the backups %v", n.Name, n.Backups)
		}
	}
}

func TestAPlanWhoseBackupsStayedInTheirRegionIsMendedByItsOwnTopology(t *testing.T) {
	p := placement.Found(regions(3, 3), "c")
	p.Nodes[0].Backups = []unit.NodeID{1, 2}
	next, diff, err := placement.Change(p, placement.Topology(p), 2)
	if err != nil || len(diff) != 1 || countIn(next, next.Nodes[0].Backups, "r0") != 0 {
		t.Errorf("got %v and the backups %v, %v", diff, next.Nodes[0].Backups, err)
	}
}

func TestEachEdgeOfABatchHasABackupThatRuns(t *testing.T) {
	p := change(t, placement.Found(regions(3, 3), "c"), regions(3, 3, 2, 2, 2))
	for _, n := range p.Nodes {
		if !among(n.Backups, 0, 5) {
			t.Errorf("%s has only the backups %v", n.Name, n.Backups)
		}
	}
}

func TestARunningEdgeKeepsARunningBackupBesideManyThatAreNotInstalled(t *testing.T) {
	p := change(t, change(t, placement.Found(regions(5), "c"), regions(5, 5, 5, 5)), regions(5, 10, 10, 10))
	survey := placement.Survey{Silent: p.Unretired()[5:]}
	for gone := range unit.NodeID(5) {
		for _, n := range must(survey.Drain(p, gone, 2))(t).Nodes[:5] {
			if !among(n.Backups, 0, 4) {
				t.Errorf("without node %d, %s has only the backups %v", gone, n.Name, n.Backups)
			}
		}
	}
}

func TestSilentNodesAreGivenNoWork(t *testing.T) {
	survey := placement.Survey{Silent: []unit.NodeID{5, 6, 7, 8, 9}}
	net := regions(5, 5)
	for i := range net.Edges {
		net.Edges[i].Paths[0].Links = []unit.LinkID{0}
	}
	all := net.Links
	net.Links = all[:1]
	old := placement.Found(net, "c")
	old.Stewards[0].Founders = []unit.NodeID{0, 1, 2, 3, 4}

	for id := range unit.NodeID(5) {
		for i, n := range must(survey.Drain(old, id, 2))(t).Nodes {
			added := slices.DeleteFunc(slices.Clone(n.Backups), func(b unit.NodeID) bool { return slices.Contains(old.Nodes[i].Backups, b) })
			if among(added, 5, 9) {
				t.Errorf("without e%d, %s gets the backups %v", id, n.Name, added)
			}
		}
	}

	net.Links, net.Edges[0].Paths[0].Links = all[:2], []unit.LinkID{1, 0}
	founders := func(old *plan.Plan, survey placement.Survey) []unit.NodeID {
		next, _, err := survey.Change(old, net, 2)
		if err != nil || len(next.Stewards) != 2 {
			t.Fatalf("got %+v, %v", next, err)
		}
		return next.Stewards[1].Founders
	}
	if got := founders(old, survey); len(got) != 5 || among(got, 5, 9) {
		t.Errorf("the founders are %v", got)
	}
	unstarted := placement.Topology(old)
	unstarted.Stewards = []topology.Edge{{ID: "m", Region: "r0"}}
	net.Stewards = unstarted.Stewards
	if got := founders(change(t, old, unstarted), placement.Survey{Silent: []unit.NodeID{10}}); len(got) != 5 || among(got, 10, 10) {
		t.Errorf("beside a steward machine that has not started, the founders are %v", got)
	}
}

func TestAPlanRemembersEveryFormerBackup(t *testing.T) {
	p := placement.Found(regions(5, 5, 5), "c")
	var removed []unit.NodeID
	for range 7 {
		removed = append(removed, p.Nodes[0].Backups[0])
		p = must(placement.Survey{}.Drain(p, removed[len(removed)-1], 2))(t)
	}
	if former := p.Nodes[0].FormerBackups; slices.ContainsFunc(removed, func(id unit.NodeID) bool { return !slices.Contains(former, id) }) {
		t.Errorf("the backups %v were removed, and it remembers %v", removed, former)
	}
}
