package placement

import (
	"fmt"
	"slices"
	"time"

	"headroom/internal/config/routing"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// This file works out a plan's paths and forecasts from its inventory, its outages and the time at which it is routed.
// It depends on nothing else, so outages add up in whatever order they come and go.

const (
	// settleTime is how long a forecast outlasts its time, so that nothing new takes the room before the reservations have moved.
	settleTime = 3 * time.Second
	// spareForesight has a forecast there in time although the steward that orders changes was without a leader.
	spareForesight = 10 * time.Minute
	// mostForeseen is for how many of the next starts and ends there are forecasts. Each costs the edges more links.
	mostForeseen = 16
	// gatherable is how much of a link that has had deputies can be counted on. A little stays with each of those.
	gatherable = 97 * plan.Percent
)

// foresight is how far ahead a forecast is needed. No reservation reaches further.
func foresight(p *plan.Plan) time.Duration { return p.MaxTTL + spareForesight }

// announced lists, in order, the starts and ends that an operator has given ahead of their time.
func announced(outages []plan.Outage) (times []unit.Time) {
	for _, o := range outages {
		if o.From > o.MadeAt {
			times = append(times, o.From)
		}
		if o.Until != 0 && o.Alarm == "" {
			times = append(times, o.Until)
		}
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// router routes a draft's inventory, and gives the result in the draft's numbers.
type router struct {
	*draft
	inv   *topology.Inventory
	parts routing.Parts
	whole *routing.Result // Nothing is down in it.
	links []unit.LinkID   // By the inventory's numbers.
	edges map[string]unit.NodeID
}

// routes is the network at one time.
type routes struct {
	paths    map[unit.NodeID][]plan.Path // Each edge has the same names at all times.
	capacity []unit.Kbps                 // By link, as is out.
	out      []bool
}

// carries reports whether a path is of any use. One that no circuits are left for keeps its usual links.
func (r *routes) carries(p plan.Path) bool {
	return !slices.ContainsFunc(p.Links, func(l unit.LinkID) bool { return r.out[l] })
}

// reroute completes a draft whose links have their numbers and stewards.
func (d *draft) reroute() error {
	for id := range d.next.Links {
		d.next.Links[id].Out = false
	}
	if d.next.Inventory == nil {
		d.next.Outages = nil
		return nil
	}
	r, err := d.newRouter()
	if err != nil {
		return err
	}
	r.followRenames()
	now, err := r.routesAt(d.next.RoutedAt)
	if err != nil {
		return err
	}
	for _, id := range r.links {
		d.next.Links[id].Capacity, d.next.Links[id].Out = now.capacity[id], now.out[id]
	}
	for id, paths := range now.paths {
		d.next.Nodes[id].Paths = paths
	}
	r.forecast()
	d.findSharers()
	d.next.DeriveLimits(d.old)
	return nil
}

func linksByName(p *plan.Plan) map[string]unit.LinkID {
	ids := make(map[string]unit.LinkID, len(p.Links))
	for id := range p.Links {
		if l := &p.Links[id]; l.InService() {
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
	for _, c := range was.Circuits {
		for _, end := range c.Ends {
			if id, known := ids[routing.LinkName(c.ID, was.Sites[end])]; known && names[id] != "" {
				renamed[routing.CircuitPrefix+c.ID] = routing.CircuitPrefix + names[id]
			}
		}
	}
	r.next.Outages = slices.Clone(r.next.Outages)
	for i, o := range r.next.Outages {
		if name, stays := renamed[o.Name]; stays {
			r.next.Outages[i].Name = name
		}
	}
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

func (r *router) routesAt(at unit.Time) (*routes, error) {
	routed, err := routing.RouteWhatFits(r.inv, downAt(r.next.Outages, r.parts, at))
	if err != nil {
		return nil, err
	}
	out := &routes{paths: map[unit.NodeID][]plan.Path{}, capacity: make([]unit.Kbps, len(r.next.Links)), out: make([]bool, len(r.next.Links))}
	for i, id := range r.links {
		out.capacity[id], out.out[id] = routed.Topology.Links[i].Capacity, routed.IsOut(unit.LinkID(i))
	}
	for i, e := range r.whole.Topology.Edges {
		id, runs := r.edges[e.ID]
		if !runs { // It has been retired, and its node only carries others' traffic.
			continue
		}
		left := routed.Topology.Edges[i].Paths
		for _, p := range e.Paths {
			if len(left) > 0 && left[0].Name == p.Name {
				p, left = left[0], left[1:]
			} else {
				p.Links = r.severed(e.ID, p, routed)
			}
			out.paths[id] = append(out.paths[id], plan.Path{Name: p.Name, Links: renumber(p.Links, r.links)})
		}
	}
	return out, nil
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

// forecast leaves the draft with the forecasts that its outages call for, and removes the others.
func (r *router) forecast() {
	f := forecaster{plan: r.next, made: map[plan.Forecast]unit.LinkID{}, free: map[unit.StewardID][]unit.LinkID{}}
	for i := range r.next.Links {
		switch id, l := unit.LinkID(i), &r.next.Links[i]; {
		case l.Forgotten() && len(l.Blocks) == 0: // Deputies would go by their portions of the removed link at first, and call the forecast full.
			f.free[l.Steward] = append(f.free[l.Steward], id)
		case l.Forecast != nil:
			f.made[*l.Forecast], l.Capacity, l.UpTo = id, 0, nil
		}
	}
	now := r.next.RoutedAt
	times := slices.DeleteFunc(announced(r.next.Outages), func(at unit.Time) bool {
		return at.Add(settleTime) <= now || at.Add(-foresight(r.next)) > now
	})
	for _, at := range times[:min(len(times), mostForeseen)] {
		before, errBefore := r.routesAt(at - 1)
		after, errAfter := r.routesAt(at)
		if errBefore == nil && errAfter == nil { // A later time that cannot be routed must not hold up a cut now.
			f.foresee(at, before, after)
		}
	}
}

type forecaster struct {
	plan *plan.Plan
	made map[plan.Forecast]unit.LinkID
	free map[unit.StewardID][]unit.LinkID
}

// foresee gives a forecast to each link that a change of routes gives a new path or less capacity, and to every path that will then cross it.
func (f *forecaster) foresee(at unit.Time, before, after *routes) {
	eachHop := func(visit func(edge unit.NodeID, path int, link unit.LinkID)) {
		for edge := range unit.NodeID(len(f.plan.Nodes)) {
			for i, p := range after.paths[edge] {
				if !after.carries(p) {
					p = before.paths[edge][i] // Its reservations stay where they are, and take room there until they expire.
				}
				for _, l := range p.Links {
					visit(edge, i, l)
				}
			}
		}
	}
	tighter := map[unit.LinkID]bool{}
	eachHop(func(edge unit.NodeID, path int, l unit.LinkID) {
		was := before.paths[edge][path]
		returns := !before.carries(was) && after.carries(after.paths[edge][path])
		if !slices.Contains(was.Links, l) || returns || after.capacity[l] < before.capacity[l] {
			tighter[l] = true
		}
	})
	eachHop(func(edge unit.NodeID, path int, l unit.LinkID) {
		if tighter[l] {
			id, p := f.linkFor(plan.Forecast{Of: l, At: at}), &f.plan.Nodes[edge].Paths[path]
			f.plan.Links[id].Capacity, f.plan.Links[id].UpTo = after.capacity[l], f.plan.Links[l].UpTo
			if len(f.plan.Links[l].Blocks) > 0 {
				f.plan.Links[id].Capacity = max(gatherable.Of(after.capacity[l]), 1)
			}
			p.Ahead = append(p.Ahead, id)
		}
	})
}

// linkFor gives a new forecast its link's steward, with which the edges then have an account before they need the link itself.
func (f *forecaster) linkFor(forecast plan.Forecast) unit.LinkID {
	if id, made := f.made[forecast]; made {
		return id
	}
	of, id := f.plan.Links[forecast.Of], unit.LinkID(len(f.plan.Links))
	if places := f.free[of.Steward]; len(places) > 0 {
		id, f.free[of.Steward] = places[0], places[1:]
	} else {
		f.plan.Links = append(f.plan.Links, plan.Link{Steward: of.Steward})
	}
	l := &f.plan.Links[id]
	l.Name, l.Forecast = fmt.Sprintf("(%s at %s)", of.Name, forecast.At.Std().Format(time.RFC3339Nano)), &forecast
	f.made[forecast] = id
	return id
}
