package check

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// checkGaveWay fails if the first of several classes is told that room is kept for another, or is refused a renewal for want of
// room on a link that it lies on. Without several classes, room is kept for nobody. Only a planned outage
// that the link will lack room for is an exception, and not for a renewal of that class. It is also the only reason to keep a link that a request would not take now.
func (c *Checker) checkGaveWay(o *op, a *call.Answer) {
	k, class := o.about.claim, o.Class
	switch {
	case o.Op == call.Reserve:
	case k == nil || len(o.about.open) != 1: // Its id may have another holder by now.
		return
	default:
		class = k.class
	}
	always := func(is func(*plan.Plan) bool) bool {
		return !slices.ContainsFunc(o.decidedUnder(), func(p *plan.Plan) bool { return !is(p) })
	}
	first := always(func(p *plan.Plan) bool { return len(p.Classes) > 1 && p.Classes[0].Name == class })
	single := always(func(p *plan.Plan) bool { return len(p.Classes) <= 1 })
	avoids := func(route []unit.LinkID) bool { return !slices.Contains(route, c.linkIDs[a.Link]) }
	elsewhere := !slices.ContainsFunc(o.choices, func(ch choice) bool { return ch.mayLieOn(c.linkIDs[a.Link]) })
	switch {
	case a.Reason == call.Kept && (first && o.Op == call.Extend || (first || single) && !c.owedAhead(o, class, a.Link)):
		c.Fail(WrongWay, "n%d keeps %s from %s, though no class is more important", o.edge.id, a.Link, o.about.id)
	case a.Reason == call.Kept && o.Op == call.Reserve && elsewhere && !c.owedAhead(o, class, a.Link):
		c.Fail(WrongWay, "n%d keeps %s from %s, though it is not on its path now, and has room later", o.edge.id, a.Link, o.about.id)
	case o.Op != call.Extend || a.Reason != call.LinkFull || !first:
	case !avoids(k.route) && !slices.ContainsFunc(o.edge.everyRoute(k.path), avoids):
		c.Fail(WrongWay, "%s on n%d is of the first class, and gives way on %s", o.about.id, o.edge.id, a.Link)
	}
}

// newsLag is how long an edge may take to hear that the room which it waits for is gone, or to find its steward silent.
const newsLag = 5 * time.Second

// wait is the record of a reservation that has been extended on a link that is down.
type wait struct {
	last        unit.Time
	inVainSince unit.Time // No room could be made for it at any extension since then. It is zero if some could at the last.
}

// mayWait reports whether a reservation may be extended on a link that is down, and notes that it was. It may only
// while lesser classes can give it room on the links that its path has now, beside the others of its edge that wait for those.
func (c *Checker) mayWait(o *op, r *reservation, got *call.Reservation) bool {
	isDown := func(l unit.LinkID) bool { return slices.Contains(o.down, l) }
	place, _ := o.plan.ClassNamed(got.Class)
	paths := o.plan.Nodes[o.edge.id].Paths
	i := slices.IndexFunc(paths, func(p plan.Path) bool { return p.Name == got.Path })
	if i < 0 || !got.Stranded || place >= len(o.plan.Classes)-1 || slices.ContainsFunc(paths[i].Current(isDown), isDown) {
		return false
	}
	k := r.claim
	needs := r.waitingWith(o.at)
	lacksRoom := func(id unit.LinkID) bool {
		return !slices.Contains(k.route, id) && c.links[id].heldUpTo(place)+needs > c.links[id].ceiling[0]
	}
	if !slices.ContainsFunc(paths[i].Current(isDown), lacksRoom) {
		k.wait = wait{last: o.at}
		return true
	}
	k.wait = wait{last: o.at, inVainSince: cmp.Or(k.wait.inVainSince, o.at)}
	return o.at.Sub(k.wait.inVainSince) <= newsLag
}

// waitingWith is what a reservation needs, with the others of its path and class that have been extended in place since it last was.
// It leaves out groups, whose streams may flow on the new links already.
func (r *reservation) waitingWith(now unit.Time) (sum unit.Kbps) {
	for _, other := range r.in.order {
		k := other.claim
		if k == nil || other.released || k.expires <= now || k.group != "" || k.path != r.claim.path || k.class != r.claim.class {
			continue
		}
		if other == r || r.claim.wait.last != 0 && k.wait.last >= r.claim.wait.last {
			sum += k.rate
		}
	}
	return sum
}

// heldUpTo is what would surely be left on a link if all classes after one gave way.
func (l *link) heldUpTo(place int) (sum unit.Kbps) {
	for _, s := range l.stakes {
		sum += s.live[0] - s.live[place+1]
	}
	return sum
}
