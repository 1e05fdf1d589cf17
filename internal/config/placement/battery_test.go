package placement_test

import (
	"bytes"
	"strings"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

func withEdges(t *testing.T, settings, edges string) *topology.Topology {
	t.Helper()
	return must(topology.Parse("test", []byte(settings+"\nmax_ttl: 1h\nlinks: [{id: l, capacity: 1Gbps}]\nedges: ["+edges+"]")))(t)
}

const edgeA, edgeB = "{id: a, paths: {p: [l]}}", "{id: b, paths: {p: [l]}}"

func TestANodesOwnWordOnItsBatteryClockWinsAndIsWrittenBack(t *testing.T) {
	for name, c := range map[string]struct {
		settings, b string
		want        [2]bool
	}{
		"unset":       {"", edgeB, [2]bool{}},
		"all":         {"trust_rtc: true", edgeB, [2]bool{true, true}},
		"all but one": {"trust_rtc: true", "{id: b, trust_rtc: false, paths: {p: [l]}}", [2]bool{true, false}},
		"one":         {"", "{id: b, trust_rtc: yes, paths: {p: [l]}}", [2]bool{false, true}},
	} {
		p := placement.Found(withEdges(t, c.settings, edgeA+", "+c.b), "c")
		var written bytes.Buffer
		if err := placement.Topology(p).Write(&written); err != nil {
			t.Fatal(err)
		}
		again := placement.Found(must(topology.Parse("again", written.Bytes()))(t), "c")
		for _, p := range []*plan.Plan{p, again} {
			if got := [2]bool{p.Nodes[0].TrustRTC, p.Nodes[1].TrustRTC}; got != c.want {
				t.Errorf("%s: the battery clocks are trusted: %v", name, got)
			}
		}
	}
}

func TestTrustInBatteryClocksIsWithdrawnFromADrainingEdgeToo(t *testing.T) {
	draining := change(t, placement.Found(withEdges(t, "trust_rtc: true", edgeA+", "+edgeB), "c"), withEdges(t, "trust_rtc: true", edgeA))
	p := change(t, draining, withEdges(t, "", edgeA))
	if diff := placement.Compare(draining, p).String(); !draining.Nodes[1].TrustRTC || p.Nodes[1].TrustRTC || !strings.Contains(diff, "edge a: trust_rtc") {
		t.Errorf("it was %v and is %v, after\n%s", draining.Nodes[1].TrustRTC, p.Nodes[1].TrustRTC, diff)
	}
}

func TestTrustInBatteryClocksWaitsForTheUpgrade(t *testing.T) {
	old := placement.Found(withEdges(t, "", edgeA), "c")
	old.Features = plan.BaseFeatures
	if _, _, err := placement.Change(old, withEdges(t, "trust_rtc: true", edgeA), 2); err == nil || !strings.Contains(err.Error(), "finish-upgrade") {
		t.Errorf("the error is %v", err)
	}
}
