package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

const (
	channels  = 200
	callTTL   = 90 * time.Second
	callRenew = 30 * time.Second
)

// The paths of every edge in primetime.
const (
	callPath   = "call"
	livePath   = "live"
	originPath = "origin"
	vodPath    = "vod"
)

// channelRate gives the popular channels the highest rates.
func channelRate(channel int) unit.Kbps {
	return [...]unit.Kbps{25 * unit.Mbps, 8 * unit.Mbps, 8 * unit.Mbps, 4 * unit.Mbps}[channel*4/channels]
}

// primetime is an evening with all that an operator's traffic has. Homes share live channels. Video on
// demand falls back to a lower rate, and then to the origin. Calls are renewed, and a few are
// emergencies. Demand rises until television meets its limit, and then two regions' fibres are
// cut: the first has too little protection, and the second enough.
func primetime(b *builder) {
	rise := shape{{0, 1}, {b.mark(b.at(0.1), "prime time"), 1.8}}
	headend, origin, voice := b.addLink("headend", roomy), b.addLink("origin", roomy), b.addLink("voice", roomy)
	rings := map[unit.LinkID]unit.LinkID{} // by the link that each protects
	var metros []unit.LinkID
	for r, edges := range b.regions {
		metro, cache := b.addLink("metro-"+regionName(r), roomy), b.addLink("cache-"+regionName(r), roomy)
		metros, rings[metro] = append(metros, metro), b.addLink("ring-"+regionName(r), roomy)
		for _, e := range edges {
			b.links[uplink(e)].sizing = roomy
			rate := b.Rate * b.shares[e] / rise.area(b.Duration) * b.Duration.Seconds()
			b.addFlow(e, livePath, 0.5*rate, metro, headend).shape = rise
			vod := b.addFlow(e, vodPath, 0.35*rate, metro, cache)
			vod.shape, vod.sizes = rise, mix{{15 * unit.Mbps, .7}, {25 * unit.Mbps, .3}}
			b.addFlow(e, originPath, 0, metro, origin)
			b.addFlow(e, callPath, 0.15*rate, metro, voice).sizes = mix{{64, .6}, {2 * unit.Mbps, .4}}
		}
	}
	t := b.topology()
	t.Classes = []plan.Class{{Name: "emergency", UpTo: plan.Whole}, {Name: "call", UpTo: plan.Whole / 100 * 98}, {Name: "tv", UpTo: plan.Whole / 100 * 90}}
	load := b.standingLoad()
	size := func(l unit.LinkID, kbps float64) {
		t.Links[l].Capacity = roundUp(max(kbps, 20*float64(b.sizes.largest())))
	}
	for l := range load {
		size(unit.LinkID(l), load[l]/0.75)
	}
	for r, metro := range metros {
		cache := metro + 1
		size(metro, load[metro]/0.84)
		size(cache, load[cache]/[...]float64{0.88, 0.7}[r%2])
		size(rings[metro], load[metro]/[...]float64{1.4, 0.7}[r%2])
		size(origin, float64(t.Links[origin].Capacity)+load[cache]/20)
	}
	for _, e := range t.Edges {
		for i, p := range e.Paths {
			if p.Name != originPath {
				e.Paths[i].Protect = []unit.LinkID{p.Links[0], rings[p.Links[1]], p.Links[2]}
			}
		}
	}
	for r, metro := range metros[:min(2, len(metros))] {
		at, name := 0.4+0.1*float64(r), t.Links[metro].ID
		b.events = append(b.events,
			workload.Event{At: b.at(at), Action: workload.LinkDown, Target: name}, workload.Event{At: b.at(at + 0.35), Action: workload.LinkUp, Target: name})
	}
	b.focus = workload.Focus{Link: rings[metros[0]], Edge: b.regions[0][0]}
}

// standingLoad is what each link carries at the start. An edge takes each channel once, however many watch it.
func (b *builder) standingLoad() []float64 {
	load, popularity := make([]float64, len(b.links)), zipf(channels, 1)
	for _, f := range b.flows {
		kbps := f.live(0) * f.meanSize()
		if f.name == livePath {
			kbps = 0
			for c, p := range popularity {
				kbps += float64(channelRate(c)) * (1 - math.Pow(1-p, f.live(0)))
			}
		}
		for _, l := range f.links {
			load[l] += kbps
		}
	}
	return load
}

// addTerms gives the rows of primetime their classes, channels, fallbacks and renewals.
func (b *builder) addTerms(w *workload.Workload) {
	d := dealer{topology: w.Topology}
	d.emergency = w.Terms.Add(workload.Terms{Class: "emergency", Renew: callRenew})
	d.call = w.Terms.Add(workload.Terms{Class: "call", Renew: callRenew})
	d.vod = w.Terms.Add(workload.Terms{Class: "tv", Fallbacks: []workload.Fallback{{Path: originPath}, {Rate: 8 * unit.Mbps}, {Rate: 3 * unit.Mbps}}})
	sum := 0.0
	for c, p := range zipf(channels, 1) {
		sum += p
		d.odds = append(d.odds, sum)
		d.channels = append(d.channels, w.Terms.Add(workload.Terms{Class: "tv", Group: fmt.Sprint("channel-", c+1)}))
	}
	plain := w.Source
	w.Source = func(edges []bool) (_ workload.Source, err error) {
		pass := d
		for e := range edges { // so that an edge's rows do not depend on which others are read
			pass.rands = append(pass.rands, rand.New(rand.NewPCG(rand.NewPCG(b.Seed, uint64(e)).Uint64(), 0)))
		}
		pass.Source, err = plain(edges)
		return &pass, err
	}
}

// dealer gives terms to the rows of a source.
type dealer struct {
	workload.Source
	topology             *topology.Topology
	emergency, call, vod workload.TermsID
	channels             []workload.TermsID
	odds                 []float64    // that a viewer picks each channel or a more popular one
	rands                []*rand.Rand // by edge
}

func (d *dealer) Read(rows []workload.Row) (int, error) {
	n, err := d.Source.Read(rows)
	for i := range n {
		row := &rows[i]
		switch u := d.rands[row.Edge].Float64(); d.topology.Edges[row.Edge].Paths[row.Path].Name {
		case livePath:
			c := min(sort.SearchFloat64s(d.odds, u), channels-1)
			row.Terms, row.Rate = d.channels[c], channelRate(c)
		case vodPath:
			row.Terms = d.vod
		case callPath:
			if row.Hold == workload.Never {
				row.Hold = row.TTL
			}
			if row.Terms, row.TTL = d.call, callTTL; u < 0.02 {
				row.Terms, row.Rate = d.emergency, 64
			}
		}
	}
	return n, err
}
