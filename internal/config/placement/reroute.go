package placement

import (
	"fmt"
	"maps"
	"slices"

	"headroom/internal/config/routing"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// This file works out a plan's paths from its inventory, its outages and the time at which it is routed.
// It depends on nothing else, so outages add up in whatever order they come and go.

// router routes a draft's inventory, and gives the result in the draft's numbers.
type router struct {
	*draft
	inv   *topology.Inventory
	parts routing.Parts
	whole *routing.Result // Nothing is down in it.
	links []unit.LinkID   // By the inventory's numbers.
	edges map[string]unit.NodeID
}

// reroute completes a draft whose links have their numbers and stewards.
func (d *draft) reroute() error {
	for id := range d.next.Links {
		l := &d.next.Links[id]
		l.Out, l.Lineup, l.Forecasts = false, 0, nil
	}
	if d.next.Inventory == nil {
		d.next.Outages, d.next.RoutedAt = nil, 0
		keepDetours(d.next)
		return nil
	}
	d.next.RoutedAt, d.next.KeepsDetours = max(d.next.RoutedAt, plan.FirstFounding), false
	r, err := d.newRouter()
	if err != nil {
		return err
	}
	r.followRenames()
	now, err := r.routesAt(d.next.RoutedAt)
	if err != nil {
		return err
	}
	r.take(now)
	r.forecast(now)
	d.findSharers()
	d.next.DeriveLimits(d.old)
	return nil
}

func linksByName(p *plan.Plan) map[string]unit.LinkID {
	ids := make(map[string]unit.LinkID, len(p.Links))
	for id := range p.Links {
		if l := &p.Links[id]; l.Capacity > 0 {
			ids[l.Name] = unit.LinkID(id)
		}
	}
	return ids
}

func (d *draft) newRouter() (*router, error) {
	inv, err := routing.Unpack(d.next.Inventory)
	if err != nil {
		return nil, err
	}
	whole, err := routing.Route(inv, nil)
	if err != nil {
		return nil, err
	}
	r := &router{draft: d, inv: inv, parts: routing.PartsOf(inv), whole: whole, edges: map[string]unit.NodeID{}}
	ids := linksByName(d.next)
	for _, l := range r.whole.Topology.Links {
		id, known := ids[l.ID]
		if !known {
			return nil, fmt.Errorf("the cluster lacks its inventory's link %q; apply the inventory again", l.ID)
		}
		r.links = append(r.links, id)
	}
	for _, id := range activeNodes(d.next) {
		r.edges[d.next.Nodes[id].Name] = id
	}
	return r, nil
}

// followRenames gives a circuit's outages its new name. It is the same circuit if it has the same links.
// A circuit that is given the name of a removed one does not get its outages.
func (r *router) followRenames() {
	if len(r.next.Outages) == 0 || slices.Equal(r.old.Inventory, r.next.Inventory) {
		return
	}
	was, err := routing.Unpack(r.old.Inventory)
	if err != nil {
		return // The new inventory mends that.
	}
	names, renamed := map[unit.LinkID]string{}, map[string]string{}
	for i, id := range r.links {
		names[id] = routing.CircuitOf(r.inv, unit.LinkID(i)).ID
	}
	ids := linksByName(r.old)
	maps.DeleteFunc(ids, func(_ string, id unit.LinkID) bool { return !sameLink(r.old.Links[id], r.next.Links[id]) })
	for _, c := range was.Circuits {
		for _, end := range c.Ends {
			if id, known := ids[routing.LinkName(c.ID, was.Sites[end])]; known && names[id] != "" {
				renamed[routing.CircuitPrefix+c.ID] = routing.CircuitPrefix + names[id]
			}
		}
	}
	taken := map[string]bool{}
	for from, to := range renamed {
		taken[to] = from != to
	}
	r.next.Outages = slices.Clone(r.next.Outages)
	for i, o := range r.next.Outages {
		if name, stays := renamed[o.Name]; stays {
			r.next.Outages[i].Name = name
		} else if _, id := o.Subject(); taken[o.Name] {
			r.next.Outages[i].Name = routing.CircuitPrefix + removedName(id, nil)
		}
		if id, declared := ids[o.Link]; declared {
			r.next.Outages[i].Link = r.next.Links[id].Name
		}
	}
	// Its steward remembers that a removed link was down.
	present := linksByName(r.next)
	r.next.Outages = slices.DeleteFunc(r.next.Outages, func(o plan.Outage) bool {
		_, stays := present[o.Link]
		return o.Link != "" && !stays
	})
}

// downAt names what is out of service at a time.
func downAt(outages []plan.Outage, parts routing.Parts, at unit.Time) (down []string) {
	for _, o := range outages {
		if o.InForce(at) && parts.Has(o.Name) {
			down = append(down, o.Name)
		}
	}
	return down
}

// routes is the network at one time, in the draft's numbers. Each edge has the same paths' names whatever is down.
type routes struct {
	capacity []unit.Kbps
	out      []bool
	paths    map[unit.NodeID][]plan.Path
}

func (r *routes) carries(p plan.Path) bool {
	return !slices.ContainsFunc(p.Links, func(l unit.LinkID) bool { return r.out[l] })
}

func (r *router) routesAt(at unit.Time) (*routes, error) {
	routed, err := routing.RouteWhatFits(r.inv, downAt(r.next.Outages, r.parts, at))
	if err != nil {
		return nil, err
	}
	return r.routesOf(routed), nil
}

func (r *router) routesOf(routed *routing.Result) *routes {
	all := &routes{capacity: make([]unit.Kbps, len(r.next.Links)), out: make([]bool, len(r.next.Links)), paths: map[unit.NodeID][]plan.Path{}}
	for i, id := range r.links {
		all.capacity[id], all.out[id] = routed.Topology.Links[i].Capacity, routed.IsOut(unit.LinkID(i))
	}
	for i, e := range r.whole.Topology.Edges {
		id, runs := r.edges[e.ID]
		if !runs { // It is draining or retired, and its node only carries others' traffic.
			continue
		}
		var paths []plan.Path
		left := routed.Topology.Edges[i].Paths
		for _, p := range e.Paths {
			if len(left) > 0 && left[0].Name == p.Name {
				p, left = left[0], left[1:]
			} else {
				p.Links = r.severed(e.ID, p, routed)
			}
			paths = append(paths, plan.Path{Name: p.Name, Links: renumber(p.Links, r.links)})
		}
		all.paths[id] = paths
	}
	return all
}

// take gives the draft the capacities and paths of a routed network.
func (r *router) take(now *routes) {
	for i, id := range r.links {
		l := &r.next.Links[id]
		l.Capacity, l.Out = now.capacity[id], now.out[id]
		l.Lineup = routing.CircuitOf(r.inv, unit.LinkID(i)).Capacity - l.Capacity
	}
	for id, paths := range now.paths {
		r.next.Nodes[id].Paths = paths
	}
}

// severed returns the links of a path that no circuits are left for, of which one must be out of service.
// They are its usual ones, and for a line-up whose own are sound, the first that is cut upstream.
func (r *router) severed(edge string, usual topology.Path, routed *routing.Result) []unit.LinkID {
	upstream := r.whole.Upstream(edge, usual.Name)
	cut := slices.IndexFunc(upstream, routed.IsOut)
	if cut < 0 || slices.ContainsFunc(usual.Links, routed.IsOut) {
		return usual.Links
	}
	links := slices.Concat(upstream[cut:cut+1], usual.Links)
	return links[:min(len(links), topology.MaxPathLinks)]
}
