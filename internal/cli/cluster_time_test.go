package cli

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// fixedView answers with whatever a function makes.
type fixedView struct {
	v1.UnimplementedStatusServiceServer
	view func() *v1.GetClusterResponse
}

func (s fixedView) GetCluster(context.Context, *v1.GetClusterRequest) (*v1.GetClusterResponse, error) {
	return s.view(), nil
}

func serveView(t *testing.T, a *admin, view func() *v1.GetClusterResponse) {
	listener, server := sure(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")), grpc.NewServer()
	v1.RegisterStatusServiceServer(server, fixedView{view: view})
	go func() { _ = server.Serve(listener) }() // It ends with the test.
	t.Cleanup(server.Stop)
	a.Client = sure(client.New(listener.Addr().String(), client.Options{}))
	t.Cleanup(a.close)
}

func TestARefoundingIsDatedByTheClustersClock(t *testing.T) {
	const day = 24 * time.Hour
	for _, c := range []struct {
		ahead, want time.Duration
		confirmed   bool
	}{{day, day, true}, {-day, -day, true}, {day, 0, false}, {-day, 0, false}} {
		e, a := newScriptedEdge(t)
		a.patience = 0
		serveView(t, a, func() *v1.GetClusterResponse {
			s := &v1.Steward{Id: e.plan.Stewards[0].Name, Voters: []string{"e0"}}
			if e.plan.Version > 1 {
				s.Leader = "e0"
			}
			return &v1.GetClusterResponse{Stewards: []*v1.Steward{s}, GatheredAt: timestamppb.New(time.Now().Add(c.ahead)), TimeConfirmed: c.confirmed}
		})
		err := a.refound(e.plan.Stewards[0].Name, true)
		if got := time.Until(e.plan.Stewards[0].FoundedAt.Std()).Round(day); err != nil || got != c.want {
			t.Errorf("%+v: it is dated %v from now, with %v", c, got, err)
		}
	}
}
