package client

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/call"
)

// The reasons why a session ends.
var (
	ErrLost     = errors.New("the reservation is lost")
	ErrReleased = errors.New("the session has released its reservation")
)

var (
	errAnothers    = reason.NotLive.New("the revision is not one of this session's reservation")
	errNeverBooked = reason.NotLive.New("the session has ended, and has no reservation")
)

// Session keeps one reservation live until Release. It renews the reservation for its ttl whenever
// about a third of that has passed. If the edge has lost the reservation or a change to it with its
// disk, the session asks again for the latest terms. It goes along with a change that somebody else makes,
// unless it first sees that after such a loss, and never touches another reservation that has come to have its id.
//
// A client's sessions renew together, in batches, and those nearest their expiry go first.
//
// The reservation is held for as long as Done is open, unless somebody else releases it, which the next renewal finds.
// Done closes no later than the expiry that the edge stated, whatever this machine's wall clock says. On Linux and macOS,
// a machine that was suspended past the expiry finds that out within 100 ms of waking.
//
// Where the topology has enforce: false, a rejection neither refuses nor ends a session, and fails no Modify. The session
// goes on asking, and Advice says so. It is lost once the rejection is enforced, or after one ttl without an answer.
type Session struct {
	client *Client
	ttl    time.Duration
	ctx    context.Context
	end    context.CancelCauseFunc

	changing chan struct{} // It is full during the owner's Modify. Renewals never wait for it.
	shown    atomic.Pointer[v1.Reservation]

	renewal renewal
}

// StartSession reserves as Reserve does, and then keeps the reservation renewed. The context bounds
// only this call. The error wraps ErrLost if the reservation was admitted, but may have expired already.
//
// The session stays with the edge and the tenant that this call reaches, and keeps any token in the context's metadata.
func (c *Client) StartSession(ctx context.Context, request *v1.ReserveRequest) (*Session, error) {
	var tried attempts
	var sent time.Time
	var header metadata.MD
	answer, err := ask(ctx, c, &tried, c.dated(timed(c, &sent, c.Admission.Reserve, grpc.Header(&header))), request)
	if advice := adviceIn(err); advice != nil {
		return c.by(routeOf(ctx, request, header, &v1.Reservation{Tenant: request.Tenant})).startUnbooked(ctx, request, sent, advice), nil
	}
	if err != nil {
		return nil, err
	}
	r := answer.GetAdmitted()
	c = c.by(routeOf(ctx, request, header, r))
	s := &Session{client: c, ttl: request.GetTtl().AsDuration(), changing: make(chan struct{}, 1)}
	s.renewal.terms.Reservation, s.renewal.first = r, r.Revision
	s.shown.Store(r)

	var until time.Time
	left := answer.ExpiresIn.AsDuration()
	if left > 0 {
		reading := r.ExpiresAt.AsTime().Add(-left)
		lag := tried.sent.Sub(reading)
		seemsFrozen := lag > clocksApart // Or else this machine's wall clock is fast.
		var steadyAt time.Time
		s.renewal.clock, steadyAt = c.renewer.firstClock(reading, sent, seemsFrozen)
		if seemsFrozen && lag <= left-left/4 { // With less than that left, a fast wall clock would keep sessions from starting.
			s.renewal.wall.Observe(tried.sent.Round(0), sent, sent)
			s.renewal.leapsBy = steadyAt
		}
		until = s.heldUntil(sent, s.ttl, r)
	}
	if c.renewer.timeTo(until) <= min(left, s.ttl)/2 { // A slow answer leaves open when in the call the time began to run.
		if r, err = decide(ctx, c, &tried, timed(c, &sent, c.Admission.Extend), s.renewal.terms.extension(s.ttl)); err == nil {
			s.see(r, 0)
			until = s.extendedUntil(sent, s.ttl, r)
		}
	}
	if c.renewer.timeTo(until) <= 0 {
		return nil, lost(cmp.Or(err, errNoAnswer))
	}
	s.ctx, s.end = context.WithCancelCause(context.WithoutCancel(ctx))
	c.renewer.add(s, until)
	return s, nil
}

// timed notes by the stopwatch when each attempt is sent.
func timed[Q, A any](c *Client, sent *time.Time, call method[Q, A], more ...grpc.CallOption) method[Q, A] {
	return func(ctx context.Context, request Q, options ...grpc.CallOption) (A, error) {
		*sent = c.renewer.now()
		return call(ctx, request, append(options, more...)...)
	}
}

// Reservation returns the reservation as the edge last showed it. While there is none, under enforce: false, it has
// the terms that are asked for, and no revision or expiry. It must not be modified.
func (s *Session) Reservation() *v1.Reservation { return s.shown.Load() }

// Done is closed once the reservation is lost or released. Its traffic must then stop.
func (s *Session) Done() <-chan struct{} { return s.ctx.Done() }

// Err is nil while Done is open. Afterwards it is ErrReleased, or it wraps both ErrLost and the
// last failure to renew.
func (s *Session) Err() error { return context.Cause(s.ctx) }

// Modify changes the reservation, as Client.Modify does. The request's id may be left out. After an error
// that leaves the outcome open, the session shuts that attempt out unless it has landed, which moves the revision.
// It then renews, and Reservation shows what the edge holds. A Modify that crosses that step can give Aborted.
//
// Whatever the request leaves out stays as the session last had it, even if the edge has lost that with its disk.
func (s *Session) Modify(ctx context.Context, request *v1.ModifyRequest) (*v1.Reservation, error) {
	select {
	case s.changing <- struct{}{}:
		defer func() { <-s.changing }()
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	return s.modifyOrGoAhead(ctx, request)
}

func (s *Session) modifyBooked(ctx context.Context, request *v1.ModifyRequest) (*v1.Reservation, error) {
	latest, start := s.client.renewer.modifying(s)
	from, r, err := s.modify(ctx, latest, start, request)
	if status.Code(err) == codes.DataLoss && s.Err() == nil {
		tried := attemptsBefore(err)
		if r, err = s.client.Reserve(ctx, latest.reserveAgain(s.ttl)); err == nil {
			from, r, err = s.modify(ctx, latest, r, request)
		}
		err = tried.failure(err)
	}
	for err == nil && s.client.renewer.mayStillLand(s, r.Revision) {
		from = r
		r, err = s.modifyAgain(ctx, latest, from, request)
	}
	admitted := r
	if err == nil && s.client.renewer.lacksExtension(s, r) {
		r, err = s.renewModified(ctx, r)
	}
	for !s.client.renewer.modified(s, latest.Revision, request.GetRevision(), from, r, err) {
		if err = s.stillHolds(ctx, admitted); err != nil {
			r = nil
		}
	}
	return r, err
}

// modify also returns the reservation that its last attempt started from, or nil if it has not seen that revision.
func (s *Session) modify(ctx context.Context, latest terms, from *v1.Reservation, request *v1.ModifyRequest) (started, shown *v1.Reservation, err error) {
	if request.GetRevision() != 0 {
		return s.modifyAt(ctx, latest, from, request)
	}
	shown, err = s.client.modifyFrom(ctx, from, func(from *v1.Reservation) *v1.ModifyRequest {
		started = from
		return latest.change(from, request)
	})
	return started, shown, err
}

// modifyAt is modify for a request that names its revision, which a restore of the edge must not make outdated.
func (s *Session) modifyAt(ctx context.Context, latest terms, from *v1.Reservation, request *v1.ModifyRequest) (started, shown *v1.Reservation, err error) {
	if !call.Revision(request.Revision).SameLife(call.Revision(from.Revision)) {
		return nil, nil, errAnothers
	}
	if request.Revision == from.Revision {
		started = from
	}
	shown, err = s.client.modifyAt(ctx, latest.change(&v1.Reservation{Id: from.Id, Tenant: from.Tenant, Revision: request.Revision, Incarnation: from.Incarnation}, request))
	if status.Code(err) != codes.Aborted {
		return started, shown, err
	}
	if now, _ := s.client.getIn(ctx, from.Tenant, from.Id); now.GetRevision() == request.Revision && now.GetIncarnation() != from.GetIncarnation() {
		return s.modifyAt(ctx, latest, now, request)
	}
	return started, nil, err
}

// Release ends the session and its reservation. It may be repeated, and called after a loss. If it
// fails, the reservation expires by itself.
func (s *Session) Release(ctx context.Context) error {
	release, unanswered := s.client.renewer.letGo(s)
	if err := s.client.release(ctx, release); err != nil || unanswered == nil {
		return err
	}
	return s.client.takeBack(ctx, unanswered)
}
