package scenario

import (
	"math"
	"slices"

	"headroom/internal/core/unit"
)

// This file holds the hardest links of the realistic scenarios: thin ones that many edges share,
// and that are asked for more than they have.

const (
	// A network of 400 edges has from one to so many such links, as its seed decides.
	mostSqueezed = 10
	// Their sessions end so many times sooner than others. With the usual holds, a run would be over
	// before such a link had settled at the fill that the policy can keep.
	squeezedBriskness = 8
	// They start under the promised fill, and have to pass it by the policy's efforts.
	squeezedFill = 0.93

	// A link that has most of its requests in common with one of them turns thin too. Each has few such.
	mostDominated = 2

	leastSqueezedDemand, mostSqueezedDemand = 1.05, 1.6
	leastSqueezedEach, mostSqueezedEach     = 40 * unit.Mbps, 400 * unit.Mbps // capacity for each sharer
)

// squeezeLinks chooses those links among the ones that an eighth of the edges share. The flows'
// rates must still be shares of the scenario's.
func (b *builder) squeezeLinks(p profile) {
	hold := b.Hold / squeezedBriskness
	brisk := newMixedHolds(hold, min(p.brief, hold/4), p.briefShare)
	over := make([][]*flow, len(b.links))
	for _, f := range b.flows {
		for _, l := range f.links {
			over[l] = append(over[l], f)
		}
	}
	wanted := int(math.Round(float64((1+b.rand.IntN(mostSqueezed))*b.Edges) / 400))
	for _, l := range b.rand.Perm(len(b.links)) {
		if wanted == 0 {
			return
		}
		sharers, load := map[unit.NodeID]bool{}, 0.0
		for _, f := range over[l] {
			sharers[f.edge] = true
			load += f.rate * b.Rate * f.meanSize() * hold.Seconds()
		}
		each := unit.Kbps(load / float64(max(len(sharers), 1)))
		taken := slices.ContainsFunc(over[l], func(f *flow) bool { return f.holds == brisk })
		wide := 8*len(sharers) >= min(b.Edges, 400)
		if taken || !wide || each < leastSqueezedEach || each > mostSqueezedEach || dominated(over, l) > mostDominated {
			continue
		}
		demand := leastSqueezedDemand + (mostSqueezedDemand-leastSqueezedDemand)*b.rand.Float64()
		b.links[l].sizing = sizing{fill: squeezedFill, excess: demand/squeezedFill - 1}
		for _, f := range over[l] {
			f.holds = brisk
		}
		wanted--
	}
}

// dominated counts the other links that get most of their requests from the flows over a link.
func dominated(over [][]*flow, link int) (n int) {
	for l, flows := range over {
		var lead float64
		for _, f := range flows {
			if slices.Contains(f.links, unit.LinkID(link)) {
				lead += f.rate
			} else {
				lead -= f.rate
			}
		}
		if lead > 0 && l != link {
			n++
		}
	}
	return n
}
