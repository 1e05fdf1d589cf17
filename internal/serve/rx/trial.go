package rx

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/serve/diameter"
)

// This file lets a call through whose rejection is only advice, and goes on asking for it. See journal/a-trial-mode.md.

// pass is what a peer has been granted beyond what its edge has booked. It is never modified. The names of its fields are the notebook's format.
type pass struct {
	Terms        terms
	Owner, Class string
	Ends         uptime
	From         uint64 // It builds on this revision of the reservation upward, or on none.
	Replaces     key    // The session of a proxy that has restarted is to be released as this one is admitted.
}

// onTrial goes by the gateway's directory, for what no rejection tells.
func (s *Server) onTrial(edge, class string) bool {
	nodes, _ := s.config.Fleet.Edges()
	i, listed := slices.BinarySearchFunc(nodes, edge, func(n *client.Node, id string) int { return cmp.Compare(n.ID, id) })
	return listed && nodes[i].OnTrial(class)
}

// mayBeUnbooked reports whether another gateway may have let a call of a subscriber through, of which no edge knows.
func (s *Server) mayBeUnbooked(subscriber netip.Addr) bool {
	id, err := s.config.Fleet.EdgeOf(subscriber)
	return err == nil && s.hasCallsOnTrial(id)
}

func (s *Server) hasCallsOnTrial(edge string) bool {
	return s.onTrial(edge, s.config.Class) || s.onTrial(edge, cmp.Or(s.config.EmergencyClass, s.config.Class))
}

// rememberUnbookedEnd gives a grave to a call that is terminated without a booking, since another gateway may have a pass for it and go on asking.
func (s *Server) rememberUnbookedEnd(call *session, unknown bool) {
	nodes, _ := s.config.Fleet.Edges()
	if known := s.table.stateOf(call); known.holds() || !slices.ContainsFunc(nodes, func(n *client.Node) bool { return s.hasCallsOnTrial(n.ID) }) {
		return
	}
	s.table.locked(func() {
		call.lastsUntil(time.Now().Add(s.config.Lifetime))
		call.owed.release = call.owed.release && (!unknown || call.holds())
	})
}

// isBookedAfterItsEnd reports whether an admit is the other gateway's, for such a call. It needs the table's lock.
func (s *Server) isBookedAfterItsEnd(call *session, r *v1.Reservation) bool {
	if call.legs[up].Revision != 0 || call.owed.abort != nil || !s.onTrial(call.edge.id, r.GetClass()) {
		return false
	}
	return call.ended || len(call.jobs) == 0 && call.pass == nil && s.table.graves.cover(call.key, 0)
}

// passFrom is the pass for terms that a booked call lacks.
func passFrom(booked outcome, wanted terms) pass {
	r := booked.held[up]
	return pass{Terms: wanted, Owner: r.GetOwner(), Class: r.GetClass(), From: r.GetRevision()}
}

// letThrough grants the whole lifetime. The notebook has the pass first, since nothing else knows of it.
func (a *authorization) letThrough(e *edge, p pass) *result {
	call := a.session
	a.table.locked(func() {
		p.Ends = a.table.uptimeAt(a.began.Add(a.ttl))
		call.place(e)
		call.pass, call.served, call.request, call.strays, call.unwritten = &p, a.via, a.wish.id, nil, nil
		if call.holds() {
			call.suspect(retryPause) // What it has booked may be renewed although it may not be raised.
		}
		call.suspect(retryDebts)
	})
	a.notebook.keep(call)
	a.metrics.advisory.Inc()
	return &result{code: diameter.Success, lifetime: max(a.left()-grace, time.Second)}
}

// changePass serves an update of a call that has a pass.
func (a *authorization) changePass(ctx context.Context, e *edge, p pass) *result {
	last := p.Terms.stamp()
	if slices.Index(last.applied, a.wish.digest) <= 0 { // Otherwise this is a copy, and others have followed the original.
		wanted, refused := p.Terms.after(a.wish)
		if refused != nil {
			return refused
		}
		next := last.after(a.wish)
		next.latest = a.wish.id
		p.Terms = wanted.stamped(next)
	}
	switch asked := a.askFor(ctx, e, a.session.key, &p, a.ttl); {
	case asked.superseded:
		a.table.locked(func() { a.session.pass = nil })
		return a.change(ctx, e)
	case asked.ok():
		a.noteWritten(a.session, asked.outcome, p.Terms)
		return a.grant(e, asked.outcome, a.left(), nil)
	case asked.rejection.GetAdvisory(), asked.rejection == nil && a.onTrial(e.id, p.Class):
		return a.letThrough(e, p)
	default:
		return e.refusalFor(asked.outcome)
	}
}

// asking is what came of asking for a pass's terms.
type asking struct {
	outcome
	superseded bool // Another gateway has recorded a request that the pass does not know.
	opened     bool // The call had no reservations.
	covered    bool // Its reservations have the terms, if not the time.
}

// askFor has the edge book what a pass lacks, for so long.
func (s *Server) askFor(ctx context.Context, e *edge, k key, p *pass, left time.Duration) asking {
	once := func(operations []*v1.Operation) outcome { return e.applyUntil(ctx, time.Time{}, operations) }
	found, ttl := once(both(k.get)), durationpb.New(left)
	switch {
	case found.isGone():
		return asking{opened: true, outcome: once(append(predecessor{key: p.Replaces}.release(), s.reserve(k, p, ttl, durationpb.New(quotaWait))...))}
	case !found.ok():
		return asking{outcome: found}
	case found.held[up].GetRevision() != p.From && !slices.Contains(p.Terms.stamp().applied, found.terms().stamp().last()):
		return asking{outcome: found, superseded: true}
	}
	asked := asking{outcome: found}
	if found.terms() != p.Terms {
		asked.outcome = once(k.modify(found, p.Terms))
	}
	if asked.covered = asked.ok() || found.terms().covers(p.Terms); time.Until(found.ends) < left-clockError {
		extended := once(both(func(d direction) *v1.Operation {
			return &v1.Operation{Call: &v1.Operation_Extend{Extend: &v1.ExtendRequest{Id: k.id(d), Until: &v1.ExtendRequest_Ttl{Ttl: ttl}}}}
		}))
		if asked.ok() {
			asked.outcome = extended
		}
	}
	return asked
}

// reserve admits both directions of a call.
func (s *Server) reserve(k key, p *pass, ttl, wait *durationpb.Duration) []*v1.Operation {
	paths := [directions]string{s.config.UpPath, s.config.DownPath}
	return both(func(d direction) *v1.Operation {
		return &v1.Operation{Call: &v1.Operation_Reserve{Reserve: &v1.ReserveRequest{
			Id: k.id(d), Path: paths[d], Kbps: p.Terms[d].Kbps, Group: p.Terms[d].Group, Class: p.Class, Owner: p.Owner, Ttl: ttl, Wait: wait,
		}}}
	})
}

// pursuePass is check for a call that has a pass. One that runs out aborts nothing, since another gateway may have renewed the call.
func (s *Server) pursuePass(ctx context.Context, call *session, known state) {
	p := known.pass
	left := time.Duration(p.Ends - s.table.uptimeAt(time.Now()))
	asked := asking{superseded: true}
	if left > grace {
		asked = s.askFor(ctx, known.edge, call.key, p, min(left, s.config.Fleet.MaxTTL()))
	}
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	switch reason := asked.rejection.GetReason(); {
	case call.ended:
		call.owed.release = call.owed.release || asked.opened && call.owed.abort == nil
	case asked.superseded:
		call.pass = nil
	case asked.ok():
		call.pass, call.wrote = nil, p.Terms.stamp().tag
		if call.grantedAs(asked.outcome); asked.opened { // Its peer may have ended it at another gateway.
			call.doubt = doubt{on: call.served}
		}
	case asked.rejection == nil, asked.rejection.GetAdvisory(), reason == v1.Reason_REASON_QUOTA_ON_ITS_WAY, reason == v1.Reason_REASON_CATCHING_UP:
	case asked.covered:
		call.pass = nil
	default:
		s.abort(call, enforced)
	}
	call.suspect(min(retryDebts, max(left/4, movePause)))
}

// outlivesBooking takes the expiry of a reservation, and reports whether its call may go on. If another gateway served it last,
// that one may have a pass, and otherwise aborts it. It needs the table's lock.
func (s *Server) outlivesBooking(call *session, d direction, r *v1.Reservation) bool {
	if call.ended || call.pass == nil && (call.granted || !s.onTrial(call.edge.id, r.GetClass())) {
		return false
	}
	call.legs[d], call.doubts = leg{}, nil
	return true
}

// hasOutlivedBooking is for a check that has crossed that.
func (s *Server) hasOutlivedBooking(call *session) bool {
	return call.legs == [directions]leg{} && !call.expires.IsZero() && s.hasCallsOnTrial(call.edge.id)
}
