package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"headroom/internal/core/unit"
)

const (
	linksPerEdge  = 5
	edgesPerMetro = 5
)

// lightServices go from the uplink straight to a gateway that many edges share. Little traffic for
// each sharer is what makes a link hard to keep full: at full size the first one's gateways are
// thin, and the second one's only just are not.
var lightServices = []struct {
	name            string
	share           float64 // of each edge's requests
	edgesPerGateway int
}{{"call", 0.005, 100}, {"meet", 0.011, 200}}

// services are the other paths that every edge has. The last two stay in its region.
var services = []string{"iptv", "vod", "live", "cloud", "game", "vpn", "cache", "local"}

const regionalServices = 2

// pool is a set of links that paths choose from: each once, so that none is unused, and then
// with Zipf odds.
type pool struct {
	b          *builder
	links      []unit.LinkID
	cumulative []float64
	dealt      int
}

func (b *builder) addPool(prefix string, n int, exponent float64) *pool {
	p := &pool{b: b, cumulative: zipf(n, exponent)}
	for i := range n {
		p.links = append(p.links, b.addLink(fmt.Sprintf("%s-%d", prefix, i+1), sizing{}))
		if i > 0 {
			p.cumulative[i] += p.cumulative[i-1]
		}
	}
	return p
}

func (p *pool) next() unit.LinkID {
	if p.dealt < len(p.links) {
		p.dealt++
		return p.links[len(p.links)-p.dealt]
	}
	i, _ := slices.BinarySearch(p.cumulative, p.b.rand.Float64())
	return p.links[min(i, len(p.links)-1)]
}

// linksLeft returns how many more links the scenario is to have.
func (b *builder) linksLeft() int { return b.Links - len(b.links) }

// tree adds the everyday traffic, on paths that climb from an uplink through a metro link and
// a regional one to the core. It returns those flows, which take what is left of the rate.
func (b *builder) tree() []*flow {
	special := b.addLightServices()
	core := b.addPool("core", max(1, b.Edges/4), 1)
	regional, metro := make([]*pool, b.Edges), make([]*pool, b.Edges)
	for r, edges := range b.regions {
		p := b.addPool("agg-"+regionName(r), len(edges)*5/4, 1)
		for _, e := range edges {
			regional[e] = p
		}
	}
	edgesLeft := b.Edges
	for _, region := range b.regions {
		for edges := range slices.Chunk(region, edgesPerMetro) {
			p := b.addPool("metro-"+b.number(int(edges[0])), max(1, b.linksLeft()*len(edges)/edgesLeft), 1)
			edgesLeft -= len(edges)
			for _, e := range edges {
				metro[e] = p
			}
		}
	}
	return b.addServices(special, core, func(e unit.NodeID, service int) []unit.LinkID {
		links := []unit.LinkID{metro[e].next(), regional[e].next()}
		if service < len(services)-regionalServices {
			links = append(links, core.next())
		}
		return links
	})
}

// web is like tree, but each path goes on from its uplink over two to five links from anywhere.
func (b *builder) web() []*flow {
	special := b.addLightServices()
	all := b.addPool("core", b.linksLeft(), 0.8)
	return b.addServices(special, all, func(unit.NodeID, int) (links []unit.LinkID) {
		for want := min(2+b.rand.IntN(4), len(all.links)); len(links) < want; {
			if l := all.next(); !slices.Contains(links, l) {
				links = append(links, l)
			}
		}
		return links
	})
}

// addLightServices starts the everyday flows, and returns how many special ones came before.
func (b *builder) addLightServices() (special int) {
	special = len(b.flows)
	fills := []sizing{{fill: 0.94}, full, {fill: 0.85}, {fill: 0.6}}
	for _, s := range lightServices {
		gateways := b.addPool(s.name+"-gw", max(1, b.Edges/s.edgesPerGateway), 0).links
		for i, l := range gateways {
			b.links[l].sizing = fills[i%len(fills)]
		}
		for e, share := range b.shares {
			b.addFlow(unit.NodeID(e), s.name, share*s.share, gateways[e%len(gateways)])
		}
	}
	return special
}

// addServices adds the rest of the everyday flows, settles how full each link is, and returns them all.
func (b *builder) addServices(special int, core *pool, route func(e unit.NodeID, service int) []unit.LinkID) []*flow {
	weights := make([][]float64, b.Edges)
	for e := range weights {
		weights[e] = shuffled(b.rand, zipf(len(services), 1))
	}
	for s, name := range services {
		for _, i := range b.rand.Perm(b.Edges) {
			e := unit.NodeID(i)
			b.addFlow(e, name, b.shares[e]*weights[e][s], route(e, s)...)
		}
	}
	everyday := slices.Clone(b.flows[special:])

	b.links[core.links[0]].sizing = full
	if len(core.links) > 1 {
		b.links[core.links[1]].fill = 0.94
	}
	if special == 0 {
		b.focusOn(core.links[0])
	}
	b.dealFills()
	b.scaleToRate(b.flows[:special], everyday)
	return everyday
}

// focusOn points reports at a link and its busiest edge.
func (b *builder) focusOn(l unit.LinkID) {
	rates := make([]float64, b.Edges)
	for _, f := range b.flows {
		if slices.Contains(f.links, l) {
			rates[f.edge] += f.rate
		}
	}
	b.focus.Link, b.focus.Edge = l, unit.NodeID(slices.Index(rates, slices.Max(rates)))
}

// The shares of ordinary links that are full, and that are between 91% and 94.5%.
const (
	fullShare = 0.08
	busyShare = 0.14
)

// dealFills decides how full each ordinary link is. It steps through them by the golden ratio,
// in order of load, so that even a small network has its share of full ones, large and small.
func (b *builder) dealFills() {
	load := make([]float64, len(b.links))
	for _, f := range b.flows {
		for _, l := range f.links {
			load[l] += f.rate
		}
	}
	var open []int
	for i, l := range b.links {
		if l.fill == 0 {
			open = append(open, i)
		}
	}
	slices.SortStableFunc(open, func(i, j int) int { return cmp.Compare(load[j], load[i]) })
	u := b.rand.Float64()
	for _, i := range open {
		switch _, u = math.Modf(u + math.Phi); {
		case u < fullShare:
			b.links[i].sizing = full
		case u < fullShare+busyShare:
			b.links[i].fill = 0.91 + 0.035*b.rand.Float64()
		default:
			b.links[i].fill = 0.3 + 0.58*b.rand.Float64()
		}
	}
}

// scaleToRate lets the flows over full links ask for too much, and then scales the everyday ones
// so that all flows start at the scenario's rate.
func (b *builder) scaleToRate(special, everyday []*flow) {
	offered := func(flows []*flow) (rate float64) {
		for _, f := range flows {
			for _, l := range f.links {
				f.excess = max(f.excess, b.links[l].excess)
			}
			rate += f.offered() * f.shape[0].factor
		}
		return rate
	}
	scale := (b.Rate - offered(special)) / offered(everyday)
	for _, f := range everyday {
		f.rate *= scale
	}
}
