package client

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/dating"
)

// An edge that has just lost its disk admits only a Reserve whose date shows that it is no late copy.

// datesFor returns the clock of a call's edge. One with headers of its own may be for any.
func (c *Client) datesFor(ctx context.Context) *dating.Clock {
	if _, ownHeaders := metadata.FromOutgoingContext(ctx); ownHeaders {
		return new(dating.Clock)
	}
	return c.dates
}

type reserveMethod = method[*v1.ReserveRequest, *v1.ReserveResponse]

// dated makes the attempts of a call that begins now.
func (c *Client) dated(reserve reserveMethod) reserveMethod {
	made := time.Now()
	return func(ctx context.Context, r *v1.ReserveRequest, options ...grpc.CallOption) (*v1.ReserveResponse, error) {
		return c.datesFor(ctx).Reserve(r, made, func(r *v1.ReserveRequest) (*v1.ReserveResponse, error) { return reserve(ctx, r, options...) })
	}
}

// hearOfDates has a stream date what is submitted from now on, if its edge asks for that. What it has rejected then need not wait.
func (s *Stream) hearOfDates(results []*v1.Result) {
	for _, result := range results {
		if rejection := result.GetRejected(); s.dates.Hear(rejection) {
			rejection.RetryAfter = durationpb.New(firstPause)
		}
	}
}
