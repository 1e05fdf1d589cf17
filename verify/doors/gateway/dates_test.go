package gateway

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

func TestNewCallsPassAGatewayWhileItsEdgeRejectsLateOnes(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	g := c.StartGateway()
	caller := func() *client.Client { return rig.Connect(t, g.URL, client.Options{Subscriber: homeAt(1)}) }
	operation := func(id string) *v1.Operation {
		r := reserveOf(id)
		r.Wait = durationpb.New(10 * time.Second)
		return &v1.Operation{Call: &v1.Operation_Reserve{Reserve: r}}
	}
	plain := caller()
	lateIsRejected := func() error {
		answer, err := plain.Admission.Reserve(t.Context(), reserveOf("late"))
		return errors.Join(err, rig.Unless(answer.GetRejected().GetEdgeTime() != nil, "a Reserve with no date gets %v", answer))
	}
	for _, action := range []workload.Action{workload.Kill, workload.Wipe, workload.Restart} {
		c.Do(action, "e1")
	}
	rig.Eventually(t, lateIsRejected)

	rig.Eventually(t, func() error { _, err := caller().Reserve(t.Context(), reserveOf("alone")); return err })
	rig.Eventually(t, func() error { _, err := caller().StartSession(t.Context(), reserveOf("session")); return err })
	rig.Eventually(t, func() error { _, err := caller().Atomic(t.Context(), operation("up"), operation("down")); return err })
	rig.Eventually(t, func() error { return has(knock(g, "id=viewer&path=p&kbps=1"), "204") })
	stream, err := caller().Stream(t.Context())
	rig.Check(t, err)
	rig.Eventually(t, func() error {
		result := make(chan error, 1)
		rig.Check(t, stream.Submit(operation("streamed"), func(r *v1.Result, err error) {
			result <- errors.Join(err, rig.Unless(r.GetAdmitted() != nil, "a stream gets %v", r))
		}))
		return <-result
	})
	rig.Check(t, lateIsRejected())
}
