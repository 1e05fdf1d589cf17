package server

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/plan"
)

func TestTheTopologysWaitIsForRequestsThatGiveNone(t *testing.T) {
	const usual = 200 * time.Millisecond
	f := start(t, Config{})
	c := f.client(client.Options{}).Admission
	giving := func(wait time.Duration) *v1.Operation {
		op := reserveOp("own")
		op.GetReserve().Wait = durationpb.New(wait)
		return op
	}
	must(c.Reserve(t.Context(), reserveOp("before").GetReserve()))
	f.node.changePlan(func(p *plan.Plan) { p.Wait = usual })
	must(c.Reserve(t.Context(), reserveOp("after").GetReserve()))
	must(c.Modify(t.Context(), &v1.ModifyRequest{Id: "after", Kbps: new(uint32(1))}))
	must(c.Reserve(t.Context(), giving(0).GetReserve()))
	release := &v1.Operation{Call: &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: "batched"}}}
	must(c.Batch(t.Context(), &v1.BatchRequest{Operations: []*v1.Operation{giving(0), giving(time.Second), reserveOp("batched"), release}}))

	want := []time.Duration{0, usual, usual, 0, 0, time.Second, usual, 0}
	seen := f.node.await(len(want))
	for i, r := range seen {
		if r.Wait != want[i] || r.Selective != (want[i] == usual) || r.Follows != (i == len(want)-1) {
			t.Errorf("request %d reached the edge as %+v; want a wait of %v", i, r, want[i])
		}
	}
}
