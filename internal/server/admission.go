package server

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/metrics"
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

// one carries out a single operation. An error leaves only OK and Rejected for the caller.
func one[M any](ctx context.Context, a *admission, convert func(M) (call.Request, flaw), m M) (call.Answer, error) {
	f := a.newFlight()
	f.add(convert(m))
	f.launch()
	if err := f.wait(ctx); err != nil {
		return call.Answer{}, err
	}
	answer := f.answers[0]
	f.recycle()
	if failed(&answer) {
		return answer, status.Error(errorCodes[answer.Outcome], cause(&answer))
	}
	return answer, nil
}

func (a *admission) Reserve(ctx context.Context, m *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	answer, err := one(ctx, a, reserveRequest, m)
	if err != nil {
		return nil, err
	}
	if answer.Outcome == call.Rejected {
		return &v1.ReserveResponse{Result: &v1.ReserveResponse_Rejected{Rejected: rejection(&answer)}}, nil
	}
	return &v1.ReserveResponse{Result: &v1.ReserveResponse_Admitted{Admitted: reservation(&answer.Reservation)}}, nil
}

func (a *admission) Extend(ctx context.Context, m *v1.ExtendRequest) (*v1.ExtendResponse, error) {
	answer, err := one(ctx, a, extendRequest, m)
	if err != nil {
		return nil, err
	}
	if answer.Outcome == call.Rejected {
		return &v1.ExtendResponse{Result: &v1.ExtendResponse_Rejected{Rejected: rejection(&answer)}}, nil
	}
	return &v1.ExtendResponse{Result: &v1.ExtendResponse_Admitted{Admitted: reservation(&answer.Reservation)}}, nil
}

func (a *admission) Modify(ctx context.Context, m *v1.ModifyRequest) (*v1.ModifyResponse, error) {
	answer, err := one(ctx, a, modifyRequest, m)
	if err != nil {
		return nil, err
	}
	if answer.Outcome == call.Rejected {
		return &v1.ModifyResponse{Result: &v1.ModifyResponse_Rejected{Rejected: rejection(&answer)}}, nil
	}
	return &v1.ModifyResponse{Result: &v1.ModifyResponse_Admitted{Admitted: reservation(&answer.Reservation)}}, nil
}

func (a *admission) Release(ctx context.Context, m *v1.ReleaseRequest) (*v1.ReleaseResponse, error) {
	if _, err := one(ctx, a, releaseRequest, m); err != nil {
		return nil, err
	}
	return &v1.ReleaseResponse{}, nil
}

func (a *admission) Get(ctx context.Context, m *v1.GetRequest) (*v1.GetResponse, error) {
	answer, err := one(ctx, a, getRequest, m)
	if err != nil {
		return nil, err
	}
	return &v1.GetResponse{Reservation: reservation(&answer.Reservation)}, nil
}

func (a *admission) List(ctx context.Context, m *v1.ListRequest) (*v1.ListResponse, error) {
	answer, err := one(ctx, a, listRequest, m)
	if err != nil {
		return nil, err
	}
	page := answer.Page
	found := make([]*v1.Reservation, len(page.Reservations))
	for i := range found {
		found[i] = reservation(&page.Reservations[i])
	}
	response := &v1.ListResponse{Reservations: found, NextPageToken: pageToken(page.Next), Incomplete: page.Incomplete}
	return response, nil
}
