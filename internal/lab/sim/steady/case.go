// Package steady searches for breaches of promise 5. It draws a small fleet and steady demand from a seed, plays them on the
// shipped nodes with no fault, and counts the rejections on paths whose links and limits are neither thin nor 95% reserved.
package steady

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Case is a fleet and its demand. All edges share the link "core", and each may have an uplink of its own.
type Case struct {
	Seed    uint64
	Edges   int
	Refill  time.Duration
	Trusted bool

	Width  float64 // The core, or the limit on it, is so many times as wide as one that is only just not thin.
	Fill   float64 // Demand is on average this share of that.
	Uplink float64 // The same for the uplinks, or zero if there are none.
	Places float64 // An uplink has room for at least so many of the largest requests.

	Limit   plan.Share // The viewers' class may hold this much of each link. With zero, there are no classes.
	Lesser  bool       // An idle class comes after theirs.
	Films   float64    // This share of the requests outlasts short_ttl. With zero, there is none.
	Viewers Callers
	Crowd   Callers // These come to half of the edges, and also cross a small link that they overload.
}

// Callers is requests that come at random, and how their senders behave.
type Callers struct {
	PerSecond float64
	Skew      float64 // the Zipf exponent of the edges' shares
	Sizes     string  // a key of mixes
	Hold      time.Duration
	Zaps      float64 // So many of the releases are followed at once by another request.
	Clumps    float64 // So many of the requests are followed by another within clumpGap.
	Hints     float64 // So many are hinted at, up to Lead ahead.
	Lead      time.Duration
	Waits     float64 // So many have a wait.
	Retries   bool
}

const (
	clumpGap    = 40 * time.Millisecond
	crowdPlaces = 10 // The small link has room for so many of the largest requests.
)

// mixes has sizes that are equally likely, in rising order.
var mixes = map[string][]unit.Kbps{
	"films": {25_000},
	"tv":    {2000, 2000, 4000, 4000, 8000, 8000, 15_000, 25_000},
	"wide":  {64, 128, 300, 800, 2000, 5000, 12_000, 25_000},
	"rare":  {3000, 3000, 3000, 4000, 4000, 4000, 5000, 5000, 5000, 6000, 6000, 6000, 8000, 8000, 8000, 50_000},
	"calls": {64, 64, 96, 128},
}

type dice struct{ *rand.Rand }

func (d dice) chance(p float64) bool { return d.Float64() < p }

// spread is as likely to lie in any doubling between two figures. It has three digits, so that a case is easily read.
func (d dice) spread(from, to float64) float64 {
	x := from * math.Pow(to/from, d.Float64())
	digit := math.Pow(10, 2-math.Floor(math.Log10(x)))
	return math.Round(x*digit) / digit
}

func (d dice) time(from, to time.Duration) time.Duration {
	return time.Duration(d.spread(float64(from), float64(to)))
}

func pick[T any](d dice, among ...T) T { return among[d.IntN(len(among))] }

// Draw returns a seed's case.
func Draw(seed uint64) Case {
	const ms = time.Millisecond
	d := dice{rand.New(rand.NewPCG(seed, 5))}
	c := Case{
		Seed: seed, Edges: 3 + d.IntN(10), Refill: pick(d, 2*ms, 10*ms, 10*ms, 10*ms, 20*ms, 40*ms), Trusted: d.chance(0.4),
		Width: d.spread(1, 10), Fill: pick(d, 0.1, 0.3, 0.4, 0.45, 0.5, 0.6, 0.8, 0.85, 0.9, 0.93, 0.945, 1.1),
		Viewers: Callers{
			PerSecond: d.spread(3, 300), Skew: pick(d, 0, 0.5, 1, 2), Sizes: pick(d, "films", "tv", "tv", "wide", "rare", "calls"),
			Hold: d.time(300*ms, 20*time.Second), Zaps: pick(d, 0, 0, 0.5), Clumps: pick(d, 0, 0, 0.2),
			Hints: pick(d, 0, 0, 0, 0.5, 1), Lead: d.time(20*ms, 900*ms), Waits: pick(d, 0, 0, 0, 0.3), Retries: d.chance(0.5),
		},
	}
	if d.chance(0.5) {
		c.Uplink, c.Places = pick(d, 0.1, 0.3, 0.4, 0.45, 0.5, 0.6, 0.8, 0.9), d.spread(4, 200)
	}
	if d.chance(0.3) {
		c.Limit, c.Lesser = pick[plan.Share](d, 5, 20, 60, 90)*plan.Percent, d.chance(0.5)
	}
	if d.chance(0.25) {
		c.Films = pick(d, 0.05, 0.5, 1)
	}
	if d.chance(0.25) {
		c.Crowd = Callers{
			PerSecond: d.spread(100, 600), Sizes: c.Viewers.Sizes, Hold: pick(d, 300*ms, 2*time.Second, time.Minute),
			Hints: pick(d, 0, 1.0), Lead: d.time(20*ms, 900*ms), Waits: pick(d, 0, 0, 1.0), Retries: d.chance(0.5),
		}
	}
	return c
}

func (c *Callers) largest() unit.Kbps { return mixes[c.Sizes][len(mixes[c.Sizes])-1] }

// share is one edge's part of the requests of so many.
func (c *Callers) share(edge, edges int) float64 {
	var sum float64
	for i := range edges {
		sum += math.Pow(float64(i+1), -c.Skew)
	}
	return math.Pow(float64(edge+1), -c.Skew) / sum
}

// load is what all would hold on average if none were rejected.
func (c *Callers) load() float64 {
	var sum unit.Kbps
	for _, size := range mixes[c.Sizes] {
		sum += size
	}
	return c.PerSecond * c.Hold.Seconds() * float64(sum) / float64(len(mixes[c.Sizes]))
}

// The links are the core, the small one, and then the uplinks. A link's room is what the viewers' class may hold of it.
const (
	core, small, firstUplink unit.LinkID = 0, 1, 2

	// The viewers and the crowd take these paths. The other two have one link each, for the sessions that stand throughout.
	viewersPath, crowdPath, corePath, uplinkPath = "tv", "event", "core", "uplink"

	viewersClass, callersClass = "tv", "call"
	shortTTL, filmTTL          = 3 * time.Minute, time.Hour
)

// network returns the topology, and how much must stand on each link for it to have its fill.
func (c *Case) network() (t *topology.Topology, standing []unit.Kbps) {
	t = &topology.Topology{MaxTTL: filmTTL, Lease: 10 * time.Minute, TrustDisk: plan.TrustNever}
	if c.Trusted {
		t.TrustDisk = plan.TrustAlways
	}
	if c.Films > 0 {
		t.ShortTTL = shortTTL
	}
	limit := 1.0
	if c.Limit > 0 {
		limit = float64(c.Limit) / float64(100*plan.Percent)
		t.Classes = []plan.Class{{Name: callersClass, UpTo: 100 * plan.Percent}, {Name: viewersClass, UpTo: c.Limit}}
		if c.Lesser {
			t.Classes = append(t.Classes, plan.Class{Name: "backup", UpTo: c.Limit / 2})
		}
	}
	add := func(name string, least, load, fill float64) {
		room := max(least, load/fill)
		t.Links = append(t.Links, topology.Link{ID: name, Capacity: unit.Kbps(room/limit) + 100})
		standing = append(standing, unit.Kbps(max(room*min(fill, 0.93+load/room/2)-load, 0)))
	}
	largest, load := float64(c.Viewers.largest()), c.Viewers.load()
	crowded := 0.0
	if c.Crowd.PerSecond > 0 {
		crowded = min(c.Crowd.load(), crowdPlaces*largest)
	}
	add("core", c.Width*40*largest*float64(c.Edges), load+crowded, c.Fill)
	add("small", crowdPlaces*largest, crowdPlaces*largest, 1)
	for i := range c.Edges {
		links := []unit.LinkID{core}
		paths := []topology.Path{{Name: corePath, Links: links}}
		if i >= c.Edges/2 {
			paths = append(paths, topology.Path{Name: crowdPath, Links: []unit.LinkID{core, small}})
		}
		if c.Uplink > 0 {
			add(fmt.Sprint("up-", i), c.Places*largest, load*c.Viewers.share(i, c.Edges), c.Uplink)
			links = []unit.LinkID{core, firstUplink + unit.LinkID(i)}
			paths = append(paths, topology.Path{Name: uplinkPath, Links: links[1:]})
		}
		paths = append(paths, topology.Path{Name: viewersPath, Links: links})
		slices.SortFunc(paths, func(a, b topology.Path) int { return cmp.Compare(a.Name, b.Name) })
		t.Edges = append(t.Edges, topology.Edge{ID: fmt.Sprint("edge-", i), Paths: paths})
	}
	return t, standing
}
