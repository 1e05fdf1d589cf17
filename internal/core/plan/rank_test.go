package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func sample() *Plan {
	return &Plan{
		Cluster: "c", Version: 1, MaxTTL: time.Hour, Lease: time.Minute,
		Nodes:    []Node{{Name: "e", Paths: []Path{{Name: "p", Links: []unit.LinkID{0}}}}},
		Links:    []Link{{Name: "core", Capacity: unit.Gbps, Sharers: []unit.NodeID{0}}},
		Stewards: []Steward{{Founders: []unit.NodeID{0}}},
	}
}

func TestFollows(t *testing.T) {
	if err := sample().Follows(sample()); err != nil {
		t.Fatal(err)
	}
	for want, spoil := range map[string]func(*Plan){
		"another cluster": func(p *Plan) { p.Cluster = "d" },
		"drops":           func(p *Plan) { p.Links = nil },
		"another link":    func(p *Plan) { p.Links[0].Name = "metro" },
		"malformed":       func(p *Plan) { p.Nodes[0].Backups = []unit.NodeID{1} },
	} {
		next := sample()
		spoil(next)
		if err := next.Follows(sample()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("error %v, want one that says %q", err, want)
		}
	}
}

func TestClassLimitsAreNested(t *testing.T) {
	p := sample()
	p.Classes = []Class{{"emergency", Whole}, {"call", 98 * Percent}, {"tv", 90 * Percent}}
	p.Links[0].Capacity, p.Links[0].UpTo = 1000*unit.Tbps, []Class{{"call", 70 * Percent}}
	if got, want := p.ClassLimits(0), []unit.Kbps{1000 * unit.Tbps, 700 * unit.Tbps, 700 * unit.Tbps}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
