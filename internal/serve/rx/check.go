package rx

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
)

// A stranded call waits for so long for a steward that does not answer, and asks so often.
const electionTime, movePause = 5 * time.Second, 500 * time.Millisecond

// check asks the edge how a session stands, and acts only on its answer. The gateway's memory and clock end no call,
// since another gateway may have renewed or changed it unseen.
func (s *Server) check(ctx context.Context, call *session, known state) {
	if known.pass != nil {
		s.pursuePass(ctx, call, known)
		return
	}
	c := checkup{Server: s, call: call, known: known, asked: time.Now()}
	c.found = known.edge.read(ctx, time.Time{}, call.key, known)
	why, again := c.judge(ctx)
	if why == "" && again == 0 && c.found.ok() && !s.table.stateOf(call).ended {
		again = c.pursueDoubt(ctx)
	}

	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	call.hesitated, call.awaitsQuota = c.hesitates, c.awaitsQuota
	switch {
	case call.ended, s.hasOutlivedBooking(call):
	case why != "":
		s.abort(call, why)
		call.owed.release = why == expired && c.found.ok() // It would have gone by itself, had the edge been able to shorten it.
	case again > 0:
		call.suspect(again)
	}
	if c.found.ok() {
		call.expires = c.found.ends
		call.doubts = slices.DeleteFunc(slices.Clone(call.doubts), func(seen sighting) bool { return slices.Contains(known.doubts, seen) })
	}
}

// checkup is one check of a session.
type checkup struct {
	*Server
	call        *session
	known       state // This is from before the question.
	asked       time.Time
	found       outcome
	hesitates   bool
	awaitsQuota time.Time
}

// judge returns the cause for an abort, or else how soon to ask again, or neither.
func (c *checkup) judge(ctx context.Context) (why cause, again time.Duration) {
	switch o := &c.found; {
	case o.isGone() && c.asked.Before(c.known.expires):
		return lost, 0
	case o.isGone() && c.known.hesitated:
		return expired, 0
	case o.isGone(): // A gateway that wakes from a pause has yet to read that the peer ended it.
		c.hesitates = true
		return "", settlingTime
	case !o.ok():
		return "", retryDebts
	case slices.Contains(c.known.strays, o.terms().stamp().tag):
		return "", c.undoStray(ctx)
	case !c.known.cut.IsZero() && !c.asked.Before(c.known.cut) && o.held[up].GetRevision() == c.known.legs[up].Revision:
		// The answer has just set the clock, from which this machine's may have drifted.
		if cut := c.known.edge.clock.hasMade(o.held[up]).when(changedAt(o.held[up]).Add(o.terms().stamp().ttl)); cut.Sub(c.asked) > clockError {
			return "", max(min(time.Until(cut), retryDebts), retryPause)
		}
		return expired, 0
	}
	if why, again = c.makeUp(ctx); why == "" && slices.ContainsFunc(c.found.held[:], (*v1.Reservation).GetStranded) {
		return c.judgeStranded(ctx)
	}
	return why, again
}

// undoStray releases what the peer was refused, unless another gateway grants it first.
func (c *checkup) undoStray(ctx context.Context) (again time.Duration) {
	if o := c.known.edge.applyUntil(ctx, time.Time{}, c.call.key.markAndRelease(undone, c.found.held[up].GetRevision())); !o.ok() {
		return retryDebts
	}
	c.table.locked(func() { c.abort(c.call, unconfirmed) })
	return 0
}

// makeUp has the edge record an update that was granted without that.
func (c *checkup) makeUp(ctx context.Context) (why cause, again time.Duration) {
	switch u, held := c.known.unwritten, c.found.terms(); {
	case u == nil:
	case u.From == c.found.held[up].GetRevision():
		o := c.known.edge.applyUntil(ctx, time.Time{}, c.call.key.modify(c.found, u.Terms))
		if !o.ok() {
			return "", retryDebts
		}
		c.noteWritten(c.call, o, u.Terms)
		c.table.locked(func() { c.call.grantedAs(o) })
	case u.Terms.stamp().hasPassed(held.stamp().latest) && !held.covers(u.Terms): // An earlier request was recorded in its place.
		return unconfirmed, 0
	}
	c.table.locked(func() { c.call.unwritten = nil })
	return "", 0
}

// judgeStranded spares the calls of an edge that is being retired. They read as stranded because it has no paths any more.
func (c *checkup) judgeStranded(ctx context.Context) (why cause, again time.Duration) {
	if c.onTrial(c.known.edge.id, c.found.held[up].GetClass()) {
		return "", retryDebts
	}
	isDown := func(link string) bool { return slices.Contains(c.losses.Load().GetDownLinks(), link) }
	switch own, err := c.known.edge.ownPlan(ctx); {
	case err != nil:
		return "", retryDebts
	case !own.draining && c.known.hesitated: // It has just been given paths again, and may not have moved the call yet.
		return "", settlingTime
	case !own.draining:
		return c.judgeMove(ctx)
	case slices.ContainsFunc(slices.Concat(c.found.held[up].GetLinks(), c.found.held[down].GetLinks()), isDown):
		return stranded, 0
	}
	c.hesitates = true
	return "", retryDebts
}

// judgeMove tells a route with no room from one whose steward is electing a leader. The least extension asks the edge for the move.
func (c *checkup) judgeMove(ctx context.Context) (why cause, again time.Duration) {
	o := c.known.edge.applyUntil(ctx, time.Time{}, both(func(d direction) *v1.Operation {
		r := c.found.held[d]
		later := &v1.ExtendRequest_ExpiresAt{ExpiresAt: timestamppb.New(r.GetExpiresAt().AsTime().Add(time.Millisecond))}
		return &v1.Operation{Call: &v1.Operation_Extend{Extend: &v1.ExtendRequest{Id: r.GetId(), Revision: r.GetRevision(), Until: later}}}
	}))
	switch since := cmp.Or(c.known.awaitsQuota, c.asked); {
	case o.ok() && !slices.ContainsFunc(o.held[:], (*v1.Reservation).GetStranded):
		return "", 0
	case (o.unsure || slices.Contains(passingReasons, o.rejection.GetReason())) && c.asked.Sub(since) < electionTime:
		c.awaitsQuota = since
		return "", movePause
	}
	return stranded, 0
}
