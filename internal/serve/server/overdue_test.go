package server

import (
	"strings"
	"testing"

	"headroom/internal/core/call"
)

// A box releases its old reservation on this reason, and on no other with that code.
func TestAnOverdueReservationHasItsOwnReason(t *testing.T) {
	f := start(t, Config{})
	f.node.answerWith(func(call.Request) call.Answer { return call.Answer{Outcome: call.Unavailable, Overdue: true} })
	for method, request := range map[string]string{"Get": `{"id":"r1"}`, "Batch": `{"operations":[{"get":{"id":"r1"}}]}`} {
		if _, body := f.post(method, request); !strings.Contains(body, `"OVERDUE"`) {
			t.Errorf("%s gave %s", method, body)
		}
	}
}
