package policy

import (
	"math"
	"time"

	"headroom/internal/core/unit"
)

// This file is what an edge and its steward know of when the next request comes. Requests bunch
// together, and a viewer who changes channel releases one reservation and asks for another.

const gapClasses = 6

// gapEnds are the longest gaps of the classes, in refills. No grant can arrive within the first.
var gapEnds = [gapClasses]float64{1, 2.5, 6, 15, 40, 100}

// add counts a gap, and reports whether there was room to.
func (g *Gaps) add(gap, refill time.Duration) bool {
	if g.Count == math.MaxUint8 {
		return false
	}
	g.Count++
	for class, end := range gapEnds {
		if float64(gap) <= end*float64(refill) {
			g.ByClass[class]++
			break
		}
	}
	return true
}

// gapCounter times one edge's requests on one link.
type gapCounter struct {
	counts Timing
	// These are zero until there has been such an event.
	last, before unit.Mono // The last two requests came then.
	began        unit.Mono // The first request of the latest burst came then.
	freedAt      unit.Mono // The last release came then, if no request has followed it.
}

// request notes a request, and counts its gaps if they are typical.
func (g *gapCounter) request(now unit.Mono, refill time.Duration, typical bool) {
	c, inBurst := &g.counts, now.Sub(g.last) <= refill
	if typical && g.last != 0 && c.AfterRequest.add(now.Sub(g.last), refill) && inBurst {
		if now.Sub(g.before) <= refill {
			c.Thirds++
		}
		if now.Sub(g.began) > refill {
			c.Lasting++
		}
	}
	if g.freedAt != 0 {
		c.AfterRelease.add(now.Sub(g.freedAt), refill)
	}
	if !inBurst {
		g.began, c.Burst = now, 0
	}
	c.Burst = min(c.Burst, math.MaxUint8-1) + 1
	g.last, g.before, g.freedAt = now, g.last, 0
}

// release notes a release or an expiry.
func (g *gapCounter) release(now unit.Mono) {
	if c := &g.counts.AfterRelease; g.freedAt != 0 && c.Count < math.MaxUint8 {
		c.Count++ // No request followed the one before.
	}
	g.freedAt = now
}

// take returns the counts, and starts them afresh.
func (g *gapCounter) take() Timing {
	counts := g.counts
	g.counts = Timing{Burst: counts.Burst}
	return counts
}

// excess is how much sooner requests follow some kind of event than they would by chance.
type excess struct {
	// Of the gaps that chance would have left longer than each class, so many were not.
	early, late [gapClasses]float64
	variance    [gapClasses]float64 // Chance alone gives early this variance.
	shares      [gapClasses]float64 // By the end of each class, a request has followed this share of the events.
}

// learn takes the gaps of an edge that has so many requests in one refill, of which the share alone
// comes by chance. It returns what each gap counted for, and how much of the earlier ones was kept.
func (x *excess) learn(g Gaps, perRefill, alone float64) (weight, keep float64) {
	n := float64(g.Count)
	if n == 0 {
		return 0, 1
	}
	weight = min(1, mostGaps/n)
	keep = 1 - weight*n/gapMemory
	within := 0.0
	for class, end := range gapEnds {
		within = min(within+float64(g.ByClass[class]), n)
		// Nearly all gaps of a busy edge are short by chance, so they say little and count for little.
		chance := math.Exp(-rateError * alone * perRefill * end)
		counts := weight * chance
		if perRefill*end > 1 {
			counts = 0 // An error in the rate would pass for an excess, and feed on itself through alone.
		}
		x.early[class] = keep*x.early[class] + counts*(within-n*(1-chance))
		x.late[class] = keep*x.late[class] + counts*n*chance
		x.variance[class] = keep*keep*x.variance[class] + counts*counts*n*chance*(1-chance)
		x.shares[class] = min(max((x.early[class]-significance*math.Sqrt(x.variance[class]))/(x.late[class]+priorGaps), 0), 0.9)
		if class > 0 {
			x.shares[class] = max(x.shares[class], x.shares[class-1])
		}
	}
	return weight, keep
}

// clumping is how a link's requests bunch beyond what chance would do. A quiet edge sees too few
// clumps to tell, so the steward learns it from all of the link's edges together.
//
// A burst is a part of a clump in which each request comes within a refill of the one before.
type clumping struct {
	afterRequest, afterRelease excess
	// So many requests continued a burst. Some of them were at least the third within one refill,
	// and some came when their burst had lasted longer than one.
	seconds, thirds, lasting float64
}

// learn takes the timing of an edge that usually has so many requests a second.
func (c *clumping) learn(t *Timing, requests float64, refill time.Duration) {
	perRefill := requests * seconds(refill)
	c.afterRelease.learn(t.AfterRelease, perRefill, 1)
	alone := 1 - c.afterRequest.shares[gapClasses-1] // Only the start of a clump comes by chance.
	weight, keep := c.afterRequest.learn(t.AfterRequest, perRefill, alone)
	weight *= math.Exp(-8 * alone * perRefill)
	c.seconds = keep*c.seconds + weight*float64(t.AfterRequest.ByClass[0])
	c.thirds = keep*c.thirds + weight*float64(t.Thirds)
	c.lasting = keep*c.lasting + weight*float64(t.Lasting)
}

// followed is the share of requests that another of their clump follows within a refill.
func (c *clumping) followed() float64 { return c.afterRequest.shares[0] }

// goesOn is the probability that a request which follows one other within a refill follows two.
func (c *clumping) goesOn() float64 { return min(c.thirds/(c.seconds+priorGaps/2), 0.92) }

// boost is slack that an edge holds for a while after each request, in case its clump goes on.
type boost struct {
	size   unit.Kbps
	linger time.Duration
}

// bestBoost finds the boost that prevents most false rejects beyond its price and its messages.
// While a clump may go on, the edge is as good as a busier one, and buys what that one would.
// burst is how many requests its latest burst has had.
func (c *clumping) bestBoost(u *curve, refill float64, burst uint8, at price, messages float64) (best boost) {
	followed := c.followed()
	lasting := min(c.lasting/(c.seconds+priorGaps/2), 1)
	// again is the probability that a burst is followed by another of its clump, by the end of a class of gap.
	again := func(class int) float64 { return (c.afterRequest.shares[class] - followed) / (1 - followed) }
	// This share of requests comes too early in its clump for any boost.
	unheralded := max((1-again(gapClasses-1))*(1-followed*lasting), 0.05)
	// So many requests of the latest burst are likely to come after the next refill, unless it was mere chance.
	var rest float64
	if burst > 1 && followed > 0 {
		chance := math.Pow(min(u.requests*refill, 1), float64(burst-1))
		rest = followed / (followed + chance) * lasting / (1 - c.goesOn())
	}
	base, bestGain := u.stock(at), 0.0
	for class := 1; class < gapClasses; class++ {
		// The boost is held for so many seconds, in which so many requests of the clump come.
		held := ((gapEnds[class]-1)*(1-again(class)/2) + followed) * refill
		served := max(again(class)/(1-followed), rest)
		if served <= 0 {
			continue
		}
		busier := 1 + served/held/(u.requests*unheralded)
		more := u.stock(at.dividedBy(busier)) - base
		gain := held*(busier*u.risk(base, base+more)-float64(more)*worths[at.grade]) - messages/unheralded
		if gain > bestGain {
			bestGain, best = gain, boost{more, duration(gapEnds[class] * refill)}
		}
	}
	return best
}

// bestRetention finds for how long an edge should keep what a release has freed, in case the caller asks again.
func (c *clumping) bestRetention(u *curve, d *demand, at price, messages float64) (best time.Duration) {
	if c.afterRelease.shares[gapClasses-1] == 0 {
		return 0
	}
	base, bestGain := u.stock(at), 0.0
	saved := u.risk(base, base+kbps(d.mean))/u.requests + messages // for each request that comes in time
	for class, share := range c.afterRelease.shares {
		held := gapEnds[class] * d.refill
		if gain := share*saved - held*(1-share/2)*d.mean*worths[at.grade]; gain > bestGain {
			bestGain, best = gain, duration(held)
		}
	}
	return best
}
