package rx

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
)

// behind puts one gateway behind a cut from the edges, which set makes and heals.
func (w *world) behind(cut *atomic.Bool) func(*Config) {
	return func(c *Config) { c.Fleet = cutFleet{w.fakeFleet, cut} }
}

func (w *world) set(cut *atomic.Bool, to bool) {
	w.pass(0)
	w.edge.do(func() { cut.Store(to) })
	w.pass(0)
}

type cutFleet struct {
	*fakeFleet
	cut *atomic.Bool
}

func (f cutFleet) Admission(id string) (v1.AdmissionServiceClient, error) {
	if f.cut.Load() {
		return &fakeEdge{fleet: f.fakeFleet, fault: dead}, nil
	}
	e, err := f.fakeFleet.Admission(id)
	return cutEdge{e, f.cut}, err
}

type cutEdge struct {
	v1.AdmissionServiceClient
	cut *atomic.Bool
}

func (e cutEdge) WatchEvents(ctx context.Context, request *v1.ListEventsRequest, _ ...grpc.CallOption) (grpc.ServerStreamingClient[v1.ListEventsResponse], error) {
	watch, err := e.AdmissionServiceClient.WatchEvents(ctx, request)
	watch.(*fakeWatch).cut = e.cut
	return watch, err
}

var errReset = status.Error(codes.Unavailable, "connection reset")
