package bench

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
)

// bugs are the ways in which a fake broker can be wrong, or merely awkward.
type bugs struct {
	overbook, forget, keepReleased, shortenTTL bool

	rejectFirst bool // every id's first Reserve is told that quota is on its way
	crashes     int  // so many streams break after applying their second batch, without answering it
}

// broker is one link's central broker, behind any number of fake edges.
type broker struct {
	bugs
	mu    sync.Mutex
	free  int
	live  map[string]*v1.Reservation
	ended map[string]*v1.Reservation
	seen  map[string]bool

	// What its edges say of their links.
	shares   []*v1.Share
	capacity float64
}

type fakeEdge struct {
	v1.UnimplementedAdmissionServiceServer
	v1.UnimplementedStatusServiceServer
	*broker
	name string
}

func (b *broker) serve(t *testing.T, name string) string {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s, e := grpc.NewServer(), &fakeEdge{broker: b, name: name}
	v1.RegisterAdmissionServiceServer(s, e)
	v1.RegisterStatusServiceServer(s, e)
	go func() { _ = s.Serve(l) }()
	t.Cleanup(s.Stop)
	return l.Addr().String()
}

func (e *fakeEdge) GetEdge(context.Context, *v1.GetEdgeRequest) (*v1.GetEdgeResponse, error) {
	return &v1.GetEdgeResponse{Id: e.name, Ready: true, Shares: e.shares}, nil
}

func (e *fakeEdge) GetLink(context.Context, *v1.GetLinkRequest) (*v1.GetLinkResponse, error) {
	return &v1.GetLinkResponse{Link: &v1.Link{CapacityKbps: e.capacity}}, nil
}

func (e *fakeEdge) BatchStream(stream v1.AdmissionService_BatchStreamServer) error {
	for n := 1; ; n++ {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		var response v1.BatchResponse
		for _, op := range batch.Operations {
			response.Results = append(response.Results, e.apply(op))
		}
		if n == 2 && e.crash() {
			return status.Error(codes.Unavailable, "crashed")
		}
		if err := stream.Send(&response); err != nil {
			return err
		}
	}
}

func (b *broker) crash() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.crashes--
	return b.crashes >= 0
}

func failure(code codes.Code) *v1.Result { return resultOf(nil, status.Error(code, "")) }

func (b *broker) apply(op *v1.Operation) *v1.Result {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case op.GetReserve() != nil:
		return b.reserve(op.GetReserve())
	case op.GetRelease() != nil:
		if r := b.live[op.GetRelease().Id]; r != nil {
			b.free, b.ended[r.Id] = b.free+int(r.Kbps), r
			delete(b.live, r.Id)
		}
		return resultOf(nil, nil)
	}
	r := b.live[op.GetGet().Id]
	if r == nil && b.keepReleased {
		r = b.ended[op.GetGet().Id]
	}
	if r == nil || b.forget {
		return failure(codes.NotFound)
	}
	return resultOf(&v1.GetResponse{Reservation: r}, nil)
}

func (b *broker) reserve(q *v1.ReserveRequest) *v1.Result {
	reject := func(reason v1.Reason) *v1.Result {
		return &v1.Result{Result: &v1.Result_Rejected{Rejected: &v1.Rejection{Reason: reason, Link: "core", RetryAfter: durationpb.New(time.Millisecond)}}}
	}
	first := !b.seen[q.Id]
	b.seen[q.Id] = true
	switch {
	case b.live[q.Id] != nil:
	case b.rejectFirst && first:
		return reject(v1.Reason_REASON_QUOTA_ON_ITS_WAY)
	case b.free < int(q.Kbps) && !b.overbook:
		return reject(v1.Reason_REASON_LINK_FULL)
	default:
		ttl := q.Ttl.AsDuration()
		if b.shortenTTL {
			ttl /= 2
		}
		b.free -= int(q.Kbps)
		b.live[q.Id] = &v1.Reservation{Id: q.Id, Kbps: q.Kbps, ExpiresAt: timestamppb.New(time.Now().Add(ttl))}
	}
	return &v1.Result{Result: &v1.Result_Admitted{Admitted: b.live[q.Id]}}
}
