package server

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
)

func TestEachRefusalOfARenewalIsListedWithItsOwnCause(t *testing.T) {
	f := start(t, Config{})
	outcomes := map[string]call.Outcome{"removed link": call.Frozen, "long ttl": call.Invalid, "late end": call.Invalid}
	f.node.answerWith(func(r call.Request) call.Answer {
		return call.Answer{Outcome: outcomes[r.ID], Cause: r.ID, Reservation: call.Reservation{ID: "tv", Owner: "home"}}
	})
	edge := f.client(client.Options{}).Admission
	for id := range outcomes {
		if _, err := edge.Extend(t.Context(), &v1.ExtendRequest{Id: id, Until: &v1.ExtendRequest_Ttl{Ttl: &durationpb.Duration{Seconds: 1}}}); err == nil {
			t.Fatal("it was not refused")
		}
	}
	if listed := must(edge.ListRejections(t.Context(), &v1.ListRejectionsRequest{Owner: "home"})); len(listed.Rejections) != len(outcomes) {
		t.Errorf("it lists %v", listed)
	}
}

func TestAStewardMachineDoesNotSayThatThereAreNoRejections(t *testing.T) {
	f := start(t, Config{})
	f.node.changePlan(func(p *plan.Plan) { p.Nodes[f.node.Self()].StewardMachine = true })
	if listed, err := f.client(client.Options{}).Admission.ListRejections(t.Context(), &v1.ListRejectionsRequest{}); status.Code(err) != codes.InvalidArgument {
		t.Errorf("it answers %v, %v", listed, err)
	}
}
