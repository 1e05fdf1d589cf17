package placement_test

import (
	"bytes"
	"strings"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

func TestANodesOwnWordOnItsSyncsWinsAndIsWrittenBack(t *testing.T) {
	for name, c := range map[string]struct {
		settings, b string
		want        [2]bool
	}{
		"unset":       {"trust_disk: true", edgeB, [2]bool{}},
		"all":         {"trust_disk: true\ntrust_sync: true", edgeB, [2]bool{true, true}},
		"all but one": {"trust_disk: true\ntrust_sync: true", "{id: b, trust_sync: false, paths: {p: [l]}}", [2]bool{true, false}},
		"one":         {"trust_disk: true", "{id: b, trust_sync: true, paths: {p: [l]}}", [2]bool{false, true}},
		"one trusted": {"trust_sync: true", "{id: b, trust_disk: true, paths: {p: [l]}}", [2]bool{false, true}},
	} {
		p := placement.Found(withEdges(t, c.settings, edgeA+", "+c.b), "c")
		var written bytes.Buffer
		if err := placement.Topology(p).Write(&written); err != nil {
			t.Fatal(err)
		}
		for _, p := range []*plan.Plan{p, placement.Found(must(topology.Parse("again", written.Bytes()))(t), "c")} {
			if got := [2]bool{p.Nodes[0].SyncsOnce(), p.Nodes[1].SyncsOnce()}; got != c.want {
				t.Errorf("%s: the nodes sync once: %v", name, got)
			}
		}
	}
}

func TestTrustInSyncsIsWithdrawnFromADrainingEdgeToo(t *testing.T) {
	draining := change(t, placement.Found(withEdges(t, "trust_sync: true", edgeA+", "+edgeB), "c"), withEdges(t, "trust_sync: true", edgeA))
	p := change(t, draining, withEdges(t, "", edgeA))
	if diff := placement.Compare(draining, p).String(); !draining.Nodes[1].TrustSync || p.Nodes[1].TrustSync || !strings.Contains(diff, "edge a: trust_sync") {
		t.Errorf("it was %v and is %v, after\n%s", draining.Nodes[1].TrustSync, p.Nodes[1].TrustSync, diff)
	}
}

func TestTrustInSyncsWaitsForTheUpgrade(t *testing.T) {
	old := placement.Found(withEdges(t, "", edgeA), "c")
	old.Features = plan.BaseFeatures
	if _, _, err := placement.Change(old, withEdges(t, "trust_sync: true", edgeA), 2); err == nil || !strings.Contains(err.Error(), "finish-upgrade") {
		t.Errorf("the error is %v", err)
	}
}
