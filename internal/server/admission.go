package server

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/metrics"
	"headroom/internal/server/rpc"
)

var errStopping = status.Error(codes.Unavailable, "the edge is stopping")

// admission is AdmissionService, behind both gRPC and JSON.
type admission struct {
	v1.UnimplementedAdmissionServiceServer
	backend  Backend
	calls    *metrics.Calls
	stopping <-chan struct{}
	load     atomic.Int64 // see maxLoad
	streams  atomic.Int32
}

// register serves the methods that take one operation without a goroutine for each call.
func (a *admission) register(s *rpc.Server) {
	v1.RegisterAdmissionServiceServer(s, a)
	s.RegisterQuick(v1.AdmissionService_Reserve_FullMethodName, quick(a, reserveRequest, reserveResponse))
	s.RegisterQuick(v1.AdmissionService_Release_FullMethodName, quick(a, releaseRequest, releaseResponse))
	s.RegisterQuick(v1.AdmissionService_Extend_FullMethodName, quick(a, extendRequest, extendResponse))
	s.RegisterQuick(v1.AdmissionService_Modify_FullMethodName, quick(a, modifyRequest, modifyResponse))
	s.RegisterQuick(v1.AdmissionService_Get_FullMethodName, quick(a, getRequest, getResponse))
}

// decodable is a pointer to a request message.
type decodable[Q any] interface {
	*Q
	UnmarshalVT([]byte) error
}

// quick carries out a single operation, and leaves the reply to whoever lands it.
func quick[Q any, M decodable[Q], A any](a *admission, convert func(M) (call.Request, flaw), respond func(*call.Answer) A) rpc.Quick {
	reply := func(f *flight) {
		if response, err := conclude(f, respond); err != nil {
			f.caller.Fail(err)
		} else {
			f.caller.Reply(response)
		}
		f.recycle()
	}
	return func(c *rpc.Call, request []byte) {
		m := M(new(Q))
		if err := m.UnmarshalVT(request); err != nil {
			c.Fail(rpc.Malformed(err))
			return
		}
		f := a.newFlight(singlesExcessive(c.Context()))
		f.caller, f.reply = c, reply
		f.add(convert(m))
		f.launch()
	}
}

// one carries out a single operation, and waits for it.
func one[M, A any](ctx context.Context, a *admission, m M, convert func(M) (call.Request, flaw), respond func(*call.Answer) *A) (*A, error) {
	f := a.newFlight(singlesExcessive(ctx))
	f.add(convert(m))
	f.launch()
	if err := f.wait(ctx); err != nil {
		return nil, err
	}
	defer f.recycle()
	return conclude(f, respond)
}

// conclude leaves respond only the outcomes OK and Rejected.
func conclude[A any](f *flight, respond func(*call.Answer) A) (response A, err error) {
	switch answer := &f.answers[0]; {
	case isShed(answer):
		return response, errOverloaded
	case failed(answer):
		return response, status.Error(errorCodes[answer.Outcome], cause(answer))
	default:
		return respond(answer), nil
	}
}

func (a *admission) Reserve(ctx context.Context, m *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	return one(ctx, a, m, reserveRequest, reserveResponse)
}

func (a *admission) Extend(ctx context.Context, m *v1.ExtendRequest) (*v1.ExtendResponse, error) {
	return one(ctx, a, m, extendRequest, extendResponse)
}

func (a *admission) Modify(ctx context.Context, m *v1.ModifyRequest) (*v1.ModifyResponse, error) {
	return one(ctx, a, m, modifyRequest, modifyResponse)
}

func (a *admission) Release(ctx context.Context, m *v1.ReleaseRequest) (*v1.ReleaseResponse, error) {
	return one(ctx, a, m, releaseRequest, releaseResponse)
}

func (a *admission) Get(ctx context.Context, m *v1.GetRequest) (*v1.GetResponse, error) {
	return one(ctx, a, m, getRequest, getResponse)
}

func (a *admission) List(ctx context.Context, m *v1.ListRequest) (*v1.ListResponse, error) {
	return one(ctx, a, m, listRequest, listResponse)
}
