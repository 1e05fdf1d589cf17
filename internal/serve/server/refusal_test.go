package server

import (
	"testing"
	"testing/synctest"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/metrics"
	"headroom/internal/serve/refused"
)

// A call that waited for room would keep its decoded message, and leave its connection's later calls unread for any length of time.
func TestACallAtTheLimitHoldsUpNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &stub{stalled: true}
		node.arrived.L = &node.mu
		node.plan.Store(new(plan.Plan))
		service := &admission{backend: node, background: new(background), calls: metrics.New(node, node.Traffic, time.Now, func() {}).Calls, rejections: newRejections(1)}
		service.feed.Store(refused.NewFeed(8, time.Now()))
		who := &caller{party: newParties(&Config{Backend: node}, limits{}, service.background).operators}
		ctx, began, refused := intake.NewContext(who.calls(t.Context()), new(intake.Conn)), time.Now(), 0
		for range maxLoad/(1+callLoad) + 10 {
			service.submit(ctx, singleOf(&call.Request{Op: call.Get}), func(a *call.Answer) {
				if a.Outcome == call.Overloaded {
					refused++
				}
			})
		}
		answer := &must(service.blockingBatch(ctx, &v1.BatchRequest{Operations: []*v1.Operation{waitingOp("r1")}}, nil)).response
		if refused != 10 || answer.Results[0].GetError() == nil || time.Since(began) > 0 {
			t.Errorf("%d of 10 calls are refused and a batch gets %v, after %v", refused, answer, time.Since(began))
		}
	})
}
