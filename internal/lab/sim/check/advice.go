package check

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
)

// WrongAdvice is an answer that is advisory where the plan enforces, or a rejection that is not where it says enforce: false.
const WrongAdvice Name = "wrong-advice"

// checkAdvice reads the plan's lists by itself, and takes a request's class from the Reserves that it has seen.
func (c *Checker) checkAdvice(o *op, a *call.Answer) {
	r := &a.Reservation
	for _, v := range [...]uint64{uint64(o.ticket), uint64(c.world.Now()), uint64(a.Outcome), uint64(a.Reason), uint64(a.RetryAfter), uint64(r.Rate), uint64(r.Expires)} {
		c.Answers = (c.Answers ^ v) * 0x100000001b3
	}
	if a.Outcome != call.Rejected {
		if a.Advisory {
			c.Fail(WrongAdvice, "n%d calls an answer about %s advisory that is no rejection", o.edge.id, o.ID)
		}
		return
	}
	classes := []string{o.Class}
	if !o.Op.Creates() {
		classes = o.edge.classes[o.ID]
	}
	explains := func(p *plan.Plan) bool {
		whole := p.Trial.Everywhere || slices.Contains(p.Trial.Edges, p.Nodes[o.edge.id].Name)
		return slices.ContainsFunc(classes, func(class string) bool {
			return a.Advisory == (whole || slices.Contains(p.Trial.Classes, p.CountsAs(class)))
		})
	}
	if len(classes) > 0 && !slices.ContainsFunc(o.decidedUnder(), explains) {
		c.Fail(WrongAdvice, "n%d rejects %s of class %q with advisory %t, under %+v", o.edge.id, o.ID, classes, a.Advisory, o.plan.Trial)
	}
	if a.Advisory {
		c.Counts.Advice++
	}
}

// noteClass takes every request, since one that is never answered may be admitted too.
func (e *edge) noteClass(o *op) {
	if e.classes == nil {
		e.classes = map[string][]string{}
	}
	if known := e.classes[o.ID]; o.Op.Creates() && !slices.Contains(known, o.Class) {
		e.classes[o.ID] = append(known, o.Class)
	}
}
