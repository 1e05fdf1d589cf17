package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"headroom/internal/core/unit"
)

// This file holds the maps of the realistic scenarios.

// router returns the links from an edge's metro to a service. Services are numbered from the most popular.
type router func(e unit.NodeID, region, service int) []unit.LinkID

// named returns the link of a name, and adds it when a path first uses it.
func (b *builder) named(format string, args ...any) unit.LinkID {
	name := fmt.Sprintf(format, args...)
	l, ok := b.byName[name]
	if !ok {
		l = b.addLink(name, sizing{})
		b.byName[name] = l
	}
	return l
}

// gateway returns the link into the site of a service that is nearest to a region. A service has
// more sites the more popular it is. In a small network, services share gateways.
func (b *builder) gateway(region, service int, sites float64) unit.LinkID {
	n := min(max(int(sites*float64(len(b.regions))/math.Sqrt(float64(service+1))), 1), len(b.regions))
	return b.named("gw-%d-%d", service%max(1, b.Edges/4)+1, region*n/len(b.regions)+1)
}

// trunk returns one of the parallel links of a place, of which there is one for so many edges of a region.
func (b *builder) trunk(kind string, place, choice, edgesPerLink int) unit.LinkID {
	return b.named("%s-%d-%d", kind, place+1, choice%max(1, len(b.regions[0])/edgesPerLink)+1)
}

// tiers climbs from a region's aggregation links to the gateways. A service keeps to one of a
// region's links, so the whole region shares each.
func tiers(b *builder) router {
	return func(_ unit.NodeID, region, service int) []unit.LinkID {
		return []unit.LinkID{b.trunk("agg", region, service, 4), b.gateway(region, service, 1)}
	}
}

// caches serves the popular services in the region, and the rest over a few transit links from one origin each.
func caches(b *builder) router {
	const cached = 8
	return func(e unit.NodeID, region, service int) []unit.LinkID {
		if service < cached {
			return []unit.LinkID{b.trunk("cache", region, service+int(e), 4)}
		}
		return []unit.LinkID{b.trunk("transit", region, service, 10), b.gateway(region, service, 0)}
	}
}

// metroRings goes the shorter way round a ring of edges to its hub, and from there to the gateways.
func metroRings(b *builder) router {
	const ring = 6
	return func(e unit.NodeID, region, service int) (links []unit.LinkID) {
		first, place := int(e)/ring*ring, int(e)%ring
		way := 1
		if place < ring/2 {
			way = -1
		}
		for ; place >= 0 && place < ring; place += way {
			links = append(links, b.named("ring-%s", b.number(first+place)))
		}
		return append(links, b.trunk("hub", region, service, 8), b.gateway(region, service, 0.6))
	}
}

// edgeToEdge gives each edge other edges to call, the popular ones mostly nearby. A path ends on the
// callee's downlink.
func edgeToEdge(b *builder) router {
	regionOf := func(e int) int { return e * len(b.regions) / b.Edges }
	return func(e unit.NodeID, region, service int) []unit.LinkID {
		reach := min(b.Edges, (service+2)*max(1, b.Edges/16))
		callee := (int(e) + 1 + b.rand.IntN(reach)) % b.Edges
		// Half of the downlinks go to the places that everybody calls, and carry more.
		down := b.named("down-%s", b.number(callee/2*2+min(service/10, 1)*(callee%2)))
		if there := regionOf(callee); there != region {
			return []unit.LinkID{b.named("core-%d-%d", region+1, there+1), down}
		}
		return []unit.LinkID{down}
	}
}

// cities scatters a city for every eight edges over a plane, joins each to its nearest few, and
// hosts each service in one or more of them. A path is the shortest to the nearest host.
func cities(b *builder) router {
	const edgesPerCity = 8
	n := max(2, b.Edges/edgesPerCity)
	next := b.shortestHops(n)
	hosts := make([][]int, pathsPerEdge)
	for s := range hosts {
		hosts[s] = b.rand.Perm(n)[:max(1, n/3/(s+1))]
	}
	return func(e unit.NodeID, _, service int) (links []unit.LinkID) {
		city := int(e) * n / b.Edges
		host := slices.MinFunc(hosts[service], func(x, y int) int { return cmp.Compare(next[x][city].hops, next[y][city].hops) })
		for city != host {
			to := next[host][city].city
			links, city = append(links, b.named("span-%d-%d", city+1, to+1)), to
		}
		return append(links, b.named("site-%d", host+1))
	}
}

// hop is the next city on the way to another, and how far that other is.
type hop struct{ city, hops int }

// shortestHops builds a connected mesh of n cities, and returns each one's hop by destination, then by city.
func (b *builder) shortestHops(n int) [][]hop {
	const nearest = 2
	points, neighbours := make([]complex128, n), make([][]int, n)
	for c := range points {
		points[c] = complex(b.rand.Float64(), b.rand.Float64())
		distance := func(to int) float64 { d := points[to] - points[c]; return math.Hypot(real(d), imag(d)) }
		// The early cities are few and far apart, so their spans become the long-haul ones.
		earlier := b.rand.Perm(c)
		slices.SortFunc(earlier, func(x, y int) int { return cmp.Compare(distance(x), distance(y)) })
		for _, to := range earlier[:min(c, nearest)] {
			neighbours[c], neighbours[to] = append(neighbours[c], to), append(neighbours[to], c)
		}
	}
	all := make([][]hop, n)
	for to := range all {
		all[to] = make([]hop, n)
		for queue := []int{to}; len(queue) > 0; queue = queue[1:] {
			for _, c := range neighbours[queue[0]] {
				if c != to && all[to][c].hops == 0 {
					all[to][c], queue = hop{queue[0], all[to][queue[0]].hops + 1}, append(queue, c)
				}
			}
		}
	}
	return all
}
