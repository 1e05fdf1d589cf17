package client

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
)

// These methods mean what the stubs' do, whether or not the call shares a batch. Get is not among them, since a read token may make no Batch.

var noWait = durationpb.New(0)

// reserve lets nothing wait for quota in a batch, whose other results would wait with it. A request that leaves its wait to
// the topology is tried there without one. If a wait could have changed the answer, it goes again by itself.
func (s *sharer) reserve(ctx context.Context, r *v1.ReserveRequest, options ...grpc.CallOption) (*v1.ReserveResponse, error) {
	// Without the topology's wait, a lesser option might be admitted while the best one's quota is on its way.
	if r.GetWait().AsDuration() != 0 || r.GetWait() == nil && len(r.GetOptions()) > 1 {
		return s.edge.Reserve(ctx, r, options...)
	}
	return share(ctx, s, s.edge.Reserve, r, options, func(own *v1.ReserveRequest) *v1.Operation {
		if own.Wait == nil {
			own.Wait = noWait
		}
		return &v1.Operation{Call: &v1.Operation_Reserve{Reserve: own}}
	}, func(result *v1.Result) *v1.ReserveResponse {
		switch rejection := result.GetRejected(); {
		case rejection == nil:
			return &v1.ReserveResponse{Result: &v1.ReserveResponse_Admitted{Admitted: result.GetAdmitted()}} // A batch tells no ExpiresIn.
		case rejection.Reason == v1.Reason_REASON_QUOTA_ON_ITS_WAY && r.Wait == nil:
			return nil
		default:
			return &v1.ReserveResponse{Result: &v1.ReserveResponse_Rejected{Rejected: rejection}}
		}
	})
}

func (s *sharer) extend(ctx context.Context, r *v1.ExtendRequest, options ...grpc.CallOption) (*v1.ExtendResponse, error) {
	return share(ctx, s, s.edge.Extend, r, options, func(own *v1.ExtendRequest) *v1.Operation {
		return &v1.Operation{Call: &v1.Operation_Extend{Extend: own}}
	}, func(result *v1.Result) *v1.ExtendResponse {
		if rejection := result.GetRejected(); rejection != nil {
			return &v1.ExtendResponse{Result: &v1.ExtendResponse_Rejected{Rejected: rejection}}
		}
		return &v1.ExtendResponse{Result: &v1.ExtendResponse_Admitted{Admitted: result.GetAdmitted()}}
	})
}

func (s *sharer) release(ctx context.Context, r *v1.ReleaseRequest, options ...grpc.CallOption) (*v1.ReleaseResponse, error) {
	return share(ctx, s, s.edge.Release, r, options, func(own *v1.ReleaseRequest) *v1.Operation {
		return &v1.Operation{Call: &v1.Operation_Release{Release: own}}
	}, (*v1.Result).GetReleased)
}

type request interface {
	proto.Message
	SizeVT() int
}

// share makes a call by itself, or in a batch. The operation is made of a copy, since the batch may outlast the call.
// If response makes nothing of the result, the call is made again by itself.
func share[Q request, A any](ctx context.Context, s *sharer, alone method[Q, *A], r Q, options []grpc.CallOption,
	operation func(own Q) *v1.Operation, response func(*v1.Result) *A,
) (*A, error) {
	if !mayShare(ctx, r.SizeVT()) {
		return alone(ctx, r, options...)
	}
	underWay := s.underWay.Add(1)
	defer s.underWay.Add(-1)
	if underWay <= fewCalls {
		return alone(ctx, r, options...)
	}
	own, at := s.enter(func() *v1.Operation { return operation(proto.CloneOf(r)) })
	if at.sharedBatch == nil {
		defer s.end(own)
		return alone(ctx, r, options...)
	}
	if err := s.await(ctx, at); err != nil {
		return nil, err
	}
	switch {
	case cutShort(at.err):
		at.tellPeer(options)
		return nil, at.err
	case at.err != nil: // Nothing was applied. The cause may be another's operation, or a proxy that allows no Batch.
		return alone(ctx, r, options...)
	case at.results[at.index].GetError() != nil:
		at.tellPeer(options)
		return nil, ResultError(at.results[at.index])
	}
	if answer := response(at.results[at.index]); answer != nil {
		return answer, nil
	}
	return alone(ctx, r, options...)
}

// mayShare is false for a call that has headers of its own or has ended, and for a request that is empty or large.
func mayShare(ctx context.Context, size int) bool {
	_, ownHeaders := metadata.FromOutgoingContext(ctx)
	return !ownHeaders && ctx.Err() == nil && size > 0 && size <= largestShared
}

// tellPeer lets a failed attempt know whether it was sent.
func (b *sharedBatch) tellPeer(options []grpc.CallOption) {
	for _, o := range options {
		if asked, ok := o.(grpc.PeerCallOption); ok {
			*asked.PeerAddr = b.reached
		}
	}
}
