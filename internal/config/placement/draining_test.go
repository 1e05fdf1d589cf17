package placement_test

import (
	"strings"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

func TestADrainingEdgeIsTrustedOnlyWhileEveryListedNodeIs(t *testing.T) {
	const both = "trust_disk: true\nedges: [{id: a, paths: {p: [l]}}, {id: b, paths: {p: [l]}}]"
	const drained = "trust_disk: true\nedges: [{id: a, paths: {p: [l]}}]"
	parse := func(file string) *topology.Topology {
		return must(topology.Parse("test", []byte("max_ttl: 1h\nlinks: [{id: l, capacity: 1Gbps}]\n"+file)))(t)
	}
	for name, c := range map[string]struct {
		files   []string
		trusted bool
	}{
		"trust stands":                  {[]string{both, drained}, true},
		"it is withdrawn afterwards":    {[]string{both, drained, strings.Replace(drained, "true", "false", 1)}, false},
		"it is withdrawn with the edge": {[]string{both, strings.Replace(drained, "true", "false", 1)}, false},
		"the setting is left out":       {[]string{both, drained, "edges: [{id: a, paths: {p: [l]}}]"}, false},
		"it is withdrawn edge by edge":  {[]string{both, drained, "trust_disk: true\nedges: [{id: a, trust_disk: false, paths: {p: [l]}}]"}, false},
		"the others are trusted later":  {[]string{strings.Replace(both, "true", "false", 1), drained}, false},
	} {
		old := placement.Found(parse(c.files[0]), "c")
		p := old
		for _, file := range c.files[1:] {
			old, p = p, change(t, p, parse(file))
		}
		was, is := old.Nodes[1].TrustDisk == plan.TrustAlways, p.Nodes[1].TrustDisk == plan.TrustAlways
		if shown := strings.Contains(placement.Compare(old, p).String(), "edge b: trust_disk"); is != c.trusted || shown != (was != is) {
			t.Errorf("%s: the draining edge is trusted: %v, after\n%s", name, is, placement.Compare(old, p))
		}
		if _, diff, err := placement.Change(p, placement.Topology(p), 3); err != nil || len(diff) > 0 {
			t.Errorf("%s: the printed topology changes %s%v", name, diff, err)
		}
	}
}
