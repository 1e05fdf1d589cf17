package check

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// noteForecasts records when each was first seen. No edge can have counted anything for it before.
func (c *Checker) noteForecasts(p *plan.Plan) {
	for id := range unit.LinkID(len(p.Links)) {
		for _, f := range p.Links[id].Forecasts {
			if x := (plan.Crossing{Link: id, At: f.At}); c.foreseenAt[x] == 0 {
				c.foreseenAt[x] = c.world.Time()
			}
		}
	}
}

// owedAhead reports whether a request may lie on a link past one of its forecasts, and not fit beside all else that may.
// Where the link has class limits, the cushions may take the last 5%.
func (c *Checker) owedAhead(o *op, class, link string) bool {
	id := c.linkIDs[link]
	return slices.ContainsFunc(o.decidedUnder(), func(p *plan.Plan) bool {
		rank, _ := p.ClassNamed(class)
		return int(id) < len(p.Links) && slices.ContainsFunc(p.Links[id].Forecasts, func(f plan.Forecast) bool {
			room := f.Capacity
			for _, limit := range p.Limits {
				switch {
				case limit.Link != id:
				case limit.Class <= rank:
					room = min(room, p.CapacityAt(limit.ID, f.At)*95/100)
				default:
					room = min(room, f.Capacity*95/100)
				}
			}
			return c.mayLieAhead(o, plan.Crossing{Link: id, At: f.At}) > room
		})
	})
}

// mayLieAhead is the most that all edges can have counted on a forecast, with a request. It is zero unless that request may lie there.
func (c *Checker) mayLieAhead(asked *op, x plan.Crossing) (sum unit.Kbps) {
	for _, e := range c.edges {
		if e == nil {
			continue
		}
		ids, streams := c.prospects(e, asked, x), map[groupName]unit.Kbps{}
		if e == asked.edge && !ids[asked.about.id].lies() {
			return 0
		}
		for _, p := range ids {
			switch {
			case !p.lies():
			case len(p.streams) == 1 && p.streams[0].group != "":
				streams[p.streams[0]] = max(streams[p.streams[0]], p.rate)
			default:
				sum += p.rate
			}
		}
		for _, rate := range streams {
			sum += rate
		}
	}
	return sum
}

// prospect is the most that the requests about one id can have made of it.
type prospect struct {
	rate              unit.Kbps
	streams           []groupName
	crosses, outlasts bool
}

type groupName struct {
	tenant unit.Tenant
	group  string
}

func (p prospect) lies() bool { return p.crosses && p.outlasts }

// prospects leaves out what was released before the forecast was made, or at the edge that is asked.
// Another edge's later release may not have been heard of.
func (c *Checker) prospects(e *edge, asked *op, x plan.Crossing) map[string]prospect {
	ids, knownBy := map[string]prospect{}, c.foreseenAt[x]
	if e == asked.edge {
		knownBy = asked.at
	}
	for _, in := range e.incarnations {
		for _, r := range in.order {
			if r.released && len(r.open) == 0 && r.ended != nil && r.ended.decided < knownBy && in == e.incarnations[len(e.incarnations)-1] {
				continue
			}
			p := ids[r.id]
			for _, o := range r.changes {
				if !o.void || e == asked.edge && o.at == asked.at { // An atomic batch is weighed with its earlier parts.
					p.take(o, x, c.world.Time())
				}
			}
			ids[r.id] = p
		}
	}
	return ids
}

func (p *prospect) take(o *op, x plan.Crossing, now unit.Time) {
	p.outlasts = p.outlasts || o.Op != call.Modify && o.Op != call.Release && o.latest(now) > x.At
	for _, ch := range o.choices {
		p.rate, p.crosses = max(p.rate, ch.rate), p.crosses || o.edge.mayCross(ch, x)
		if s := (groupName{o.Tenant, ch.group}); !slices.Contains(p.streams, s) {
			p.streams = append(p.streams, s)
		}
	}
}

func (e *edge) mayCross(ch choice, x plan.Crossing) bool {
	if ch.path == "" {
		return ch.mayLieOn(x.Link)
	}
	return slices.ContainsFunc(e.plans, func(p *plan.Plan) bool {
		paths := p.Nodes[e.id].Paths
		i, has := plan.FindPath(paths, ch.path)
		return has && slices.Contains(paths[i].Ahead, x)
	})
}

func (ch choice) mayLieOn(link unit.LinkID) bool {
	return slices.ContainsFunc(ch.routes, func(route []unit.LinkID) bool { return slices.Contains(route, link) })
}
