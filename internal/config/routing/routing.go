// Package routing turns an operator's inventory into a topology, by finding the paths that a
// link-state protocol would. Where it cannot know which of several links traffic takes, it charges them all.
package routing

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
)

// Result is a routed network.
type Result struct {
	Topology *topology.Topology
	Warnings []string
}

// Route finds every service's path at every edge, with the named circuits, ducts and nodes out of service.
// The links and their ids are the same whatever is down.
func Route(inv *topology.Inventory, down []string) (*Result, error) {
	cut, err := outOfService(inv, down)
	if err != nil {
		return nil, err
	}
	t := inv.Base
	t.Edges = slices.Clone(t.Edges)
	if t.Links, err = linksOf(inv); err != nil {
		return nil, err
	}
	r := router{inv: inv, out: &t, net: newNetwork(inv, cut), lineups: make([]unit.Kbps, len(t.Links))}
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
	return &Result{Topology: &t, Warnings: faults}, nil
}

// linksOf gives circuit i the links 2i and 2i+1, which lead to its first and second end.
func linksOf(inv *topology.Inventory) ([]topology.Link, error) {
	links := make([]topology.Link, 0, 2*len(inv.Circuits))
	madeBy := map[string]string{}
	for _, c := range inv.Circuits {
		for _, end := range c.Ends {
			link, suffix := c.Link, "/"+inv.Sites[end].ID
			link.ID += suffix
			if link.Was != "" {
				link.Was += suffix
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

// outage says which sites and circuits carry nothing.
type outage struct{ sites, circuits []bool }

func outOfService(inv *topology.Inventory, down []string) (outage, error) {
	cut := outage{make([]bool, len(inv.Sites)), make([]bool, len(inv.Circuits))}
	for _, name := range down {
		var meanings []string
		names := func(kind, id string) bool {
			full := kind + ":" + id
			named := name == id || name == full
			if named && !slices.Contains(meanings, full) {
				meanings = append(meanings, full)
			}
			return named
		}
		for i, s := range inv.Sites {
			cut.sites[i] = names("node", s.ID) || cut.sites[i]
		}
		for i, c := range inv.Circuits {
			cut.circuits[i] = names("circuit", c.ID) || cut.circuits[i]
			for _, duct := range c.Ducts {
				cut.circuits[i] = names("duct", duct) || cut.circuits[i]
			}
		}
		switch {
		case len(meanings) == 0:
			return cut, fmt.Errorf("no circuit, duct or node is named %q; letter case matters", name)
		case len(meanings) > 1:
			return cut, fmt.Errorf("%q names more than one thing; say which is down by giving one of %q", name, meanings)
		}
	}
	for i, c := range inv.Circuits {
		cut.circuits[i] = cut.circuits[i] || cut.sites[c.Ends[0]] || cut.sites[c.Ends[1]]
	}
	return cut, nil
}

type router struct {
	inv       *topology.Inventory
	out       *topology.Topology
	net       *network
	lineups   []unit.Kbps // By link.
	hops      int
	unreached []string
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
			links = slices.DeleteFunc(links, func(l unit.LinkID) bool {
				upstream := r.net.head(l) != topology.SiteID(i)
				carriesLineup[l] = carriesLineup[l] || upstream
				return upstream
			})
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
	for l, carries := range carriesLineup {
		if carries {
			r.lineups[l] += s.Lineup
		}
	}
	if len(missing) > 0 {
		r.unreached = append(r.unreached, fmt.Sprintf("no circuits join service %q to %s, so it has no path there", s.ID, placement.SomeOf(missing)))
	}
	return nil
}

func (r *router) addPath(edge *topology.Edge, path topology.Path) error {
	r.hops += len(path.Links)
	switch {
	case len(path.Links) == 0: // The edge is cut off, or is itself the service's site.
	case len(path.Links) > topology.MaxPathLinks:
		return fmt.Errorf("path %q of edge %q has %d links over all of its equal-cost branches, and the limit is %d; give the circuits metrics that tell the branches apart, or make parallel ones a bundle",
			path.Name, edge.ID, len(path.Links), topology.MaxPathLinks)
	case r.hops > topology.MaxHops:
		return fmt.Errorf("the paths of %d edges for %d services have more than the limit of %d links in all; write an inventory with fewer services or edges",
			len(r.out.Edges), len(r.inv.Services), topology.MaxHops)
	default:
		edge.Paths = append(edge.Paths, path)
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
