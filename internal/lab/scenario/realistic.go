package scenario

import (
	"fmt"
	"math"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// This file holds the scenarios that are like an operator's network. An edge has many paths of very
// uneven popularity, so that some links have many sharers and little traffic from each. Requests
// come in clumps, most holds are channel changes, and each service's encoder has its own sizes.

const pathsPerEdge = 50

// profile is what sets one realistic scenario apart.
type profile struct {
	layout     func(*builder) router
	demand     func(*builder) []shape // by region
	popularity float64                // the Zipf exponent of the services
	taste      float64                // the log-normal sigma by which an edge's liking for a service differs
	briefShare float64                // of holds
	brief      time.Duration          // their mean
	clumps     clumps
	spread     float64 // as in flow
}

var (
	evening = profile{
		layout: tiers, demand: drifting(0.35), popularity: 1.1, taste: 0.7,
		briefShare: 0.7, brief: 4 * time.Second, clumps: clumps{1.5, 40 * time.Millisecond}, spread: 0.15,
	}
	kickoff = profile{
		layout: tiers, demand: waking, popularity: 1.0, taste: 1.0,
		briefShare: 0.8, brief: 3 * time.Second, clumps: clumps{2, 100 * time.Millisecond},
	}
	backbone = profile{
		layout: cities, demand: drifting(0.25), popularity: 1.3, taste: 1.0,
		briefShare: 0.65, brief: 5 * time.Second, clumps: clumps{1.3, 5 * time.Millisecond}, spread: 0.3,
	}
	rings = profile{
		layout: metroRings, demand: waking, popularity: 1.2, taste: 0.5,
		briefShare: 0.75, brief: 2 * time.Second, clumps: clumps{3, 25 * time.Millisecond}, spread: 0.1,
	}
	longtail = profile{
		layout: caches, demand: drifting(0.5), popularity: 1.3, taste: 0.8,
		briefShare: 0.85, brief: 3 * time.Second, clumps: clumps{1.5, 200 * time.Millisecond}, spread: 0.05,
	}
	calls = profile{
		layout: edgeToEdge, demand: drifting(0.3), popularity: 1.2, taste: 0.6,
		briefShare: 0.6, brief: 6 * time.Second, clumps: clumps{2, 15 * time.Millisecond}, spread: 0.2,
	}
)

// encoders are the sizes that services ask for.
var encoders = []mix{
	{{2500, .3}, {5000, .35}, {8000, .25}, {16_000, .1}},
	{{2400, .2}, {3800, .25}, {7200, .3}, {15_000, .15}, {25_000, .1}},
	{{3000, .45}, {6000, .4}, {12_000, .15}},
	{{4500, .2}, {9000, .4}, {18_000, .25}, {25_000, .15}},
	{{2200, .35}, {4200, .3}, {6500, .2}, {11_000, .1}, {20_000, .05}},
}

func (p profile) build(b *builder) {
	route, shapes := p.layout(b), p.demand(b)
	holds := newMixedHolds(b.Hold, min(p.brief, b.Hold/4), p.briefShare)
	popularity, firstEncoder := zipf(pathsPerEdge, p.popularity), b.rand.IntN(len(encoders))
	for r, edges := range b.regions {
		for _, e := range edges {
			for s, share := range b.liking(popularity, p.taste) {
				f := b.addFlow(e, fmt.Sprintf("s%02d", s+1), b.shares[e]*share, route(e, r, s)...)
				f.shape, f.holds, f.clumps = shapes[r], holds, p.clumps
				f.sizes, f.spread = encoders[(firstEncoder+s)%len(encoders)], p.spread
			}
		}
	}
	b.addMetros()
	b.dealFills()
	b.squeezeLinks(p)
	b.sizeAtPeaks()
	b.scaleToRate(nil, b.flows)
	b.scaleToPeak()
	b.focusOnWidestFull()
}

// liking returns one edge's shares of the services, which add up to 1.
func (b *builder) liking(popularity []float64, taste float64) []float64 {
	shares, sum := slices.Clone(popularity), 0.0
	for s := range shares {
		shares[s] *= math.Exp(taste * b.rand.NormFloat64())
		sum += shares[s]
	}
	for s := range shares {
		shares[s] /= sum
	}
	return shares
}

// addMetros spends the links that a layout has left on a second hop, which a few neighbours share.
func (b *builder) addMetros() {
	edgesLeft := b.Edges
	for _, region := range b.regions {
		for edges := range slices.Chunk(region, edgesPerMetro) {
			n := b.linksLeft() * len(edges) / edgesLeft
			if edgesLeft -= len(edges); n <= 0 {
				continue
			}
			p, first := b.addPool("metro-"+b.number(int(edges[0])), n, 0.3), int(edges[0])*pathsPerEdge
			for _, f := range b.flows[first : first+len(edges)*pathsPerEdge] {
				f.links = slices.Insert(f.links, 1, p.next())
			}
		}
	}
}

// instants is at how many times in a run the scenario looks for a peak.
const instants = 10

// sizeAtPeaks makes each link reach its fill when its flows take most.
func (b *builder) sizeAtPeaks() {
	type kind struct { // Few flows differ in these, and live is slow.
		shape *level
		holds holds
	}
	most := make([]float64, len(b.links))
	for i := range instants + 1 {
		at, load := b.at(float64(i)/instants), make([]float64, len(b.links))
		perRequest := map[kind]float64{}
		for _, f := range b.flows {
			k := kind{&f.shape[0], f.holds}
			if _, ok := perRequest[k]; !ok {
				perRequest[k] = f.live(at) / f.rate
			}
			for _, l := range f.links {
				load[l] += f.rate * perRequest[k] * f.meanSize()
			}
		}
		for l := range load {
			if load[l] > most[l] {
				most[l], b.links[l].at = load[l], at
			}
		}
	}
}

// scaleToPeak makes the scenario's rate that of its busiest moment.
func (b *builder) scaleToPeak() {
	peak := 0.0
	for i := range instants + 1 {
		rate := 0.0
		for _, f := range b.flows {
			rate += f.offered() * f.shape.at(b.at(float64(i)/instants))
		}
		peak = max(peak, rate)
	}
	for _, f := range b.flows {
		f.rate *= b.Rate / peak
	}
}

// focusOnWidestFull points reports at the full link that most paths cross.
func (b *builder) focusOnWidestFull() {
	paths := make([]int, len(b.links))
	for _, f := range b.flows {
		for _, l := range f.links {
			if paths[l]++; b.links[l].excess > 0 {
				paths[l] += len(b.flows)
			}
		}
	}
	b.focusOn(unit.LinkID(slices.Index(paths, slices.Max(paths))))
}

// drifting sends a wave of demand once round the regions. Each swings by the given share.
func drifting(swing float64) func(*builder) []shape {
	const steps = 15
	return func(b *builder) []shape {
		shapes := make([]shape, len(b.regions))
		for r := range shapes {
			for i := range steps {
				turn := float64(i)/steps + float64(r)/float64(len(shapes))
				shapes[r] = append(shapes[r], level{b.at(float64(i) / steps), 1 + swing*math.Sin(2*math.Pi*turn)})
			}
		}
		return shapes
	}
}

// waking has every third region leap from a fifth of its demand to twice it, at three times, and then settle.
func waking(b *builder) []shape {
	var wakes []time.Duration
	for i := range 3 {
		wakes = append(wakes, b.mark(b.at(0.2+0.15*float64(i)), "regions-wake"))
	}
	shapes := make([]shape, len(b.regions))
	for r := range shapes {
		shapes[r] = constant
		if at := wakes[r/3%len(wakes)]; r%3 == 0 {
			shapes[r] = shape{{0, 0.2}, {at, 2}, {at + b.at(0.15), 1.2}}
		}
	}
	return shapes
}
