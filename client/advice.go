package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// This file keeps a session going whose rejections are only advice, and has it go on asking. See journal/a-trial-mode.md.

const (
	// longestAdvicePause bounds how long a session goes on after its rejection has come to be enforced.
	longestAdvicePause = 10 * time.Second
	// nobodysRevision makes a Release bar an id that is unknown, and leave one that is live alone.
	nobodysRevision = 2
)

// excuse is why a session may run beyond what its edge has booked. The renewer's lock guards it.
type excuse struct {
	advice *RejectedError // The last answer to a renewal or an ask. It is nil while the session is booked.
	until  time.Time      // Each advice counts for one ttl, as an admit does, so silence still ends the session.

	wish        *v1.ReserveRequest // It is set while the session has no reservation. It is never modified.
	mayHold     bool               // An ask for that is unanswered.
	barredUntil time.Time          // Until then, the session's own earlier reservation may be what keeps the id from it.

	unmet       *v1.ModifyRequest // The owner was told to go ahead with this change.
	unmetAdvice *RejectedError
}

// ends is when the session is lost, unless an answer comes first.
func (r *renewal) ends() time.Time {
	if r.excuse.until.After(r.until) {
		return r.excuse.until
	}
	return r.until
}

func adviceIn(err error) *RejectedError {
	if rejected, ok := errors.AsType[*RejectedError](err); ok && rejected.Advisory {
		return rejected
	}
	return nil
}

// Advice is nil while the edge has booked all that the session was asked for. Otherwise it is the rejection
// that would have refused or ended the session, or refused its change, but for the topology's enforce: false.
func (s *Session) Advice() *RejectedError {
	n := s.client.renewer
	n.mu.Lock()
	defer n.mu.Unlock()
	return cmp.Or(s.renewal.excuse.advice, s.renewal.excuse.unmetAdvice)
}

func (s *Session) advicePause() time.Duration { return jitter(min(s.ttl/3, longestAdvicePause)) }

// startUnbooked begins a session whose Reserve, sent at some time, has had an advisory rejection.
func (c *Client) startUnbooked(ctx context.Context, request *v1.ReserveRequest, sent time.Time, advice *RejectedError) *Session {
	s := &Session{client: c, ttl: request.GetTtl().AsDuration(), changing: make(chan struct{}, 1)}
	s.ctx, s.end = context.WithCancelCause(context.WithoutCancel(ctx))
	n, r := c.renewer, &s.renewal
	n.mu.Lock()
	defer n.mu.Unlock()
	s.wishFor(request)
	r.terms.Reservation, r.failure, r.refused = s.Reservation(), advice, true
	r.excuse.advice, r.excuse.until = advice, sent.Add(s.ttl)
	r.until = sent
	n.enrol(s, func() time.Duration { return min(s.advicePause(), n.setExpiry(s)/2) })
	return s
}

// wishFor has the session ask for a new reservation, and show its best option meanwhile.
func (s *Session) wishFor(request *v1.ReserveRequest) {
	w := proto.CloneOf(request)
	w.Revision, w.PathLinks, w.MadeAt, w.Wait = 0, nil, nil, new(durationpb.Duration)
	s.renewal.excuse.wish = w
	s.shown.Store(asIfChanged(&v1.Reservation{Id: w.Id, Tenant: w.Tenant, Class: w.Class, Owner: w.Owner}, termsIn(w)))
}

// takeExcused comes first for the outcome of a step. If it has dealt with that, it returns how long to wait before the next.
func (s *Session) takeExcused(sent time.Time, shown *v1.Reservation, err error) (pause time.Duration, taken bool) {
	n, r, x := s.client.renewer, &s.renewal, &s.renewal.excuse
	x.mayHold = x.mayHold && MayHaveTakenEffect(err)
	rejected, _ := errors.AsType[*RejectedError](err)
	wait, soon := retryWait(err, lastPause)
	switch {
	case rejected != nil && rejected.Advisory:
		x.advice, x.until = rejected, sent.Add(s.ttl)
	case x.advice == nil:
		return 0, false
	case rejected != nil && soon:
		x.until = earlier(x.until, n.now().Add(s.client.options.Patience))
	case rejected != nil:
		x.until = time.Time{}
	}
	n.setExpiry(s)
	switch {
	case err == nil && r.step == askAnew: // The extend that follows tells the edge's time.
		r.terms.Reservation, r.first, r.named, r.step, r.ttl = shown, shown.Revision, shown.Revision, extend, s.ttl
		r.open, r.unseen, x.wish, x.mayHold = nil, nil, nil, false
		s.shown.Store(shown)
		return 0, true
	case err == nil, n.timeTo(r.until) > 0:
		return 0, false
	case r.step != askAnew:
		s.wishFor(changed(r.terms.reserveAgain(s.ttl), x.unmet))
		x.barredUntil = n.now().Add(s.ttl + 2*call.DeadTime)
	case isBarred(err) && sent.Before(x.barredUntil):
		x.until = sent.Add(s.ttl)
	case isBarred(err), status.Code(err) == codes.InvalidArgument, status.Code(err) == codes.PermissionDenied:
		x.until = time.Time{}
	}
	r.failure, r.refused = err, true
	pause = min(s.advicePause(), max(n.setExpiry(s)/2, shortestPause))
	if advice := adviceIn(err); soon && (advice == nil || advice.Reason == v1.Reason_REASON_QUOTA_ON_ITS_WAY) { // Quota that was fetched for it does not wait long.
		pause = min(pause, wait)
	}
	return pause, true
}

// isBarred reports whether a Reserve failed because of another reservation with its id, live or ended.
func isBarred(err error) bool {
	code := status.Code(err)
	return code == codes.FailedPrecondition || code == codes.AlreadyExists || code == codes.DataLoss
}

// letGo ends a session, and returns the request that ends its reservation and no other. If the session ends only now, it also
// returns any ask that is unanswered. After an earlier end, a later session may have made the same request.
func (n *renewer) letGo(s *Session) (release *v1.ReleaseRequest, unanswered *v1.ReserveRequest) {
	n.mu.Lock()
	defer n.mu.Unlock()
	r := &s.renewal
	if r.excuse.mayHold && s.Err() == nil {
		unanswered = r.excuse.wish
	}
	s.finish(ErrReleased)
	return &v1.ReleaseRequest{Id: r.terms.Id, Tenant: r.terms.Tenant, Revision: cmp.Or(r.terms.Revision, nobodysRevision)}, unanswered
}

// takeBack releases the reservation that an unanswered ask has made, if there is one.
func (c *Client) takeBack(ctx context.Context, ask *v1.ReserveRequest) error {
	held, err := c.getIn(ctx, ask.Tenant, ask.Id)
	if mayBeFor(held, &v1.EnsureRequest{Owner: ask.Owner, Path: ask.Path, Links: ask.Links, Kbps: ask.Kbps, Group: ask.Group, Options: ask.Options}) {
		return c.release(ctx, &v1.ReleaseRequest{Id: ask.Id, Tenant: ask.Tenant, Revision: held.Revision})
	}
	if cutShort(err) {
		return err
	}
	return nil
}

// modifyOrGoAhead is Modify, once it is the only one.
func (s *Session) modifyOrGoAhead(ctx context.Context, request *v1.ModifyRequest) (*v1.Reservation, error) {
	n, x := s.client.renewer, &s.renewal.excuse
	n.mu.Lock()
	request, wish := merged(x.unmet, request), x.wish
	if wish != nil {
		defer n.mu.Unlock()
		if s.Err() != nil {
			return nil, errNeverBooked
		}
		s.wishFor(changed(wish, request))
		x.barredUntil = n.now().Add(s.ttl + 2*call.DeadTime) // An ask with the old terms may land first.
		s.keepAskingFor(request, x.advice)
		return s.Reservation(), nil
	}
	n.mu.Unlock()
	r, err := s.modifyBooked(ctx, request)
	n.mu.Lock()
	defer n.mu.Unlock()
	switch advice := adviceIn(err); {
	case err == nil:
		x.unmet, x.unmetAdvice = nil, nil
	case advice != nil:
		s.keepAskingFor(request, advice)
		return asIfChanged(s.Reservation(), request), nil
	}
	return r, err
}

// keepAskingFor needs the renewer's lock.
func (s *Session) keepAskingFor(change *v1.ModifyRequest, advice *RejectedError) {
	change = proto.CloneOf(change)
	change.Revision, change.Incarnation = 0, nil
	s.renewal.excuse.unmet, s.renewal.excuse.unmetAdvice = change, advice
	time.AfterFunc(s.advicePause(), func() { s.askAgainFor(change) })
}

// askAgainFor ends the session if a change that needs more than it has booked is now rejected in earnest. Its owner has no other way to learn that.
func (s *Session) askAgainFor(change *v1.ModifyRequest) {
	select {
	case s.changing <- struct{}{}:
		defer func() { <-s.changing }()
	case <-s.Done():
		return
	}
	n, x := s.client.renewer, &s.renewal.excuse
	n.mu.Lock()
	defer n.mu.Unlock()
	if x.unmet != change || s.Err() != nil {
		return
	}
	err := error(x.unmetAdvice)
	if x.wish == nil {
		ctx, cancel := context.WithTimeout(s.ctx, attemptTimeout)
		defer cancel()
		n.mu.Unlock()
		_, err = s.modifyBooked(ctx, change)
		n.mu.Lock()
	}
	rejected, _ := errors.AsType[*RejectedError](err)
	_, soon := retryWait(err, lastPause)
	switch held, wanted := (terms{s.Reservation()}), asIfChanged(s.Reservation(), change); {
	case err != nil && (rejected == nil || rejected.Advisory || soon):
		s.keepAskingFor(change, cmp.Or(adviceIn(err), x.unmetAdvice))
	case err == nil, wanted.Kbps <= held.Kbps && wanted.Group == held.Group && held.sameRoute(wanted):
		x.unmet, x.unmetAdvice = nil, nil
	default:
		s.lose(err)
	}
}

func termsIn(r *v1.ReserveRequest) *v1.ModifyRequest {
	return &v1.ModifyRequest{Path: r.Path, Links: r.Links, LinksKey: r.LinksKey, Kbps: &r.Kbps, Group: &r.Group, Options: r.Options}
}

// best returns a change's first option, with what that leaves out filled in.
func best(m *v1.ModifyRequest) *v1.ModifyRequest {
	if len(m.Options) == 0 {
		return m
	}
	o := m.Options[0]
	first := &v1.ModifyRequest{Path: o.Path, Links: o.Links}
	if o.Kbps != 0 {
		first.Kbps = &o.Kbps
	}
	if o.Group != "" {
		first.Group = &o.Group
	}
	return merged(&v1.ModifyRequest{Path: m.Path, Links: m.Links, LinksKey: m.LinksKey, Kbps: m.Kbps, Group: m.Group}, first)
}

// merged is a later change that also asks for whatever it leaves out of an earlier one, which may be nil.
func merged(earlier, later *v1.ModifyRequest) *v1.ModifyRequest {
	if earlier == nil {
		return later
	}
	m := new(v1.ModifyRequest)
	proto.Merge(m, later)
	earlier = best(earlier)
	if m.Kbps, m.Group = cmp.Or(m.Kbps, earlier.Kbps), cmp.Or(m.Group, earlier.Group); m.Path == "" && len(m.Links) == 0 {
		m.Path, m.Links, m.LinksKey = earlier.Path, earlier.Links, earlier.LinksKey
	}
	return m
}

// changed is a Reserve for what a change would make of another. The change may be nil.
func changed(r *v1.ReserveRequest, change *v1.ModifyRequest) *v1.ReserveRequest {
	if change == nil {
		return r
	}
	m := merged(termsIn(r), change)
	r = proto.CloneOf(r)
	r.Path, r.Links, r.LinksKey, r.Kbps, r.Group, r.Options = m.Path, m.Links, m.LinksKey, m.GetKbps(), m.GetGroup(), m.Options
	return r
}

// asIfChanged is a reservation with the terms of a change's best option.
func asIfChanged(r *v1.Reservation, change *v1.ModifyRequest) *v1.Reservation {
	r, change = proto.CloneOf(r), best(change)
	if r.Kbps = cmp.Or(change.GetKbps(), r.Kbps); change.Group != nil {
		r.Group = *change.Group
	}
	if len(change.Links) > 0 || change.Path != "" && change.Path != r.Path {
		r.Path, r.Links, r.LinksKey = change.Path, change.Links, nil
	}
	return r
}
