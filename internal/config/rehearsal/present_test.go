package rehearsal_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/config/rehearsal"
	"headroom/internal/config/routing"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// drawMesh makes a ring of edges with a few chords, and books much of it.
func drawMesh(t *testing.T, random *rand.Rand) (*plan.Plan, map[unit.NodeID]view.Uses) {
	const edges = 8
	var nodes, circuits strings.Builder
	for i := range edges {
		fmt.Fprintf(&nodes, ", {id: e%d, edge: true}", i)
		for n, other := range []string{fmt.Sprint("e", (i+1)%edges), "hub"}[:1+(i+1)%3/2] {
			fmt.Fprintf(&circuits, "  - {id: C%d-%d, ends: [e%[1]d, %[3]s], capacity: %dMbps, metric: %d, ducts: [d%d]}\n", i, n, other, 300+random.IntN(700), 1+random.IntN(3), random.IntN(6))
		}
	}
	network, err := routing.Parse("mesh", fmt.Appendf(nil, `
max_ttl: 1h
classes: [{id: call}, {id: tv, up_to: 70%%}]
services: [{id: vod, from: [hub]}, {id: live, from: [hub], lineup: 100Mbps}]
nodes: [{id: hub}%s]
circuits:
%s`, &nodes, &circuits))
	if err != nil {
		t.Fatal(err)
	}
	p, uses := placement.Found(network, "test"), map[unit.NodeID]view.Uses{}
	for id, n := range p.Nodes {
		var all view.Uses
		for _, path := range n.Paths {
			all.Routes = append(all.Routes, view.Use{Path: path.Name, Links: path.Links, Class: p.Classes[random.IntN(2)].Name, Plain: unit.Kbps(random.IntN(100_000)), Count: 10})
		}
		uses[unit.NodeID(id)] = all
	}
	return p, uses
}

func TestEachFailureStrandsWhatItsOwnDryRunWould(t *testing.T) {
	var stranding atomic.Int64
	for seed := range uint64(20) {
		p, uses := drawMesh(t, rand.New(rand.NewPCG(seed, 0)))
		withOutage := func(p *plan.Plan, name string) *plan.Plan {
			next, refused, err := placement.OrderOutages(p, []placement.OutageOrder{{Name: name}}, "noc", 10)
			if err != nil || len(refused) > 0 {
				t.Error(err, refused)
			}
			return next
		}
		if seed%2 == 1 { // Some reservations have then yet to move.
			p = withOutage(p, "C1-1")
		}
		frozen := map[unit.LinkID]unit.Kbps{3: 50_000}
		now := rehearsal.NewPresent(p, uses, frozen, func(unit.LinkID) bool { return false })
		err := placement.EachFailure(p, func(failure plan.Outage, next *plan.Plan) {
			whole := withOutage(p, failure.Name)
			got, want := now.Strands(next), rehearsal.Rehearse(p, whole, uses, frozen, whole.IsOut).Stranded
			if !slices.Equal(got, want) {
				t.Errorf("seed %d: %s strands %v, and in a dry run %v", seed, failure.Name, got, want)
			}
			stranding.Add(int64(len(want)))
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if stranding.Load() < 100 {
		t.Errorf("only %d classes were stranded", stranding.Load())
	}
}
