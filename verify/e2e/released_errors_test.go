package e2e

import (
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/client"
	"headroom/verify/doors/rig"
)

// The commands of 0.8.0 know some errors by comparing the whole status, which a detail would spoil.
func TestTheReleasedCommandsKnowTheirErrorsUntilTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	old := buildRelease(t, "6ead4b46")
	f := startFleetOn(t, old, 0)
	edge := f.edges[0]
	f.stop(f.edges...)
	f.start(binary, f.edges...)
	f.awaitServing(f.edges...)

	eventually(t, func() error {
		_, err := edge.client.Reserve(t.Context(), &v1.ReserveRequest{Id: "film", Path: "wide", Kbps: 1, Owner: "ann", Ttl: durationpb.New(time.Hour)})
		return err
	})
	address := rig.FreeAddress(t)
	rig.Start(t, binary, "gateway", "--dir", f.dir, "--listen", address).AwaitListening(address)
	for _, program := range []string{old, binary} {
		if out := f.command(program, "list", "--owner", "ann", "--api", "http://"+address); !strings.Contains(out, "film") {
			t.Errorf("%s listed %s", program, out)
		}
	}

	conn, err := grpc.NewClient(strings.TrimPrefix(edge.api, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(t, err)
	defer conn.Close()
	gateway := connect(t, "http://"+address, client.Options{})
	haveDetails := func(count int) error {
		_, unrouted := gateway.Admission.Get(t.Context(), &v1.GetRequest{Id: "film"})
		_, refused := v1.NewAdminServiceClient(conn).GetPlan(t.Context(), &v1.GetPlanRequest{})
		has := func(err error, why reason.Reason) error {
			details := status.Convert(err).Details()
			return unless(reason.Of(err) == why && len(details) == count, "%v has the details %v", err, details)
		}
		return errors.Join(has(unrouted, reason.NoEdgeNamed), has(refused, reason.NeedsAdminToken))
	}
	check(t, haveDetails(0))
	eventually(t, func() error { return errorOf(f.try(binary, "finish-upgrade")) })
	eventually(t, func() error { return haveDetails(1) })
}
