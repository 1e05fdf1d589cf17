package client

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/api"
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

// callDate is when a call was made. Until an attempt has left this machine and its gateway, no copy could be late, so each begins it afresh.
type callDate struct {
	made      time.Time
	connected bool // The present attempt has found its connection.
	left      bool
}

// next returns the date of an attempt that begins now.
func (d *callDate) next() *time.Time {
	if !d.left {
		d.made, d.connected = time.Now(), false
	}
	return &d.made
}

// connect notes that an attempt left no earlier than some moment.
func (d *callDate) connect(at time.Time) {
	if !d.left && !d.connected {
		d.made, d.connected = at, true
	}
}

// GetRequestMetadata implements credentials.PerRPCCredentials, and gives none. An attempt may wait long for a
// connection, and gRPC calls this between finding one and sending on it.
func (d *callDate) GetRequestMetadata(context.Context, ...string) (none map[string]string, _ error) {
	d.connect(time.Now())
	return none, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (*callDate) RequireTransportSecurity() bool { return false }

// tellDate passes on when a shared batch left, to a call that was in it.
func (b *sharedBatch) tellDate(options []grpc.CallOption) {
	for _, o := range options {
		if asked, ok := o.(grpc.PerRPCCredsCallOption); ok && b.date.connected {
			if own, ok := asked.Creds.(*callDate); ok {
				own.connect(b.date.made)
			}
		}
	}
}

// sender returns what sends the requests of an attempt, and notes whether they leave.
func sender[Q, A any](ctx context.Context, d *callDate, call method[Q, A], options []grpc.CallOption) func(Q) (A, error) {
	return func(request Q) (A, error) {
		var reached peer.Peer
		answer, err := call(ctx, request, append(options, grpc.Peer(&reached), grpc.PerRPCCredentials(d))...)
		d.left = d.left || err == nil || reached.Addr != nil && !strings.Contains(err.Error(), api.NotPassedOn(reached.LocalAddr))
		return answer, err
	}
}

// dated makes the attempts of one call.
func (c *Client) dated(reserve reserveMethod) reserveMethod {
	var date callDate
	return func(ctx context.Context, r *v1.ReserveRequest, options ...grpc.CallOption) (*v1.ReserveResponse, error) {
		return c.datesFor(ctx).Reserve(r, date.next(), sender(ctx, &date, reserve, options))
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
