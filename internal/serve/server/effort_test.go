package server

import (
	"slices"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

func TestATenantsCostlyOperationsGoToTheNodeInSmallerPieces(t *testing.T) {
	f := start(t, Config{}).withTenants()
	f.node.answerWith(func(call.Request) call.Answer {
		return call.Answer{Outcome: call.OK, Reservation: call.Reservation{Links: make([]string, call.MaxLinks)}}
	})
	edge := f.as("a-0")
	must(edge.Reserve(t.Context(), reserveOf("x")))
	change := &v1.ModifyRequest{Id: "x", Options: slices.Repeat([]*v1.Option{{Kbps: 1}}, call.MaxOptions)}
	must(edge.Batch(t.Context(), &v1.BatchRequest{Operations: slices.Repeat([]*v1.Operation{{Call: &v1.Operation_Modify{Modify: change}}}, 64)}))
	f.node.locked(func() {
		if f.node.mostAtOnce > 2 {
			t.Errorf("the node was given %d at once", f.node.mostAtOnce)
		}
	})
}
