package scenario

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// This file holds the scenarios that are about the whole network.

func steady(b *builder) { b.tree() }

func mesh(b *builder) { b.web() }

func sizes(b *builder) {
	b.sizes = wideMix
	b.tree()
}

func idle(b *builder) {
	b.quiet = b.mark(b.at(1.0/3), "demand-stops")
	reshape(b.tree(), shape{{0, 1}, {b.quiet, 0}})
}

// stadium sizes its link to be full shortly after the surge has peaked.
func stadium(b *builder) {
	const (
		surge     = 20
		rampSteps = 100
		// At this rate the link is about 400 Gbps, which is not thin for 301 sharers. The hot edge keeps
		// it when the rest of a large network is slowed down to fit on one disk.
		hotRate = 200
	)
	start, ramp := b.mark(b.at(0.15), "surge-starts"), min(10*time.Second, b.at(0.5))
	peak := b.mark(start+ramp, "surge-peaks")
	s := slices.Clone(constant)
	for i := 1; i <= rampSteps; i++ {
		s = append(s, level{start + ramp*time.Duration(i)/rampSteps, 1 + (surge-1)*float64(i)/rampSteps})
	}

	l := b.addLink("stadium", sizing{fill: 1, at: peak + (b.Duration-peak)*2/5})
	b.addHot(l, max(b.Rate/float64(b.Edges), min(hotRate, b.Rate/7.5)), s).holds = newHolds(b.Hold)
	for _, e := range b.others() {
		b.addFlow(e, focusPath, 0, l)
	}
	b.shares[hotEdge] = 0 // all its demand surges
	b.tree()
}

// shift moves three quarters of the odd regions' demand to the even ones, and then the other way.
func shift(b *builder) {
	const remains = 0.25
	flows := b.tree()
	side := make([]int, b.Edges)
	for r, edges := range b.regions {
		for _, e := range edges {
			side[e] = r % 2
		}
	}
	var rate [2]float64
	for _, f := range flows {
		rate[side[f.edge]] += f.offered()
	}
	first, second := b.mark(b.at(0.2), "demand-moves"), b.mark(b.at(0.6), "demand-moves-back")
	shapes := [2]shape{
		{{0, 1}, {first, 1 + (1-remains)*rate[1]/rate[0]}, {second, remains}},
		{{0, 1}, {first, remains}, {second, 1 + (1-remains)*rate[0]/rate[1]}},
	}
	for _, f := range flows {
		f.shape = shapes[side[f.edge]]
	}
}

func hub(b *builder) {
	l := b.addLink("hub", sizing{fill: 0.93})
	flows := b.tree()
	for _, f := range flows {
		f.links = append(f.links, l)
	}
	reshape(flows, shape{{0, 1}, {b.mark(b.at(0.2), "demand-rises"), 1.75}})
	b.focusOn(l)
}

func reshape(flows []*flow, s shape) {
	for _, f := range flows {
		f.shape = s
	}
}

// others returns up to 300 edges, from all regions, to share a link with the hot edge.
func (b *builder) others() []unit.NodeID {
	var edges []unit.NodeID
	for e := range unit.NodeID(b.Edges) {
		if e != hotEdge {
			edges = append(edges, e)
		}
	}
	return shuffled(b.rand, edges)[:min(len(edges), 300)]
}
