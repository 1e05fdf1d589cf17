package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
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

const (
	// A failed renewal is repeated after a tenth of the time that is left, within these bounds.
	shortestPause = 20 * time.Millisecond
	longestPause  = 2 * time.Second
	// attemptTimeout keeps a connection that has gone silent from using up all the time that is left.
	attemptTimeout = 5 * time.Second
)

// Session keeps one reservation live until Release. It renews the reservation for its ttl whenever
// about a third of that has passed. If the edge has lost the reservation or a change to it with its
// disk, the session asks again for the terms that its owner was last given. So change them only
// through the session.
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
	go s.keep(s.heldUntil(sent, r))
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
	if _, err := s.reserveAgain(ctx); err != nil {
		return nil, err
	}
	return s.change(ctx, modify)
}

// Release ends the session and its reservation. It may be repeated, and called after a loss. If it
// fails, the reservation expires by itself.
func (s *Session) Release(ctx context.Context) error {
	s.end(ErrReleased)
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

// keep renews until the session ends. A timer of its own reports the expiry, whatever a call is doing.
func (s *Session) keep(until time.Time) {
	var failure atomic.Pointer[error]
	failure.Store(new(errors.New("the edge did not answer before the expiry")))
	lose := func() { s.end(fmt.Errorf("%w: %w", ErrLost, *failure.Load())) }
	expiry := time.AfterFunc(time.Until(until), lose)
	defer expiry.Stop()

	for pause := renewalPause(until); sleep(s.ctx, pause); {
		renewed, err := s.renew(until)
		if err == nil {
			until, pause = renewed, renewalPause(renewed)
			expiry.Reset(time.Until(until))
			continue
		}
		// Any other failure leaves the reservation held until its expiry, so there is time to try again.
		if failure.Store(&err); status.Code(err) == codes.NotFound {
			lose()
		}
		pause = jitter(min(max(time.Until(until)/10, shortestPause), longestPause))
	}
}

func renewalPause(until time.Time) time.Duration { return jitter(time.Until(until) / 3) }

// jitter spreads out the sessions that began, or began to fail, together.
func jitter(d time.Duration) time.Duration { return d - time.Duration(rand.Float64()*float64(d)/5) }

func sleep(ctx context.Context, d time.Duration) (awake bool) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// renew makes one attempt to hold the reservation past until, and returns how long it is then held.
func (s *Session) renew(until time.Time) (time.Time, error) {
	ctx, cancel := context.WithTimeout(s.ctx, attemptTimeout)
	defer cancel()
	for ttl := s.ttl; ; {
		sent, was := time.Now(), s.Reservation()
		r, err := s.client.Extend(ctx, &v1.ExtendRequest{Id: was.Id, Until: &v1.ExtendRequest_Ttl{Ttl: durationpb.New(ttl)}})
		if err == nil {
			return sent.Add(ttl), s.keepTerms(ctx, was, r)
		}
		if status.Code(err) == codes.DataLoss {
			return s.reserveAgain(ctx)
		}
		// An edge that is cut off may still promise an earlier expiry.
		rejected, _ := errors.AsType[*RejectedError](err)
		gain := ttl - time.Until(until)
		if rejected == nil || rejected.Reason != v1.Reason_REASON_CUT_OFF || gain < s.ttl/16 {
			return time.Time{}, err
		}
		ttl -= gain / 2
	}
}

// keepTerms takes the answer to a renewal. If that shows other terms than the owner was given, as it
// does when a Modify was lost with the edge's disk, the renewal counts only once they are put back.
func (s *Session) keepTerms(ctx context.Context, was, now *v1.Reservation) error {
	back := &v1.ModifyRequest{Id: was.Id, Kbps: &was.Kbps, Group: &was.Group}
	switch {
	case was.Path == "" && (now.Path != "" || !slices.Equal(was.Links, now.Links)):
		back.Links = was.Links
	case was.Path != now.Path: // The links of one path differ once the edge has moved the reservation.
		back.Path = was.Path
	case was.Kbps == now.Kbps && was.Group == now.Group:
		s.latest.CompareAndSwap(was, now) // If a Modify was answered meanwhile, its terms may be the newer.
		return nil
	}
	_, err := s.change(ctx, func() (*v1.Reservation, error) {
		if latest := s.Reservation(); latest != was {
			return latest, nil // The difference is the work of a Modify that was under way.
		}
		return s.client.Modify(ctx, back)
	})
	return err
}

// reserveAgain asks for the terms that the reservation last had, and not for those that it began with.
func (s *Session) reserveAgain(ctx context.Context) (time.Time, error) {
	sent := time.Now()
	r, err := s.change(ctx, func() (*v1.Reservation, error) {
		was := s.Reservation()
		request := &v1.ReserveRequest{Id: was.Id, Path: was.Path, Kbps: was.Kbps, Ttl: durationpb.New(s.ttl), Class: was.Class, Group: was.Group, Owner: was.Owner}
		if was.Path == "" {
			request.Links = was.Links
		}
		return s.client.Reserve(ctx, request)
	})
	if err != nil {
		return time.Time{}, err
	}
	return s.heldUntil(sent, r), nil
}
