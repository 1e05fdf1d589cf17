package policy

import (
	"math"
	"time"

	"headroom/internal/core/unit"
)

// This file is what is known of how requests bunch together: by an edge, and by its steward.

const gapClasses = 6

// gapEnds are the longest gaps of the classes, in refills. No grant can arrive within the first.
var gapEnds = [gapClasses]float64{1, 2.5, 6, 15, 40, 100}

// gapCounter sorts the gaps between one edge's requests on one link.
type gapCounter struct {
	counts       Gaps
	last, before unit.Mono // of the last two requests; zero until there has been one
}

func (g *gapCounter) add(now unit.Mono, refill time.Duration) {
	if c := &g.counts; g.last != 0 && c.Requests < math.MaxUint8 {
		c.Requests++
		gap, lag := seconds(now.Sub(g.last)), seconds(refill)
		for class, end := range gapEnds {
			if gap <= end*lag {
				c.ByClass[class]++
				break
			}
		}
		if g.before != 0 && now.Sub(g.before) <= refill {
			c.Thirds++
		}
	}
	g.last, g.before = now, g.last
}

// take returns the counts, and starts them afresh.
func (g *gapCounter) take() Gaps {
	counts := g.counts
	g.counts = Gaps{}
	return counts
}

// clumping is how far a link's requests bunch beyond what chance would do. A quiet edge sees too
// few clumps to tell, so the steward learns it from all of the link's edges together.
type clumping struct {
	// Of the gaps that chance would have left longer than each class, so many were not.
	early, late [gapClasses]float64
	// Of the requests that were the second within one refill, so many were at least the third.
	thirds, seconds float64
}

const (
	clumpMemory = 512 // gaps
	// mostGaps is what one Signal counts for at most, so that a busy edge does not speak for all.
	mostGaps = 4
	// Until it has seen several gaps, the steward leans toward there being no clumps.
	priorGaps = 8
)

// learn takes the gaps of an edge with so many requests a second. weight is from 0 to 1.
func (c *clumping) learn(g Gaps, requests float64, refill time.Duration, weight float64) {
	n := float64(g.Requests)
	if n == 0 {
		return
	}
	weight *= min(1, mostGaps/n)
	keep := 1 - weight*n/clumpMemory
	perRefill := requests * (1 - c.followed(gapClasses-1)) * seconds(refill) // clumps, not requests
	within := 0.0
	for class, end := range gapEnds {
		within = min(within+float64(g.ByClass[class]), n)
		// Nearly all gaps of a busy edge are short by chance, so they say little and count for little.
		chance := math.Exp(-perRefill * end)
		c.early[class] = keep*c.early[class] + weight*chance*(within-n*(1-chance))
		c.late[class] = keep*c.late[class] + weight*chance*n*chance
	}
	weight *= math.Exp(-8 * perRefill)
	c.thirds = keep*c.thirds + weight*float64(g.Thirds)
	c.seconds = keep*c.seconds + weight*float64(g.ByClass[0])
}

// followed is the share of requests that another of their clump follows, by the end of a class of gap.
func (c *clumping) followed(class int) float64 {
	return min(max(c.early[class]/(c.late[class]+priorGaps), 0), 0.9)
}

// goesOn is the probability that a request which follows one other within a refill follows two.
func (c *clumping) goesOn() float64 { return min(c.thirds/(c.seconds+priorGaps/2), 0.8) }

// boost is slack that an edge holds for a while after each request, in case its clump goes on.
type boost struct {
	size   unit.Kbps
	linger time.Duration
}

// bestBoost finds the boost that prevents most false rejects beyond its price and its messages.
// While a clump may go on, the edge is as good as a busier one, and buys what that one would.
func (c *clumping) bestBoost(u *curve, refill float64, at price, messages float64) (best boost) {
	base, bestGain := u.stock(at, 0), 0.0
	for class := 1; class < gapClasses; class++ {
		share := c.followed(class) - c.followed(0)
		if share <= 0 {
			continue
		}
		held := (gapEnds[class] - 1) * refill * (1 - share/2) // seconds, since the next request cuts it short
		busier := 1 + share/held/u.requests
		more := u.stock(at.dividedBy(busier), 0) - base
		gain := held*(busier*u.risk(base, base+more)-float64(more)*worths[at.grade]) - messages
		if gain > bestGain {
			bestGain, best = gain, boost{more, time.Duration(gapEnds[class] * refill * float64(time.Second))}
		}
	}
	return best
}
