package rx

import (
	"context"
	"time"

	v1 "headroom/api/headroomv1"
)

// overNote is on each release of a session whose peer knows that it has ended. It tells the other gateways not to abort it.
const overNote = 1

// terminate answers a Session-Termination-Request. No peer asks twice, so a release that fails stays owed.
func (s *Server) terminate(ctx context.Context, call *session) *result {
	s.table.locked(func() { s.table.end(call, debts{release: true}) })
	call.replies = nil
	var refused *result
	known := s.table.stateOf(call)
	if known.granted { // Below feature version 8 its release has no note, so after a crash it would pass for somebody else's.
		s.notebook.keep(call)
	}
	e := known.edge
	if e == nil {
		e, refused = s.locate(ctx, call)
	}
	s.rememberUnbookedEnd(call, refused == sessionUnknown)
	if refused == nil {
		o := s.release(ctx, time.Now().Add(retryTime), e, call)
		if o.ok() {
			return success
		}
		refused = e.refusalFor(o)
	}
	if refused != sessionUnknown {
		s.table.locked(func() { call.lastsUntil(time.Now().Add(s.config.Lifetime)) }) // Another gateway may have renewed it unseen.
		s.notebook.keep(call)
	}
	return refused
}

// release frees a session. An edge below feature version 8 drops the note, so one that another gateway has granted last is also marked,
// unless the edge refuses that.
func (s *Server) release(ctx context.Context, lastTry time.Time, e *edge, call *session) (o outcome) {
	plain := s.table.stateOf(call).granted
	if !plain {
		o = e.applyUntil(ctx, lastTry, call.key.markAndRelease(over, 0))
		if o.rejection != nil && lastTry.IsZero() { // An edge that has just started takes a moment to check in.
			o = e.apply(ctx, call.key.markAndRelease(over, 0))
		}
		plain = !o.ok() && (o.culprit >= 0 || !o.unsure)
	}
	if plain {
		o = e.applyUntil(ctx, lastTry, call.key.release(overNote))
	}
	if o.ok() {
		s.table.locked(func() { call.owed.release = false })
	}
	return o
}

// markAndRelease takes effect only at one revision of the reservation upward, or with zero at any.
func (k key) markAndRelease(why ending, revision uint64) []*v1.Operation {
	mark := &v1.ModifyRequest{Id: k.id(up), Group: new(why.group()), Revision: revision, Wait: noWait}
	return append([]*v1.Operation{{Call: &v1.Operation_Modify{Modify: mark}}}, k.release(0)...)
}

// noteRelease tells a gateway's release from somebody else's. It needs the table's lock.
func (s *Server) noteRelease(call *session, d direction, event *v1.Event) {
	r, was := event.Reservation, call.legs[d]
	call.legs[d].live = false
	switch at := event.At.AsTime(); {
	case call.ended:
	case event.GetNote() == overNote, over.marks(r.GetGroup()):
		s.table.end(call, debts{})
	case undone.marks(r.GetGroup()):
		s.noteUndoing(call, r)
	case was == leg{} && !call.holds(): // This is the rest of one that was undone, or one that was never seen.
	case call.granted && r.GetRevision() == was.Revision: // Any other gateway would have marked it.
		s.abort(call, released)
	case call.holds():
		call.halved = at
		call.suspect(settlingTime)
	case at.Equal(call.halved): // Both went in one step. The gateway that granted it knows whose that was.
		s.table.end(call, debts{})
	default:
		s.abort(call, released)
	}
}

// noteUndoing leaves the session open to another attempt, unless the refused admit has stood in the place of a call that the edge lost.
func (s *Server) noteUndoing(call *session, r *v1.Reservation) {
	switch seen := call.legs[up]; {
	case call.granted, len(call.doubts) > 0, seen.Revision != 0 && !seen.isOf(r):
		s.abort(call, lost)
	case len(call.strays) > 0:
		s.abort(call, unconfirmed)
	default:
		call.legs = [directions]leg{}
	}
}
