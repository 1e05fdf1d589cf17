package policy

import (
	"slices"
	"testing"

	"headroom/internal/core/unit"
)

func TestApportion(t *testing.T) {
	for _, c := range []struct {
		name           string
		blocks         []Demand
		holdings, want []unit.Kbps
	}{
		{"what is free follows the edges", []Demand{{Taken: 500, Edges: 1}, {Taken: 100, Edges: 3}}, []unit.Kbps{900, 100}, []unit.Kbps{600, 400}},
		{"a small difference moves nothing", []Demand{{Edges: 1}, {Edges: 1}}, []unit.Kbps{520, 480}, []unit.Kbps{520, 480}},
		{"a block without edges keeps nothing", []Demand{{}, {Edges: 1}}, []unit.Kbps{1, 999}, []unit.Kbps{0, 1000}},
		{"a want keeps what it has gathered", []Demand{{Lacks: 900, Edges: 1}, {Lacks: 900, Edges: 1}}, []unit.Kbps{100, 900}, []unit.Kbps{100, 900}},
		{"but not from a senior", []Demand{{Lacks: 900, Edges: 1, HasSenior: true}, {Lacks: 900, Edges: 1}}, []unit.Kbps{100, 900}, []unit.Kbps{900, 100}},
		{
			"the lowest senior is first",
			[]Demand{{Lacks: 900, Edges: 1, HasSenior: true, Senior: 7}, {Lacks: 900, Edges: 1, HasSenior: true, Senior: 3}},
			[]unit.Kbps{900, 100}, []unit.Kbps{100, 900},
		},
	} {
		var targets []unit.Kbps
		for _, p := range Apportion(1000, c.blocks, c.holdings) {
			targets = append(targets, p.Target)
		}
		if !slices.Equal(targets, c.want) {
			t.Errorf("%s: the targets are %v, want %v", c.name, targets, c.want)
		}
	}
}
