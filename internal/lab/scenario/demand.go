package scenario

import (
	"math"
	"math/rand/v2"
	"time"

	"headroom/internal/core/unit"
)

// mix is a distribution of request sizes, smallest first. The shares add up to 1.
type mix []struct {
	size  unit.Kbps
	share float64
}

var (
	videoMix = mix{{2 * unit.Mbps, .25}, {4 * unit.Mbps, .25}, {8 * unit.Mbps, .25}, {15 * unit.Mbps, .15}, {25 * unit.Mbps, .1}}
	wideMix  = mix{
		{64, .3}, {500, .2}, {2 * unit.Mbps, .2}, {8 * unit.Mbps, .15},
		{25 * unit.Mbps, .12}, {100 * unit.Mbps, .029}, {unit.Gbps, .001},
	}
)

func (m mix) largest() unit.Kbps { return m[len(m)-1].size }

func (m mix) mean() (kbps float64) {
	for _, s := range m {
		kbps += float64(s.size) * s.share
	}
	return kbps
}

// draw returns a size, or the largest below it that is at most limit, or zero if there is none.
func (m mix) draw(r *rand.Rand, limit unit.Kbps) (size unit.Kbps) {
	u := r.Float64()
	for _, s := range m {
		if u < 0 || s.size > limit {
			break
		}
		size, u = s.size, u-s.share
	}
	return size
}

// holdSigma makes the tail heavy: with a mean of two minutes, half of all holds are under 40 s
// and one in a thousand is over an hour.
const holdSigma = 1.5

// holds is a distribution of holding times in seconds. A share of them are brief, as when a viewer
// changes channel, and the rest last.
type holds struct {
	lasting, brief logNormal
	briefShare     float64 // of requests
	briefStanding  float64 // of the reservations that stand at any moment
}

func newHolds(mean time.Duration) holds { return holds{lasting: newLogNormal(mean)} }

// newMixedHolds makes the lasting holds so long that all holds together have the given mean.
func newMixedHolds(mean, brief time.Duration, briefShare float64) holds {
	lasting := seconds((mean.Seconds() - briefShare*brief.Seconds()) / (1 - briefShare))
	return holds{newLogNormal(lasting), newLogNormal(brief), briefShare, briefShare * brief.Seconds() / mean.Seconds()}
}

// pick returns the brief holds with the given odds, and otherwise the lasting ones.
func (h holds) pick(r *rand.Rand, odds float64) logNormal {
	if odds > 0 && r.Float64() < odds {
		return h.brief
	}
	return h.lasting
}

func (h holds) draw(r *rand.Rand) float64 { return h.pick(r, h.briefShare).draw(r) }

// drawRemaining returns what is left of the hold of a reservation found standing at a random moment.
func (h holds) drawRemaining(r *rand.Rand) float64 {
	return h.pick(r, h.briefStanding).drawRemaining(r)
}

func (h holds) mean() float64 { return h.liveAfter(h.lasting.most) }

// liveAfter returns how many reservations are live after s seconds of one arriving each second.
func (h holds) liveAfter(s float64) float64 {
	live := (1 - h.briefShare) * h.lasting.liveAfter(s)
	if h.briefShare > 0 {
		live += h.briefShare * h.brief.liveAfter(s)
	}
	return live
}

// logNormal is a log-normal distribution of seconds, cut off at both ends.
type logNormal struct{ mu, least, most float64 }

func newLogNormal(mean time.Duration) logNormal {
	m := mean.Seconds()
	return logNormal{mu: math.Log(m) - holdSigma*holdSigma/2, least: m / 128, most: min(m*128, longestHold.Seconds())}
}

func (h logNormal) draw(r *rand.Rand) float64 { return h.drawAround(r, h.mu) }

// drawRemaining picks a hold in proportion to its length, which for a log-normal only moves mu,
// and returns a random part of it.
func (h logNormal) drawRemaining(r *rand.Rand) float64 {
	return h.drawAround(r, h.mu+holdSigma*holdSigma) * r.Float64()
}

func (h logNormal) drawAround(r *rand.Rand, mu float64) float64 {
	for {
		if s := math.Exp(mu + holdSigma*r.NormFloat64()); s >= h.least && s <= h.most {
			return s
		}
	}
}

// liveAfter returns the mean of min(hold, s).
func (h logNormal) liveAfter(s float64) float64 {
	if s <= h.least {
		return max(s, 0)
	}
	s = min(s, h.most)
	between := func(mu, from, to float64) float64 {
		z := func(x float64) float64 { return math.Erf((math.Log(x) - mu) / (holdSigma * math.Sqrt2)) }
		return (z(to) - z(from)) / 2
	}
	ended := math.Exp(h.mu+holdSigma*holdSigma/2) * between(h.mu+holdSigma*holdSigma, h.least, s)
	return (ended + s*between(h.mu, s, h.most)) / between(h.mu, h.least, h.most)
}

// shape is how a flow's rate changes: by each factor from its time on. The first is from time zero,
// and has also held for ever before.
type shape []level

type level struct {
	from   time.Duration
	factor float64
}

var constant = shape{{0, 1}}

// until returns when level i gives way.
func (s shape) until(i int, end time.Duration) time.Duration {
	if i+1 < len(s) {
		return min(s[i+1].from, end)
	}
	return end
}

// at returns the factor at a time.
func (s shape) at(t time.Duration) (factor float64) {
	for _, l := range s {
		if l.from <= t {
			factor = l.factor
		}
	}
	return factor
}

// area returns the shape's integral over a run, in seconds.
func (s shape) area(end time.Duration) (area float64) {
	for i, l := range s {
		area += l.factor * max(0, s.until(i, end)-l.from).Seconds()
	}
	return area
}

// clumps say how a flow's requests bunch together. The zero value makes a Poisson stream.
type clumps struct {
	size float64       // the mean number of requests in a clump
	gap  time.Duration // the mean time between them
}

// wait draws the seconds until the next request of a flow with the given rate.
func (c clumps) wait(r *rand.Rand, rate float64, first bool) float64 {
	if c.size <= 1 {
		return r.ExpFloat64() / rate
	}
	gap := min(c.gap.Seconds(), 0.5/rate)
	if !first && r.Float64() > 1/c.size {
		return r.ExpFloat64() * gap
	}
	return r.ExpFloat64() * (c.size/rate - (c.size-1)*gap)
}

// flow is the requests of one edge on one path: a random stream, and the standing reservations
// that such a stream leaves behind.
type flow struct {
	edge  unit.NodeID
	name  string
	path  uint16
	links []unit.LinkID

	rate   float64 // requests a second that the links are sized to carry
	excess float64 // the share that is asked for on top of that
	shape  shape
	holds  holds
	sizes  mix
	spread float64 // a request is up to this share below its size in the mix
	clumps clumps

	dropAt time.Duration // if set, the flow only stands, and is all released then
}

func (f *flow) meanSize() float64 { return f.sizes.mean() * (1 - f.spread/2) }

// drawSize returns a size of at most limit, or zero if the flow has none so small.
func (f *flow) drawSize(r *rand.Rand, limit unit.Kbps) unit.Kbps {
	size := f.sizes.draw(r, limit)
	if f.spread > 0 {
		size -= unit.Kbps(float64(size) * f.spread * r.Float64())
	}
	return size
}

func (f *flow) offered() float64 {
	if f.dropAt > 0 {
		return 0
	}
	return f.rate * (1 + f.excess)
}

// live returns the number of reservations expected at a time, if all but the excess are admitted.
func (f *flow) live(at time.Duration) float64 {
	n := f.shape[0].factor * f.holds.mean()
	for i, l := range f.shape[1:] {
		if l.from >= at {
			break
		}
		n += (l.factor - f.shape[i].factor) * f.holds.liveAfter((at - l.from).Seconds())
	}
	return f.rate * n
}

// mostLive returns a bound on the number expected at any time in a run, if all are admitted.
func (f *flow) mostLive(end time.Duration) float64 {
	peak := 0.0
	for _, l := range f.shape {
		peak = max(peak, l.factor)
	}
	return f.live(0) + max(0, f.offered()*peak-f.rate*f.shape[0].factor)*f.holds.liveAfter(end.Seconds())
}

// zipf returns n shares that add up to 1 and fall as a power of their rank.
func zipf(n int, exponent float64) []float64 {
	shares, sum := make([]float64, n), 0.0
	for i := range shares {
		shares[i] = math.Pow(float64(i+1), -exponent)
		sum += shares[i]
	}
	for i := range shares {
		shares[i] /= sum
	}
	return shares
}

func shuffled[T any](r *rand.Rand, list []T) []T {
	r.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}
