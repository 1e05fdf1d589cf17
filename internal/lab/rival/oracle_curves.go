package rival

import (
	"math"
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

// This file works out what slack is worth to an edge, from the true law of its requests. A request needs its own
// size, and that of all which came less than a refill before it.

const (
	cell, cells = 100, 1600 // Slack is counted in so many kbps, up to so many times that.
	depth       = 10        // A request meets fewer than so many earlier ones.
	grades      = 400
	gradesPerE  = 12
	lowestWorth = -30 // This is the natural logarithm of the lowest grade's requests a second for each kbps.
	// A request counts for its size to the power of minus this, since what it takes is missed by those after it.
	thrift, usualSize = 0.75, 8 * unit.Mbps
)

// idleEnds are the classes of the time since a share's last request, in gaps of a clump. After the last, its clump is over.
var idleEnds = []float64{0.5, 1, 2, 3, 4.5, 6, 8}

func idleSpan(class int) (from, to float64) {
	if class > 0 {
		from = idleEnds[class-1]
	}
	return from, idleEnds[class]
}

// logarithm is a positive figure, so rounded that many shares have one curve.
type logarithm int

const stepsPerE = 6

func logOf(x float64) logarithm    { return logarithm(math.Round(stepsPerE * math.Log(x+1e-9))) }
func (l logarithm) value() float64 { return math.Exp(float64(l) / stepsPerE) }

// outlook is all that a share's curve rests on.
type outlook struct {
	kind, idle   int
	rate, weight logarithm
}

// offer is an amount of slack on top of the offers before it, and what each kbps of it is worth.
type offer struct {
	size  unit.Kbps
	grade int
}

// kind stands for the flows that have the same sizes and clumps.
type kind struct {
	workload.Flow
	needs [depth][cells]float64 // By the number of earlier requests and the slack needed, this is the share of requests, each at its value.
}

type curves struct {
	flows  []workload.Flow
	kindOf []int
	kinds  []*kind // The last is a mix of all others.
	refill float64 // seconds
	drawn  map[outlook][]offer
}

func newCurves(flows []workload.Flow, refill time.Duration) *curves {
	c := &curves{flows: flows, refill: refill.Seconds(), drawn: map[outlook][]offer{}}
	var firsts []workload.Flow
	for _, f := range flows {
		i := slices.IndexFunc(firsts, func(g workload.Flow) bool {
			return slices.Equal(f.Sizes, g.Sizes) && f.Spread == g.Spread && f.Clump == g.Clump
		})
		if i < 0 {
			i, firsts, c.kinds = len(firsts), append(firsts, f), append(c.kinds, mixOf(f))
		}
		c.kindOf = append(c.kindOf, i)
	}
	c.kinds = append(c.kinds, mixOf(firsts...))
	return c
}

func mixOf(flows ...workload.Flow) *kind {
	const samples = 50 // of the spread below each size
	k := &kind{Flow: flows[0]}
	var sizes [cells]float64
	for _, f := range flows {
		for _, s := range f.Sizes {
			for n := range samples {
				size, share := float64(s.Size)*(1-f.Spread*(float64(n)+0.5)/samples), s.Share/samples/float64(len(flows))
				if at := int(math.Ceil(size / cell)); at < cells {
					sizes[at] += share
					k.needs[0][at] += share * math.Pow(size/float64(usualSize), -thrift)
				}
			}
		}
	}
	for earlier := 1; earlier < depth; earlier++ {
		for size, share := range sizes {
			for need := size; share > 0 && need < cells; need++ {
				k.needs[earlier][need] += share * k.needs[earlier-1][need-size]
			}
		}
	}
	return k
}

// mainKind is the one that has nearly all of a rate, or else the mix.
func (c *curves) mainKind(byKind []float64, rate float64) int {
	if most := slices.Max(byKind); most >= 0.8*rate {
		return slices.Index(byKind, most)
	}
	return len(c.kinds) - 1
}

func poisson(k int, mean float64) float64 {
	return math.Pow(mean, float64(k)) * math.Exp(-mean) / math.Gamma(float64(k+1))
}

// arrivals gives the requests a second that will meet each number of earlier ones within a refill.
func (c *curves) arrivals(o outlook) (rates [depth]float64) {
	const takes = 0.7 // Of the requests that come by chance, releases make up for the rest.
	rate, clump := o.rate.value(), c.kinds[o.kind].Clump
	gap, goesOn := max(c.kinds[o.kind].ClumpGap(rate), 1e-6), 1-1/clump // A flow without clumps has no gap.
	var inClump float64
	if o.idle < len(idleEnds) {
		from, to := idleSpan(o.idle)
		idle := (from + to) / 2
		lasts := goesOn * math.Exp(-idle)
		inClump = lasts / (lasts + (1-goesOn)*math.Exp(-idle*gap*rate/clump))
	}
	within := 1.0
	for own := range depth { // So many are of its own clump, which is the present one or a new one.
		exactly := poisson(own, c.refill/gap)
		arriving := math.Pow(goesOn, float64(own)) * (rate/clump*within + inClump*exactly/gap)
		within = max(within-exactly, 0)
		for met := own; met < depth; met++ {
			rates[met] += arriving * poisson(met-own, takes*rate*c.refill)
		}
	}
	return rates
}

// offers is the concave hull of the requests a second that slack lets in.
func (c *curves) offers(o outlook) []offer {
	offers, drawn := c.drawn[o]
	if drawn {
		return offers
	}
	var hull []bid
	arrivals := c.arrivals(o)
	for need := unit.Kbps(1); need < cells; need++ {
		b := bid{from: (need - 1) * cell, to: need * cell}
		for met, rate := range arrivals {
			b.admits += rate * c.kinds[o.kind].needs[met][need]
		}
		hull = appendConcave(hull, b)
	}
	for _, b := range hull {
		grade := min(gradesPerE*(math.Log(o.weight.value()*b.worth())-lowestWorth), grades-1)
		switch last := len(offers) - 1; {
		case grade < 0:
		case last >= 0 && offers[last].grade == int(grade):
			offers[last].size += b.to - b.from
		default:
			offers = append(offers, offer{b.to - b.from, int(grade)})
		}
	}
	c.drawn[o] = offers
	return offers
}
