package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
)

// The reasons why a session ends.
var (
	ErrLost     = errors.New("the reservation is lost")
	ErrReleased = errors.New("the session has released its reservation")
)

// Session keeps one reservation live until Release. It renews the reservation for its ttl whenever
// about a third of that has passed. If the edge has lost the reservation or a change to it with its
// disk, the session asks again for the terms that its owner was last given. So change them only
// through the session.
//
// A client's sessions renew together, in batches, and those nearest their expiry go first.
//
// The reservation is held for as long as Done is open. The session counts each ttl from before the
// request was sent, on this machine's own clock, so Done closes no later than the expiry.
type Session struct {
	client *Client
	ttl    time.Duration
	ctx    context.Context
	end    context.CancelCauseFunc

	// changing is full while a call that sets the terms is under way, so that latest never goes back to
	// older ones. A renewal does not wait for it, since a Modify may take longer than the time that is left.
	changing chan struct{}
	latest   atomic.Pointer[v1.Reservation]

	renewal renewal
}

// StartSession reserves as Reserve does, and then keeps the reservation renewed. The context bounds
// only this call.
func (c *Client) StartSession(ctx context.Context, request *v1.ReserveRequest) (*Session, error) {
	sent := time.Now()
	r, err := c.Reserve(ctx, request)
	if err != nil {
		return nil, err
	}
	s := &Session{client: c, ttl: request.GetTtl().AsDuration(), changing: make(chan struct{}, 1)}
	s.ctx, s.end = context.WithCancelCause(context.WithoutCancel(ctx))
	s.latest.Store(r)
	c.renewer.add(s, s.heldUntil(sent, r))
	return s, nil
}

// Reservation returns the reservation as the edge last showed it. It must not be modified.
func (s *Session) Reservation() *v1.Reservation { return s.latest.Load() }

// Done is closed once the reservation is lost or released. Its traffic must then stop.
func (s *Session) Done() <-chan struct{} { return s.ctx.Done() }

// Err is nil while Done is open. Afterwards it is ErrReleased, or it wraps both ErrLost and the
// last failure to renew.
func (s *Session) Err() error { return context.Cause(s.ctx) }

// Modify changes the reservation, as Client.Modify does. The request's id may be left out.
func (s *Session) Modify(ctx context.Context, request *v1.ModifyRequest) (*v1.Reservation, error) {
	request = proto.CloneOf(request)
	request.Id = s.Reservation().Id
	modify := func() (*v1.Reservation, error) { return s.client.Modify(ctx, request) }
	r, err := s.change(ctx, modify)
	if status.Code(err) != codes.DataLoss || s.Err() != nil {
		return r, err
	}
	if _, err := s.change(ctx, func() (*v1.Reservation, error) { return s.client.Reserve(ctx, s.latestTerms()) }); err != nil {
		return nil, err
	}
	return s.change(ctx, modify)
}

// Release ends the session and its reservation. It may be repeated, and called after a loss. If it
// fails, the reservation expires by itself.
func (s *Session) Release(ctx context.Context) error {
	s.client.renewer.remove(s, ErrReleased)
	return s.client.Release(ctx, s.Reservation().Id)
}

func (s *Session) change(ctx context.Context, f func() (*v1.Reservation, error)) (*v1.Reservation, error) {
	select {
	case s.changing <- struct{}{}:
		defer func() { <-s.changing }()
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	r, err := f()
	if err == nil {
		s.latest.Store(r)
	}
	return r, err
}

// heldUntil is when a reservation that Reserve returned may expire. Only here does the edge's clock
// matter: a repeated Reserve does not renew, so less than the ttl may be left. The edge has just called the
// reservation live, so an expiry that has passed shows that this machine's clock is ahead. One attempt to
// renew is then allowed, and it finds out.
func (s *Session) heldUntil(sent time.Time, r *v1.Reservation) time.Time {
	left := r.ExpiresAt.AsTime().Sub(sent)
	if left <= 0 {
		left = attemptTimeout
	}
	return sent.Add(min(s.ttl, left))
}

// latestTerms asks for what the reservation last had, and not for what it began with.
func (s *Session) latestTerms() *v1.ReserveRequest {
	was := s.Reservation()
	request := &v1.ReserveRequest{Id: was.Id, Path: was.Path, Kbps: was.Kbps, Ttl: durationpb.New(s.ttl), Class: was.Class, Group: was.Group, Owner: was.Owner}
	if was.Path == "" {
		request.Links = was.Links
	}
	return request
}
