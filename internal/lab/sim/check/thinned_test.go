package check_test

import (
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/lab/sim/check"
)

func TestAPageOfOlderEventsIsJudgedFromCursorToCursor(t *testing.T) {
	only := func(kept int, gaps ...call.Gap) func(*history) {
		return func(h *history) {
			h.checker.FewEvents = true
			events := []call.Event{h.event(call.Admitted, 50), h.event(call.Released, 50)}
			h.events(1, events...)
			h.call(0, call.Request{Op: call.ListEvents, After: call.EventCursor{Stream: 1, Next: 1}},
				call.Answer{Outcome: call.OK, Page: &call.Page{Events: events[kept:][:1], Gaps: gaps, After: call.EventCursor{Stream: 1, Next: 3}}})
		}
	}
	judge(t, []story{
		{"an admit before its first event", check.BadEvents, only(1)},
		{"an end after its last", check.BadEvents, only(0)},
		{"an admit in a gap", "", only(1, call.Gap{Kind: call.NotKept, First: 1, Last: 1})},
		{"a gap that is too wide", check.BadEvents, only(1, call.Gap{Kind: call.NotKept, First: 1, Last: 2})},
	})
}
