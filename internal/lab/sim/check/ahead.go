package check

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// owedAhead reports whether a request may outlast a forecast of a link, and all that may do so could fill 95% of what its last class will have there.
// An edge that is cut off cannot tell of a release, so what has been released counts too.
func (c *Checker) owedAhead(o *op, name string) bool {
	id, now := c.linkIDs[name], c.world.Time()
	return slices.ContainsFunc(o.decidedUnder(), func(p *plan.Plan) bool {
		return int(id) < len(p.Links) && slices.ContainsFunc(p.Links[id].Forecasts, func(f plan.Forecast) bool {
			least := f.Capacity
			for _, limit := range p.Limits {
				if limit.Link == id {
					least = min(least, p.CapacityAt(limit.ID, f.At))
				}
			}
			return c.mayOutlast(o, f.At, now)*100 >= least*95
		})
	})
}

// mayOutlast is the most that all edges may have held past a time, with a request. It is zero unless that request may last so long.
func (c *Checker) mayOutlast(asked *op, at, now unit.Time) (sum unit.Kbps) {
	type history struct {
		rate    unit.Kbps
		outlast bool
	}
	for _, e := range c.edges {
		if e == nil {
			continue
		}
		ids := map[string]history{}
		for _, in := range e.incarnations {
			for _, r := range in.order {
				h := ids[r.id]
				for _, o := range r.changes {
					if o.void && o.ticket != asked.ticket {
						continue
					}
					for _, choice := range o.choices {
						h.rate = max(h.rate, choice.rate)
					}
					h.outlast = h.outlast || o.Op != call.Modify && o.Op != call.Release && o.latest(now) > at
				}
				ids[r.id] = h
			}
		}
		if e == asked.edge && !ids[asked.about.id].outlast {
			return 0
		}
		for _, h := range ids {
			if h.outlast {
				sum += h.rate
			}
		}
	}
	return sum
}
