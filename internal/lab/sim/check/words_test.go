package check_test

import (
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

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
		{"it was confirmed after the order, so the break's own fence must cover it", check.UnbackedQuota, func(h *history) {
			refound(h)
			order(h)
			confirm(h)
			goOn(h, 60)
		}},
	})
}
