package placement_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// threeEdges gives the edge a some more keys, and the file some more lines.
func threeEdges(t *testing.T, keys string, lines ...string) *topology.Topology {
	t.Helper()
	return must(topology.Parse("t.yaml", fmt.Appendf(nil, `
max_ttl: 1h
links: [{id: l, capacity: 1Gbps}]
edges:
  - {id: a, paths: {p: [l]}, trust_disk: true, %s}
  - {id: b, paths: {p: [l]}}
  - {id: c, paths: {p: [l]}}
%s`, keys, strings.Join(lines, "\n"))))(t)
}

func TestAStandbyIsAddedAndRetired(t *testing.T) {
	const edge, standby unit.NodeID = 0, 3
	alone, withStandby := threeEdges(t, ""), threeEdges(t, "standby: {id: a2, peer: 'h:1', api: 'h:2'}")
	added, diff, err := placement.Change(placement.Found(alone, "c"), withStandby, 5)
	if err != nil || diff.String() != "add    standby a2: for a\n" {
		t.Fatalf("adding gives %q, %v", diff, err)
	}
	for _, p := range []*plan.Plan{added, placement.Found(withStandby, "c")} {
		n := p.Nodes[standby]
		if !p.WantsPair(edge) || p.EdgeOf(standby) != edge || n.TrustDisk != plan.TrustAlways || n.APIAddr != "h:2" || p.Follows(p) != nil {
			t.Errorf("the standby is %+v", n)
		}
		if !slices.Contains(n.Peers, edge) || !slices.Contains(p.Nodes[edge].Peers, standby) {
			t.Errorf("the halves have the peers %v and %v", p.Nodes[edge].Peers, n.Peers)
		}
		if duties := slices.Concat(p.Hosts(), p.Stewards[0].Founders, p.Nodes[0].Backups, p.Nodes[1].Backups, p.Nodes[2].Backups); slices.Contains(duties, standby) || n.Backups != nil {
			t.Errorf("the standby is among %v, or has the backups %v", duties, n.Backups)
		}
		if len(p.OutlineFor(standby).Nodes[edge].Paths) != 1 {
			t.Error("the standby's outline lacks its edge's paths")
		}
		var text bytes.Buffer
		if err := placement.Topology(p).Write(&text); err != nil {
			t.Fatal(err)
		}
		if again := change(t, p, must(topology.Parse("again.yaml", text.Bytes()))(t)); again != p {
			t.Errorf("its own topology changes the plan: %s", placement.Compare(p, again))
		}
	}

	draining := change(t, added, alone)
	if _, has := draining.Partner(edge); !has || draining.WantsPair(edge) || !slices.Equal(placement.Hazards(added, draining, alone), []string{"It removes 1 of 1 standbys: a2."}) {
		t.Errorf("after its removal the standby is %+v", draining.Nodes[standby])
	}
	if back := change(t, draining, withStandby); !back.WantsPair(edge) {
		t.Error("a draining standby cannot come back")
	}
	retired := must(placement.Retire(draining, standby))(t)
	if _, has := retired.Partner(edge); has || retired.Follows(draining) != nil {
		t.Errorf("after the retirement the edge is %+v", retired.Nodes[edge])
	}
	if next := change(t, retired, withStandby); !slices.Equal(next.Halves(edge), []unit.NodeID{edge, 4}) || next.Follows(retired) != nil {
		t.Errorf("the next pair is %v", next.Halves(edge))
	}

	leaving := must(placement.Survey{}.Drain(added, edge, 9))(t)
	if _, err := placement.Retire(leaving, edge); err == nil || leaving.Nodes[standby].State != plan.Draining {
		t.Error("the edge left without its standby")
	}
	must(placement.Retire(must(placement.Retire(leaving, standby))(t), edge))(t)
	if p := must(placement.Survey{}.Drain(added, standby, 9))(t); p.WantsPair(edge) || p.Nodes[edge].State != plan.Active {
		t.Error("draining the standby did not drain it alone")
	}
}

func TestAStandbyKeepsItsPart(t *testing.T) {
	old := placement.Found(threeEdges(t, "standby: {id: a2}", "  - {id: d}"), "c")
	for want, next := range map[string]*topology.Topology{
		"a still has the standby a2":                         threeEdges(t, "standby: {id: a3}"),
		"edge d cannot become the standby of a":              threeEdges(t, "standby: {id: d}"),
		"a's standby a2 cannot become the standby of d":      threeEdges(t, "", "  - {id: d, standby: {id: a2}}"),
		"a's standby a2 cannot become a node of its own":     threeEdges(t, "", "  - {id: a2}"),
		"a2 cannot become a node of its own; give the new o": threeEdges(t, "", "stewards: [{id: a2}]"),
	} {
		if _, _, err := placement.Change(old, next, 5); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	old = placement.Found(threeEdges(t, ""), "c")
	old.Features = plan.GrowthFeatures - 1
	if _, _, err := placement.Change(old, threeEdges(t, "standby: {id: a2}"), 5); err == nil || !strings.Contains(err.Error(), "finish-upgrade") {
		t.Errorf("before the upgrade is finished, a standby gives %v", err)
	}
}
