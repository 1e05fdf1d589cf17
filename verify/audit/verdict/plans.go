package verdict

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"headroom/verify/audit/history"
)

// plan is a topology, from when an operator began to apply it until the next.
type plan struct {
	history.Network
	span
}

func (j *judge) findPlans() {
	j.plans = []plan{{j.Network, span{0, history.Never}}}
	for _, f := range j.Faults {
		if f.Kind == history.Replanned {
			j.plans[len(j.plans)-1].to = f.Start
			j.plans = append(j.plans, plan{*f.Plan, span{f.Start, history.Never}})
		}
	}
}

func (j *judge) planAt(at time.Duration) plan {
	return j.plans[slices.IndexFunc(j.plans, func(p plan) bool { return at < p.to })]
}

func (j *judge) removed(edge string, at time.Duration) bool {
	return len(j.plans) > 1 && edge != "" && j.planAt(at).Members(edge) == nil
}

// routes are all that an edge's path has had by then. How soon it leaves an old one is a matter of time.
func (j *judge) routes(edge, path string, by time.Duration) (routes [][]string) {
	for _, p := range j.plans {
		if route := p.Route(edge, path); route != nil && p.from <= by {
			routes = append(routes, route)
			if protect := p.Protect[path]; protect != nil {
				routes = append(routes, protect)
			}
		}
	}
	return routes
}

func sameAs(route []string) func([]string) bool {
	return func(other []string) bool { return slices.Equal(route, other) }
}

// linksOf gives the links that an answer shows, or else those that the call takes on any route of its path.
func (j *judge) linksOf(op *history.Op) []string {
	switch {
	case op.Outcome == history.Live && op.Got.Astray:
		return strings.Split(op.Got.Links, ",")
	case op.Outcome == history.Live:
		return j.Network.Route(op.Edge, op.Got.Path)
	}
	return slices.DeleteFunc(slices.Clone(j.Network.Route(op.Edge, op.Asked.Path)), func(link string) bool {
		return slices.ContainsFunc(j.routes(op.Edge, op.Asked.Path, history.Never), func(route []string) bool { return !slices.Contains(route, link) })
	})
}

// mayFollow reports whether an edge may follow, during a call, a plan that matches. It may keep an
// old one until any fault of that time is over. One that keeps it longer fails in settled time.
func (j *judge) mayFollow(op *history.Op, matches func(plan) bool) bool {
	return slices.ContainsFunc(j.plans, func(p plan) bool {
		return p.from <= op.Done && (op.Sent < p.to || !j.settled(op)) && matches(p)
	})
}

func (j *judge) mayLackPath(op *history.Op) bool {
	return op.Asked.Path != "" && j.mayFollow(op, func(p plan) bool { return p.Route(op.Edge, op.Asked.Path) == nil })
}

// mayHaveDeparted reports whether the reservation's path may have been removed, and one of its links with it.
// One whose path has only changed must be moved or rejected, and not told that it is over.
func (j *judge) mayHaveDeparted(s story, op *history.Op) bool {
	return j.mayFollow(op, func(p plan) bool {
		return slices.ContainsFunc(s, func(o *history.Op) bool {
			return o.Outcome == history.Live && p.Route(op.Edge, o.Got.Path) == nil && !p.allows(op.Edge, j.linksOf(o))
		})
	})
}

func (p plan) allows(edge string, links []string) bool {
	uses := p.Uses(edge)
	return !slices.ContainsFunc(links, func(link string) bool { return !slices.Contains(uses, link) })
}

// splitAtRetirement parts an id's story where its edge is added again after it was retired, and so is a new one.
func (j *judge) splitAtRetirement(s story) (parts []story) {
	for _, f := range j.Faults {
		added := slices.IndexFunc(j.plans, func(p plan) bool { return p.from > f.Ended && p.Members(s[0].Edge) != nil })
		if f.Kind != history.Replanned || !f.Hits(s[0].Edge) || added < 0 {
			continue
		}
		if i := slices.IndexFunc(s, func(op *history.Op) bool { return op.Done > j.plans[added].from }); i > 0 {
			parts, s = append(parts, s[:i]), s[i:]
		}
	}
	return append(parts, s)
}

// checkDepartures times the last admit or extension on a link that a change took off an edge's paths.
func (j *judge) checkDepartures(f history.Fault) {
	now, before := j.planAt(f.Start), j.planAt(f.Start-1)
	departed := slices.ContainsFunc(before.Edges, func(e history.Edge) bool { return !now.allows(e.ID, before.Uses(e.ID)) })
	if !departed || !j.alone(f) {
		return
	}
	last := f.Ended
	for i := range j.Ops {
		op := &j.Ops[i]
		extended := op.Call == history.Extend && op.Got.Expires <= op.Done+op.TTL+j.Skew
		if op.Outcome == history.Live && (op.First || extended) && last < op.Sent && op.Done < now.to && !now.allows(op.Edge, j.linksOf(op)) {
			last = op.Sent
		}
	}
	j.Evidence[Departures]++
	j.within(SlowPlan, last-f.Ended, recovery, fmt.Sprintf("%v: last grant on a link that left its edge's paths", f))
}
