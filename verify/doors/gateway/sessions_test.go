package gateway

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

func TestSessionsBehindAGatewayRegainWhatTheirEdgeLostWithItsDisk(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	caller := rig.Connect(t, c.StartGateway().URL, client.Options{Subscriber: homeAt(1), Patience: rig.Hung})
	start := func(id string, kbps uint32) *client.Session {
		request := reserveOf(id)
		request.Kbps, request.Ttl, request.Wait = kbps, durationpb.New(45*time.Second), durationpb.New(10*time.Second)
		s, err := caller.StartSession(t.Context(), request)
		rig.Check(t, err)
		return s
	}
	kept, lowered := start("kept", 64), start("lowered", 640)

	c.Do(workload.Cut, "e1") // Its backups hear nothing of what follows.
	_, err := lowered.Modify(t.Context(), &v1.ModifyRequest{Kbps: new(uint32(64))})
	rig.Check(t, err)
	lost := start("lost", 64)
	for _, action := range []workload.Action{workload.Kill, workload.Wipe, workload.Heal, workload.Restart} {
		c.Do(action, "e1")
	}

	edge := c.Client("e1")
	for _, s := range []*client.Session{lost, lowered, kept} {
		id := s.Reservation().Id
		rig.Eventually(t, func() error {
			rig.Check(t, s.Err())
			r, err := edge.Get(t.Context(), id)
			return errors.Join(err, rig.Unless(r.GetKbps() == 64 && !r.Unconfirmed, "the edge has %s as %v", id, r))
		})
		rig.Check(t, s.Release(t.Context()))
	}
	if _, err := caller.Get(t.Context(), "unheard-of"); status.Code(err) != codes.DataLoss {
		t.Errorf("an id that the edge may have lost gives %v", err)
	}
}
