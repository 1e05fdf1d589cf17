package rx

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/serve/diameter"
)

const (
	// grace is how long reservations outlast the lifetime that the peer is told, so that the call ends first.
	grace = 3 * time.Second
	// clockError is what the gateway allows for the error in its reading of an edge's clock.
	clockError = time.Second
	// shortestOffer is the least ttl that the gateway settles for by itself.
	shortestOffer = time.Minute
)

var (
	sessionEnded   = refusal(diameter.UnknownSessionID, "the session has ended")
	sessionUnknown = refusal(diameter.UnknownSessionID, "no edge has the session; a new one needs an initial request with a Framed-IP-Address or Framed-IPv6-Prefix")
)

// authorization is one AA-Request that is being served.
type authorization struct {
	*Server
	session *session
	wish    *wish
	via     life
	ttl     time.Duration
	began   time.Time
	advised bool // Its renewal was rejected, but only as advice.
}

// authorize opens a session or changes it. Most peers do not say which they mean.
func (s *Server) authorize(ctx context.Context, call *session, w *wish, via life) *result {
	r := s.openOrChange(ctx, call, w, via)
	if r.code != diameter.Success && w.endsIfRefused {
		s.table.locked(func() {
			if call.holds() {
				s.abort(call, notRaised)
			}
		})
	}
	return r
}

func (s *Server) openOrChange(ctx context.Context, call *session, w *wish, via life) *result {
	lifetime := min(cmp.Or(w.lifetime, s.config.Lifetime), s.config.Lifetime)
	a := authorization{s, call, w, via, min(lifetime+grace, s.config.Fleet.MaxTTL()), time.Now(), false}
	switch known := s.table.stateOf(call); {
	case known.ended:
		return sessionEnded
	case known.pass != nil:
		return a.changePass(ctx, known.edge, *known.pass)
	case known.holds():
		return a.change(ctx, known.edge)
	case w.update, len(w.subscriber) == 0:
		e, refused := s.locate(ctx, call)
		if refused == sessionUnknown && slices.ContainsFunc(w.subscriber, s.mayBeUnbooked) {
			break
		}
		if refused != nil {
			return refused
		}
		return a.change(ctx, e)
	}
	for _, address := range w.subscriber {
		if id, err := s.config.Fleet.EdgeOf(address); err == nil {
			return a.open(ctx, s.edges.get(id), address)
		}
	}
	return refusal(noSuchSubscriber, "no edge serves %s", w.subscriber[0])
}

func (a *authorization) open(ctx context.Context, e *edge, subscriber netip.Addr) *result {
	k := a.session.key
	owner, wait := subscriber.String(), durationpb.New(quotaWait)
	earlier, refused := a.findPredecessor(ctx, e, owner)
	switch {
	case refused != nil:
		return refused
	case a.wish.ends:
		return a.endPredecessor(ctx, e, earlier)
	}
	wanted, refused := a.opening(e, earlier)
	if refused != nil {
		// What is too little for a new session may be an update of one that the table does not have yet.
		if o := e.apply(ctx, both(k.get)); o.ok() {
			return a.change(ctx, e)
		}
		return refused
	}
	class := a.config.Class
	if a.wish.emergency && (!a.wish.resumes || earlier.class == a.config.EmergencyClass) {
		class = cmp.Or(a.config.EmergencyClass, class)
	}
	wanted = wanted.stamped(stamp{}.after(a.wish))
	asked := pass{Terms: wanted, Owner: owner, Class: class, Replaces: earlier.key}
	reserve := func() []*v1.Operation {
		return append(earlier.release(), a.reserve(k, &asked, durationpb.New(a.ttl), wait)...)
	}
	o := a.applyWithTTL(ctx, e, time.Now().Add(retryTime), reserve)
	wait = noWait
	if o = a.settleForLess(ctx, e, o, 0, reserve); o.ok() || o.rejection.GetAdvisory() {
		a.retire(earlier)
	}
	switch {
	case o.ok() && o.terms() == wanted:
		a.noteWritten(a.session, o, wanted)
		granted := a.grant(e, o, a.left(), nil)
		if e.dates.IsWanted() { // The edge may have lost this call's end, and then this is a late request that looks new.
			a.table.locked(a.doubtSession)
		}
		return granted
	case o.ok(), o.is(codes.AlreadyExists): // Another attempt has opened it, or another gateway has changed it since.
		return a.change(ctx, e)
	case o.rejection.GetAdvisory():
		return a.letThrough(e, asked)
	case o.culprit >= 0 && o.is(codes.FailedPrecondition, codes.DataLoss):
		var outlived bool
		if a.table.locked(func() { outlived = !a.session.ended && a.hasOutlivedBooking(a.session) }); outlived {
			return a.letThrough(e, asked)
		}
		return sessionEnded
	}
	a.table.locked(func() {
		if !a.session.holds() {
			a.session.place(e) // A peer that terminates what was refused then needs no search.
		}
	})
	if o.unsure {
		a.noteStray(wanted)
	}
	return e.refusalFor(o)
}

// settleForLess asks for half of the time again and again, while that is more than the call has.
// An edge that is cut off may have the quota, but promises less time the longer that lasts.
func (a *authorization) settleForLess(ctx context.Context, e *edge, o outcome, has time.Duration, operations func() []*v1.Operation) outcome {
	whole := a.ttl
	for o.rejection.GetReason() == v1.Reason_REASON_CUT_OFF && !o.unsure && a.ttl/2 >= max(shortestOffer, has) {
		a.ttl /= 2
		o = e.applyUntil(ctx, time.Time{}, operations())
	}
	if !o.ok() {
		a.ttl = whole
	}
	return o
}

// applyWithTTL asks again for less if the edge has a lower max_ttl than the gateway knows, as one does that is cut off from a raise.
func (a *authorization) applyWithTTL(ctx context.Context, e *edge, lastTry time.Time, operations func() []*v1.Operation) outcome {
	first := e.applyUntil(ctx, lastTry, operations())
	if !first.is(codes.InvalidArgument, codes.Unavailable) {
		return first
	}
	own, err := e.ownPlan(ctx)
	if err != nil || own.maxTTL >= a.ttl {
		return first
	}
	a.ttl = own.maxTTL
	o := e.applyUntil(ctx, lastTry, operations())
	o.unsure = o.unsure || first.unsure && !o.ok()
	return o
}

// noteStray is for terms that the edge may have taken, of a session that the peer has only been refused.
func (a *authorization) noteStray(t terms) {
	a.table.locked(func() {
		if len(a.session.strays) < maxStrays {
			a.session.strays = append(a.session.strays, t.stamp().tag)
		}
		a.session.lastsUntil(time.Now().Add(a.ttl))
		a.doubtSession()
	})
	a.notebook.keep(a.session)
}

// doubtSession needs the table's lock.
func (a *authorization) doubtSession() {
	a.session.doubt = doubt{on: a.via}
	a.session.suspect(0)
}

// left is the ttl, less what a slow answer has taken beyond the grace.
func (a *authorization) left() time.Duration { return a.ttl - a.delay() }

// until is left, for reservations that were not renewed.
func (a *authorization) until(end time.Time) time.Duration { return time.Until(end) - a.delay() }

func (a *authorization) delay() time.Duration { return max(0, time.Since(a.began)+clockError-grace) }

// grant answers with reservations that have so long left. If they do not show the request yet, that stays owed.
func (a *authorization) grant(e *edge, o outcome, left time.Duration, owed *unwritten) *result {
	call := a.session
	a.table.locked(func() {
		call.place(e)
		call.grantedAs(o)
		call.served, call.request, call.strays, call.unwritten = a.via, a.wish.id, nil, owed
		call.doubt, call.pass = doubt{}, nil
		if !call.cut.IsZero() && o.terms().stamp().last() != a.wish.digest {
			left = min(left, time.Until(call.cut))
		}
		if owed != nil {
			call.suspect(retryPause)
		}
	})
	if owed != nil {
		a.notebook.keep(call)
	}
	return &result{code: diameter.Success, lifetime: max(min(left, a.ttl)-grace, time.Second)}
}

func (a *authorization) fail(e *edge, o outcome) *result {
	if o.isGone() {
		// A peer may take a refused update to mean that the call goes on as it was.
		a.table.locked(func() { a.abort(a.session, lost) })
		return sessionEnded
	}
	return e.refusalFor(o)
}
