// Package routing turns an operator's inventory into a topology, by finding the paths that a
// link-state protocol would. Where it cannot know which of several links traffic takes, it charges them all.
package routing

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
)

// Result is a routed network.
type Result struct {
	Topology *topology.Topology
	Warnings []string

	cut      outage
	overlong error
	upstream map[edgePath][]unit.LinkID
}

type edgePath struct{ edge, path string }

// Upstream returns the links that bring a line-up to an edge's path, and are no part of it.
func (r *Result) Upstream(edge, path string) []unit.LinkID { return r.upstream[edgePath{edge, path}] }

// IsOut reports whether one of the topology's links is out of service.
func (r *Result) IsOut(l unit.LinkID) bool { return r.cut.circuits[l/2] }

// CircuitOf returns the circuit that a link of the routed topology is one direction of.
func CircuitOf(inv *topology.Inventory, l unit.LinkID) *topology.Circuit { return &inv.Circuits[l/2] }

// LinkName names the direction of a circuit that leads to one of its ends.
func LinkName(circuit string, to topology.Site) string { return circuit + "/" + to.ID }

// Route finds every service's path at every edge, with the named circuits, ducts and nodes out of service.
// The links and their ids are the same whatever is down.
func Route(inv *topology.Inventory, down []string) (*Result, error) {
	routed, err := RouteWhatFits(inv, down)
	if err == nil && routed.overlong != nil {
		return nil, routed.overlong
	}
	return routed, err
}

// RouteWhatFits is Route for a cut that cannot be refused. It leaves out a path that would have too many links.
func RouteWhatFits(inv *topology.Inventory, down []string) (*Result, error) {
	cut, err := outOfService(inv, down)
	if err != nil {
		return nil, err
	}
	t := inv.Base
	t.Edges = slices.Clone(t.Edges)
	if t.Links, err = linksOf(inv); err != nil {
		return nil, err
	}
	r := router{inv: inv, out: &t, net: newNetwork(inv, cut), lineups: make([]unit.Kbps, len(t.Links)), upstream: map[edgePath][]unit.LinkID{}}
	for _, s := range inv.Services {
		if err := r.route(s); err != nil {
			return nil, err
		}
	}
	for _, e := range t.Edges {
		topology.SortPaths(e.Paths)
	}
	faults := append(firstOf(r.unreached, "services have no path at some edges"), r.takeLineups()...)
	// A whole network that cannot work is a mistake in its inventory. A damaged one must still be applied.
	if len(faults) > 0 && len(down) == 0 && !inv.Islands {
		return nil, errors.New(strings.Join(faults, "\n"))
	}
	return &Result{Topology: &t, Warnings: faults, cut: cut, overlong: r.overlong, upstream: r.upstream}, nil
}

// linksOf gives circuit i the links 2i and 2i+1, which lead to its first and second end.
func linksOf(inv *topology.Inventory) ([]topology.Link, error) {
	links := make([]topology.Link, 0, 2*len(inv.Circuits))
	madeBy := map[string]string{}
	for _, c := range inv.Circuits {
		for _, end := range c.Ends {
			link := c.Link
			link.ID = LinkName(c.ID, inv.Sites[end])
			if link.Was != "" {
				link.Was = LinkName(c.Was, inv.Sites[end])
			}
			if err := topology.CheckName(link.ID); err != nil {
				return nil, fmt.Errorf("the id of link %q %w; shorten that of its circuit or node", link.ID, err)
			}
			if other, twice := madeBy[link.ID]; twice {
				return nil, fmt.Errorf("circuits %q and %q would both have a link %q; rename one", other, c.ID, link.ID)
			}
			links, madeBy[link.ID] = append(links, link), c.ID
		}
	}
	return links, nil
}

type router struct {
	inv       *topology.Inventory
	out       *topology.Topology
	net       *network
	lineups   []unit.Kbps // By link.
	upstream  map[edgePath][]unit.LinkID
	hops      int
	unreached []string
	overlong  error
}

// route adds one service's path to each edge.
func (r *router) route(s topology.Service) error {
	tree := r.net.treeFrom(s.Sites)
	carriesLineup := map[unit.LinkID]bool{}
	var missing []string
	next := 0
	for i, site := range r.inv.Sites {
		if !site.Edge {
			continue
		}
		edge := &r.out.Edges[next]
		next++
		links, reached := tree.linksTo(topology.SiteID(i))
		if !reached {
			missing = append(missing, site.ID)
		}
		switch {
		case s.Lineup > 0:
			last := max(0, slices.IndexFunc(links, func(l unit.LinkID) bool { return r.net.head(l) == topology.SiteID(i) }))
			for _, l := range links[:last] {
				carriesLineup[l] = true
			}
			r.upstream[edgePath{edge.ID, s.ID}], links = links[:last], links[last:]
		case s.Outbound:
			slices.Reverse(links)
			for hop, l := range links {
				links[hop] = opposite(l)
			}
		}
		if err := r.addPath(edge, topology.Path{Name: s.ID, Links: links}); err != nil {
			return err
		}
	}
	for l := range carriesLineup {
		r.lineups[l] += s.Lineup
	}
	if len(missing) > 0 {
		r.unreached = append(r.unreached, fmt.Sprintf("no circuits join service %q to %s, so it has no path there", s.ID, topology.SomeOf(missing)))
	}
	return nil
}

func (r *router) addPath(edge *topology.Edge, path topology.Path) error {
	switch {
	case len(path.Links) == 0: // The edge is cut off, or is itself the service's site.
	case len(path.Links) > topology.MaxPathLinks:
		r.overlong = cmp.Or(r.overlong, fmt.Errorf("path %q of edge %q has %d links over all of its equal-cost branches, and the limit is %d; give the circuits metrics that tell the branches apart, or make parallel ones a bundle",
			path.Name, edge.ID, len(path.Links), topology.MaxPathLinks))
	case r.hops+len(path.Links) > topology.MaxHops:
		return fmt.Errorf("the paths of %d edges for %d services have more than the limit of %d links in all; write an inventory with fewer services or edges",
			len(r.out.Edges), len(r.inv.Services), topology.MaxHops)
	default:
		edge.Paths, r.hops = append(edge.Paths, path), r.hops+len(path.Links)
	}
	return nil
}

// takeLineups leaves each link what its line-ups do not use.
func (r *router) takeLineups() (faults []string) {
	for i, lineup := range r.lineups {
		link := &r.out.Links[i]
		if lineup >= link.Capacity {
			faults = append(faults, fmt.Sprintf("the line-ups of %s fill link %q, which has %s, so nothing can be reserved on it",
				topology.FormatCapacity(lineup), link.ID, topology.FormatCapacity(link.Capacity)))
		}
		link.Capacity = max(1, link.Capacity-lineup) // A topology has no link of zero.
	}
	return firstOf(faults, "links are filled by line-ups")
}

func firstOf(faults []string, rest string) []string {
	const shown = 5
	if len(faults) <= shown {
		return faults
	}
	return append(faults[:shown], fmt.Sprintf("%d more %s", len(faults)-shown, rest))
}
