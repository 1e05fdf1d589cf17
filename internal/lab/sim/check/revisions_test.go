package check_test

import (
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

func TestARequestTouchesOnlyTheReservationThatItNames(t *testing.T) {
	own, other := call.FirstRevision(world.Origin), call.FirstRevision(world.Origin.Add(-call.DeadTime))
	notFound := call.Answer{Outcome: call.NotFound}
	live := func(h *history) call.Answer {
		a := shown(50, h.expires)
		a.Reservation.Revision = own
		return a
	}
	ask := func(h *history, op call.Op, named call.Revision, a call.Answer) {
		h.get(live(h))
		h.call(0, call.Request{Op: op, ID: "r", Revision: named, Until: h.expires}, a)
	}
	releaseRestored := func(h *history, named call.Revision) {
		h.get(live(h))
		h.breakAt(h.edge.Saved)
		h.call(0, call.Request{Op: call.Release, ID: "r", Revision: named}, ok)
		a := live(h)
		a.Reservation.Unconfirmed = true
		h.get(a)
	}
	judge(t, []story{
		{"a Release of another", "", func(h *history) { ask(h, call.Release, other, ok); h.get(live(h)) }},
		{"one that ends it", check.EndedEarly, func(h *history) { ask(h, call.Release, other, ok); h.get(notFound) }},
		{"its own Release that does not", check.Revived, func(h *history) { ask(h, call.Release, own, ok); h.get(live(h)) }},
		{"a Release of another in a doubt", "", func(h *history) { releaseRestored(h, other) }},
		{"its own in a doubt", check.Revived, func(h *history) { releaseRestored(h, own) }},
		{"an Extend of another", "", func(h *history) { ask(h, call.Extend, other, notFound) }},
		{"one that renews it", check.Undone, func(h *history) { ask(h, call.Extend, other, live(h)) }},
		{"its own Extend that finds nothing", check.EndedEarly, func(h *history) { ask(h, call.Extend, own, notFound) }},
	})
}
