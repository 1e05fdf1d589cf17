package verdict

import (
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// era is one state of the paths, as an edge may follow it: from the start of the command that made it,
// until the edge is due to have heard of the next. So eras overlap, and an edge passes through them in order.
type era struct {
	span
	plan history.Network
	down string // a link that is declared down
}

func (j *judge) findEras() {
	type change struct {
		span // of the command
		make func(*era)
	}
	var changes []change
	for _, f := range j.Faults {
		switch f.Kind {
		case history.Replanned:
			changes = append(changes, change{span{f.Start, f.Ended}, func(e *era) { e.plan = *f.Plan }})
		case history.LinkDown:
			changes = append(changes, change{span{f.Start, f.Began}, func(e *era) { e.down = f.Link }},
				change{span{f.Ending, f.Ended}, func(e *era) { e.down = "" }})
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return int(a.from - b.from) })
	j.eras = map[string][]era{}
	for _, edge := range j.Network.Edges {
		var eras []era
		now := era{span: span{0, 0}, plan: j.Network}
		for _, c := range changes {
			now.to = max(now.to, j.heardBy(c.to, edge.ID))
			eras = append(eras, now)
			now.from = c.from
			c.make(&now)
		}
		now.to = history.Never
		j.eras[edge.ID] = append(eras, now)
	}
}

// heardBy is when an edge is due to know of a command that returned at the time. A fault delays that
// if it hits the edge, or more nodes than one.
func (j *judge) heardBy(returned time.Duration, edge string) time.Duration {
	hinders := func(f history.Fault) bool { return f.Silences() || f.Label == history.Slow }
	by := returned + recovery
	for _, f := range j.Faults {
		several := len(f.Nodes()) > 1 || slices.ContainsFunc(j.Faults, func(o history.Fault) bool {
			return o.Start != f.Start && hinders(o) && o.Overlaps(f.Start, f.Ended)
		})
		if (hinders(f) && (f.Hits(edge) || several) || f.Kind == history.Refounded) && f.Start < by {
			by = max(by, f.Ended+recovery)
		}
	}
	return by
}

// route gives a path's current links, or nil if the path has been removed.
func (e era) route(edge, path string) []string {
	route := e.plan.Route(edge, path)
	if protect := e.plan.Protect[path]; protect != nil && slices.Contains(route, e.down) {
		return protect
	}
	return route
}

// adds reports whether a link has come onto one of an edge's paths since an earlier era.
func (e era) adds(was era, edge, link string) bool {
	for _, listed := range e.plan.Edges {
		for path := range listed.Paths {
			if listed.ID == edge && slices.Contains(e.route(edge, path), link) && !slices.Contains(was.route(edge, path), link) {
				return true
			}
		}
	}
	return false
}

// firstDue is the earliest era that a call's edge may still follow. One that has just lost its disk may have forgotten them all.
func (j *judge) firstDue(op *history.Op) int {
	if slices.ContainsFunc(j.losses, func(l *loss) bool {
		return l.edge == op.Edge && l.Start <= op.Done && op.Sent <= l.heard
	}) {
		return 0
	}
	return slices.IndexFunc(j.eras[op.Edge], func(e era) bool { return op.Sent <= e.to })
}

// sureEra gives the era of a call, if it can have had only one.
func (j *judge) sureEra(op *history.Op) (e era, sure bool) {
	eras, i := j.eras[op.Edge], j.firstDue(op)
	return eras[i], i+1 == len(eras) || op.Done < eras[i+1].from
}

// routeAt gives the links of the path that a call asked for, by the last command before it.
func (j *judge) routeAt(op *history.Op) (route []string) {
	for _, e := range j.eras[op.Edge] {
		if e.from <= op.Sent {
			route = e.route(op.Edge, op.Asked.Path)
		}
	}
	return route
}

// alwaysOn reports whether a path has the link for as long as it exists.
func (j *judge) alwaysOn(edge, path, link string) bool {
	return !slices.ContainsFunc(j.eras[edge], func(e era) bool {
		route := e.route(edge, path)
		return route != nil && !slices.Contains(route, link)
	})
}
