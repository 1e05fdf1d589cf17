package placement

import (
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// This file works out which links the announced starts and ends of outages will send more traffic. See journal/outlooks.md.

const (
	// settleTime is how long a forecast outlasts its time, so that nothing new takes the room before the reservations have moved.
	settleTime = 3 * time.Second
	// spareForesight has a forecast there in time although the steward that orders changes was without a leader.
	spareForesight = 10 * time.Minute
	// mostForeseen is for how many of the next starts and ends there are forecasts. Each adds a routing to every reroute.
	mostForeseen = 8
)

// foresight is how far ahead a forecast is needed. No reservation reaches further.
func foresight(p *plan.Plan) time.Duration { return p.MaxTTL + spareForesight }

// announced lists, in order, the starts and ends that are yet to come. An alarm's hold is no plan of an operator's.
func announced(p *plan.Plan) (times []unit.Time) {
	for _, o := range p.Outages {
		if o.Alarm == "" {
			times = append(times, o.From, o.Until)
		}
	}
	times = slices.DeleteFunc(times, func(at unit.Time) bool { return at <= p.RoutedAt })
	slices.Sort(times)
	return slices.Compact(times)
}

// forecastsDue lists the times at which a plan's forecasts change.
func forecastsDue(p *plan.Plan) (times []unit.Time) {
	for _, at := range announced(p) {
		times = append(times, at.Add(-foresight(p)))
	}
	for i := range p.Links {
		for _, f := range p.Links[i].Forecasts {
			times = append(times, f.At.Add(settleTime))
		}
	}
	return times
}

// forecast gives a draft the forecasts that its outages call for. It has been routed, and has none.
func (r *router) forecast(before *routes) {
	r.keepSettling(before)
	times := slices.DeleteFunc(announced(r.next), func(at unit.Time) bool { return at.Add(-foresight(r.next)) > r.next.RoutedAt })
	for _, at := range times[:min(len(times), mostForeseen)] {
		after, err := r.routesAt(at)
		if err != nil { // A later time that cannot be routed must not hold up a cut now.
			return
		}
		r.foresee(at, before, after)
		before = after
	}
}

// keepSettling keeps the forecasts whose time has only just come, for the paths that now cross their links.
func (r *router) keepSettling(now *routes) {
	for _, id := range r.links {
		if int(id) >= len(r.old.Links) || r.old.Links[id].Reuses != r.next.Links[id].Reuses {
			continue
		}
		for _, f := range r.old.Links[id].Forecasts {
			if l := &r.next.Links[id]; f.At <= r.next.RoutedAt && r.next.RoutedAt < f.At.Add(settleTime) {
				l.Forecasts = append(l.Forecasts, plan.Forecast{At: f.At, Capacity: l.Capacity})
			}
		}
	}
	for edge := range now.paths {
		for i, p := range r.next.Nodes[edge].Paths {
			for _, l := range p.Links {
				for _, f := range r.next.Links[l].Forecasts {
					p.Ahead = append(p.Ahead, plan.Crossing{Link: l, At: f.At})
				}
			}
			r.next.Nodes[edge].Paths[i] = p
		}
	}
}

// foresee gives a forecast to each link that a change of routes gives a new path or less capacity, and to every path that will then cross it.
func (r *router) foresee(at unit.Time, before, after *routes) {
	eachHop := func(visit func(edge unit.NodeID, path int, link unit.LinkID)) {
		for edge, paths := range after.paths {
			for i, p := range paths {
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
		if !after.out[l] && (!slices.Contains(was.Links, l) || after.capacity[l] < before.capacity[l]) {
			tighter[l] = true
		}
	})
	for id := range tighter {
		l := &r.next.Links[id]
		l.Forecasts = append(l.Forecasts, plan.Forecast{At: at, Capacity: after.capacity[id]})
	}
	eachHop(func(edge unit.NodeID, path int, l unit.LinkID) {
		if p := &r.next.Nodes[edge].Paths[path]; tighter[l] {
			p.Ahead = append(p.Ahead, plan.Crossing{Link: l, At: at})
		}
	})
}
