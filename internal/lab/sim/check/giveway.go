package check

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// checkGaveWay fails if the first of several classes is told that room is kept for another, or is refused a renewal for want of
// room on a link that it lies on. Without several classes, room is kept for nobody.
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
	switch {
	case a.Reason == call.Kept && (first || single):
		c.Fail(WrongWay, "n%d keeps %s from %s, though no class is more important", o.edge.id, a.Link, o.about.id)
	case o.Op != call.Extend || a.Reason != call.LinkFull || !first:
	case !avoids(k.route) && !slices.ContainsFunc(o.edge.everyRoute(k.path), avoids):
		c.Fail(WrongWay, "%s on n%d is of the first class, and gives way on %s", o.about.id, o.edge.id, a.Link)
	}
}
