package judge

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// routeID numbers the lists of links that a reservation can hold: each side of each path.
type routeID uint32

// side is one of a path's lists of links.
type side uint32

// A client cannot know the instant at which a reservation moved. Around that instant it surely
// holds the links that the two routes have in common, and it may hold those of either.
const (
	working side = iota
	protecting
	common
	either
	sides
)

func routeOf(p record.PathID, s side) routeID { return routeID(p)*routeID(sides) + routeID(s) }

func sideOf(protected bool) side {
	if protected {
		return protecting
	}
	return working
}

// route is a list of links, with its edge's share of each.
type route struct {
	links  []unit.LinkID
	shares []int
}

// routes is every route of a network. A share is a pair of an edge and a link that it uses.
type routes struct {
	all       []route
	shareLink []unit.LinkID
}

func newRoutes(net *record.Network) *routes {
	type pair struct {
		edge unit.NodeID
		link unit.LinkID
	}
	rs := &routes{all: make([]route, len(net.Paths)*int(sides))}
	known := map[pair]int{}
	for i, p := range net.Paths {
		lists := [sides][]unit.LinkID{working: p.Links}
		if p.Protect != nil {
			lists[protecting], lists[either] = p.Protect, slices.Clone(p.Links)
			for _, l := range p.Protect {
				if slices.Contains(p.Links, l) {
					lists[common] = append(lists[common], l)
				} else {
					lists[either] = append(lists[either], l)
				}
			}
		}
		for s, links := range lists {
			r := &rs.all[routeOf(record.PathID(i), side(s))]
			r.links = links
			for _, l := range links {
				n, ok := known[pair{p.Edge, l}]
				if !ok {
					n, rs.shareLink = len(rs.shareLink), append(rs.shareLink, l)
					known[pair{p.Edge, l}] = n
				}
				r.shares = append(r.shares, n)
			}
		}
	}
	return rs
}

// claim is what one reservation holds, or what one option of a request would.
type claim struct {
	route routeID
	rate  unit.Kbps
	class int      // its place among the classes
	group groupKey // zero if it has none
}

// groupKey names a stream. A group on another edge is another stream, whatever its name.
type groupKey struct {
	edge unit.NodeID
	name uint32 // counted from 1
}

// kinship is the class and the group of some terms, as numbers.
type kinship struct {
	class int
	group uint32
}

func kinshipOf(h *record.Header) []kinship {
	last := max(len(h.Network.Classes)-1, 0)
	all, groups := []kinship{{class: last}}, map[string]uint32{"": 0}
	for _, terms := range h.Terms {
		if _, known := groups[terms.Group]; !known {
			groups[terms.Group] = uint32(len(groups))
		}
		k := kinship{class: slices.Index(h.Network.Classes, terms.Class), group: groups[terms.Group]}
		if k.class < 0 {
			k.class = last
		}
		all = append(all, k)
	}
	return all
}

// claimOf looks at the request only in a run that has terms, since that misses the cache.
func (t *trial) claimOf(request uint32, route routeID, rate unit.Kbps) claim {
	c := claim{route: route, rate: rate, class: t.kinship[0].class}
	if len(t.Terms) > 0 {
		r := &t.Requests[request]
		k := t.kinship[r.Terms]
		if c.class = k.class; k.group != 0 {
			c.group = groupKey{t.edgeOf(r), k.group}
		}
	}
	return c
}
