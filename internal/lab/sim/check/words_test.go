package check_test

import (
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// otherSteward is a node that hosts a second steward, which has no links.
type otherSteward struct {
	*history
	generation unit.Generation
}

func (o otherSteward) Plan() *plan.Plan {
	p := *o.plan
	p.Version, p.Stewards = p.Version+1, make([]plan.Steward, 2)
	return &p
}

func (otherSteward) Edge() view.Edge                                    { return view.Edge{} }
func (otherSteward) Hosted() []unit.StewardID                           { return []unit.StewardID{1} }
func (o otherSteward) Applied(unit.StewardID) (unit.Generation, uint64) { return o.generation, 1 }
func (otherSteward) Steward(unit.StewardID, bool) (view.Steward, bool) {
	return view.Steward{Steward: 1, Applied: 1, Plan: 1}, true
}

func TestAnOrderThatOutlastsABreakLeavesAReservationCountedOnce(t *testing.T) {
	confirm := func(h *history) {
		a := shown(50, h.expires)
		a.Reservation.Revision = call.FirstRevision(world.Origin)
		h.get(a)
	}
	refound := func(h *history) {
		confirm(h)
		h.generation++
		h.commit(60, 40)
	}
	order := func(h *history) {
		h.checker.Attested(h.Machines[0], []unit.IncarnationID{wire.BeforeRefounding})
	}
	goOn := func(h *history, quota unit.Kbps) {
		h.breakAt(h.edge.Saved)
		h.commit(quota, 40)
		h.hold(quota)
		confirm(h)
	}
	judge(t, []story{
		{"the next incarnation confirms it", "", func(h *history) { refound(h); order(h); goOn(h, 60) }},
		{"with too little quota", check.EarlyReclaim, func(h *history) { refound(h); order(h); goOn(h, 49) }},
		{"with no order", check.UnbackedQuota, func(h *history) { refound(h); goOn(h, 60) }},
		{"it was confirmed after the refounding, whose fence then no longer covers it", check.UnbackedQuota, func(h *history) {
			refound(h)
			confirm(h)
			order(h)
			goOn(h, 60)
		}},
		{"the refounded steward has none of its links", check.UnbackedQuota, func(h *history) {
			confirm(h)
			h.checker.Stepped(h.Machines[1], otherSteward{h, 0})
			h.checker.Stepped(h.Machines[1], otherSteward{h, 1})
			order(h)
			goOn(h, 60)
		}},
		{"the order names another fence", check.UnbackedQuota, func(h *history) {
			refound(h)
			h.checker.Attested(h.Machines[0], []unit.IncarnationID{h.edge.Written.Incarnation})
			goOn(h, 60)
		}},
		{"it was confirmed after the order, so the break's own fence must cover it", check.UnbackedQuota, func(h *history) {
			refound(h)
			order(h)
			confirm(h)
			goOn(h, 60)
		}},
	})
}
