package check_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/lab/sim/check"
)

// leaveOut has edge 0 list nothing when the reservation has this long to run, by the true time and by the edge's clock.
func (h *history) leaveOut(truly, byEdge time.Duration, incomplete bool) {
	h.Run(h.expires.Sub(h.Time()) - truly)
	h.edge.Clock.Now, h.edge.Clock.Trusted = h.expires.Add(-byEdge), true
	h.call(0, call.Request{Op: call.List}, call.Answer{Outcome: call.OK, Page: &call.Page{Incomplete: incomplete}})
}

func TestAnIncompleteListingDoesNotEndWhatMayBeOverdue(t *testing.T) {
	const soon = 100 * time.Millisecond
	thenLive := func(truly, byEdge time.Duration, incomplete bool) func(*history) {
		return func(h *history) {
			h.leaveOut(truly, byEdge, incomplete)
			h.get(shown(50, h.expires))
		}
	}
	judge(t, []story{
		{name: "the edge's clock had reached the expiry", rest: thenLive(soon, 0, true)},
		{name: "its clock had not", rest: thenLive(soon, 1, true), want: check.Revived},
		{name: "the listing was complete", rest: thenLive(soon, 0, false), want: check.Revived},
		{name: "its clock was too far ahead", rest: thenLive(time.Second, 0, true), want: check.EndedEarly},
	})
}
