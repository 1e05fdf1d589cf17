package rx

import (
	"cmp"
	"context"
	"net/netip"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/serve/diameter"
)

const (
	// grace is how long reservations outlast the lifetime that the peer is told, so that the call ends first.
	grace = 3 * time.Second
	// clockError is what the gateway allows between its own clock and an edge's.
	clockError = time.Second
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
}

// authorize opens a session or changes it. Most peers do not say which they mean.
func (s *Server) authorize(ctx context.Context, call *session, w *wish, via life) *result {
	lifetime := min(cmp.Or(w.lifetime, s.config.Lifetime), s.config.Lifetime)
	a := authorization{s, call, w, via, min(lifetime+grace, s.config.Fleet.MaxTTL())}
	switch known := s.table.stateOf(call); {
	case known.ended:
		return sessionEnded
	case known.holds():
		return a.change(ctx, known.edge)
	case w.update, len(w.subscriber) == 0:
		e, refused := s.locate(ctx, call)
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
	wanted, refused := terms{}.after(a.wish)
	if refused != nil {
		// What is too little for a new session may be an update of one that the table does not have yet.
		if o := e.apply(ctx, both(k.get)); o.ok() {
			return a.change(ctx, e)
		}
		return refused
	}
	class, paths := a.config.Class, [directions]string{a.config.UpPath, a.config.DownPath}
	if a.wish.emergency {
		class = cmp.Or(a.config.EmergencyClass, class)
	}
	fresh := time.Now().Add(a.ttl - clockError)
	owner, ttl, wait := subscriber.String(), durationpb.New(a.ttl), durationpb.New(quotaWait)
	o := e.apply(ctx, both(func(d direction) *v1.Operation {
		return &v1.Operation{Call: &v1.Operation_Reserve{Reserve: &v1.ReserveRequest{
			Id: k.id(d), Path: paths[d], Kbps: wanted[d].kbps, Group: wanted[d].group, Class: class, Owner: owner, Ttl: ttl, Wait: wait,
		}}}
	}))
	switch {
	case o.ok() && o.terms() == wanted:
		return a.grant(e, o, a.ttl)
	case o.ok(), o.is(codes.AlreadyExists): // Another gateway has opened it, or changed it since.
		return a.change(ctx, e)
	case o.culprit >= 0 && o.is(codes.FailedPrecondition, codes.DataLoss):
		return sessionEnded
	}
	a.table.locked(func() {
		if !a.session.holds() {
			a.session.place(e) // A peer that terminates what was refused then needs no search.
		}
		if o.unsure {
			a.session.strayAfter = fresh
			a.session.lastsUntil(fresh)
			a.session.suspect(0)
		}
	})
	return e.refusalFor(o)
}

// change sets the rates and renews the session, in one step. If it is refused, both stay as they were.
func (a *authorization) change(ctx context.Context, e *edge) *result {
	for {
		before := e.apply(ctx, both(a.session.key.get))
		if !before.ok() {
			return a.fail(e, before)
		}
		wanted, refused := before.terms().after(a.wish)
		if refused != nil {
			return refused
		}
		modify := a.modify(before, wanted)
		o := e.apply(ctx, append(modify, both(a.extend)...))
		switch {
		case o.ok() && o.terms() == wanted:
			return a.grant(e, o, a.ttl)
		case o.culprit >= len(modify) && !o.unsure: // A session that may not be renewed goes on to its old expiry.
			o = e.apply(ctx, modify)
		}
		switch {
		case o.ok() && o.terms() == wanted:
			return a.grant(e, o, time.Until(o.expires()))
		case o.ok(), o.is(codes.Aborted): // Somebody else changed it meanwhile.
			continue
		case o.isGone():
		case before.terms().covers(wanted): // There is enough, whether or not the edge has lowered it.
			return a.grant(e, before, time.Until(before.expires()))
		case o.unsure && !wanted.covers(before.terms()): // Neither answer would be sure to be covered.
			a.table.locked(func() { a.abort(a.session, unconfirmed) })
		}
		return a.fail(e, o)
	}
}

func (a *authorization) modify(before outcome, wanted terms) []*v1.Operation {
	return both(func(d direction) *v1.Operation {
		return &v1.Operation{Call: &v1.Operation_Modify{Modify: &v1.ModifyRequest{
			Id: a.session.key.id(d), Kbps: &wanted[d].kbps, Group: &wanted[d].group, Wait: durationpb.New(quotaWait),
			Revision: before.held[d].GetRevision(), Incarnation: new(before.held[d].GetIncarnation()),
		}}}
	})
}

func (a *authorization) extend(d direction) *v1.Operation {
	return &v1.Operation{Call: &v1.Operation_Extend{Extend: &v1.ExtendRequest{
		Id: a.session.key.id(d), Until: &v1.ExtendRequest_Ttl{Ttl: durationpb.New(a.ttl)},
	}}}
}

func (a *authorization) grant(e *edge, o outcome, left time.Duration) *result {
	a.table.locked(func() {
		a.session.place(e)
		a.session.served, a.session.strayAfter = a.via, time.Time{}
		for d := range directions {
			a.session.saw(d, o.held[d])
		}
	})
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

// terminate answers a Session-Termination-Request. No peer asks twice, so a release that fails stays owed.
func (s *Server) terminate(ctx context.Context, call *session) *result {
	s.table.locked(func() { s.table.end(call, debts{release: true}) })
	call.replies = nil
	e := s.table.stateOf(call).edge
	if e == nil {
		var refused *result
		if e, refused = s.locate(ctx, call); refused != nil {
			if refused != sessionUnknown {
				s.table.locked(func() { call.lastsUntil(time.Now().Add(s.config.Lifetime)) })
			}
			return refused
		}
	}
	if o := e.apply(ctx, both(call.key.release)); !o.ok() {
		return e.refusalFor(o)
	}
	s.table.locked(func() { call.owed.release = false })
	return success
}
