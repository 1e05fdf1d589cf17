package client

import (
	"container/list"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/host/stopwatch"
)

// A renewal that the edge refuses is repeated after a quarter of the time that is left, within these bounds.
const (
	shortestPause = 20 * time.Millisecond
	longestPause  = 2 * time.Second
)

// step is what a session sends next. Every step is one operation, so that a lost disk, which takes
// all sessions off the usual one, is also mended in batches.
type step uint8

const (
	extend       step = iota
	reserveAgain      // The edge has lost the reservation.
	putBack           // The edge has lost a Modify. The renewal counts only once the terms are back.
	look              // An extend was refused, maybe for terms that a lost Modify had replaced.
	shutOut           // The owner's Modify went unanswered. One that keeps the terms moves the revision, so that it cannot land later.
	askAnew           // It has no reservation, and goes on by an advisory rejection.
)

// endsWith reports whether a step's error means that the edge has no such reservation, and will not admit it again.
func (s step) endsWith(err error) bool {
	switch status.Code(err) {
	case codes.NotFound:
		return true
	case codes.DataLoss, codes.AlreadyExists, codes.InvalidArgument, codes.PermissionDenied:
		return s == reserveAgain
	}
	return false
}

// renewal is where one session stands. The renewer's lock guards it.
type renewal struct {
	until   time.Time // The reservation is held until then.
	due     time.Time
	expiry  *time.Timer // A timer of its own reports the loss, whatever a call is doing.
	failure error       // Why the last step failed, if it did.
	refused bool        // The edge has turned it away since it was last renewed.
	excuse  excuse

	first uint64 // The session began at this revision.
	terms terms
	clock stopwatch.EdgeClock

	// An edge that was behind this machine's wall clock may leap to it. Steps that are sent before leapsBy allow for that.
	wall    stopwatch.EdgeClock
	leapsBy time.Time

	step     step
	ttl      time.Duration // What the next extend asks for. A cut-off edge may grant less than the session's.
	named    uint64        // The latest revision when the last step was sent.
	extended time.Time     // What until becomes after putBack.

	open, shutting *v1.Reservation // A Modify from the first may still land. The last shutOut was for the second.
	unseen         []uint64        // One from each of these revisions may too. A shutOut has to wait until a renewal shows their terms.
	outdated       bool            // The step that is under way may show the reservation from before the owner's Modify.
	modifying      bool            // The owner's Modify is under way, and a shutOut would pass for somebody else's change.
	crossed        bool            // A reserveAgain or putBack has gone out during that Modify, with the terms from before it.
	shutPause      time.Duration   // How long to rest after the next renewal, if open is still set.

	queue   *queue // Nil while a step is under way, and after the end.
	index   int
	line    *linkLine // Nil unless its queue has turns.
	arrival *list.Element
}

// obstacle is the link that rejected the last step, or "".
func (r *renewal) obstacle() string {
	if rejected, ok := errors.AsType[*RejectedError](r.failure); ok {
		return rejected.Link
	}
	return ""
}

// operation returns the next step. Each names a revision, so it may cross the owner's own Modify or Release.
func (s *Session) operation() *v1.Operation {
	r := &s.renewal
	if wish := r.excuse.wish; wish != nil {
		r.step, r.outdated, r.excuse.mayHold = askAnew, false, true
		return &v1.Operation{Call: &v1.Operation_Reserve{Reserve: wish}}
	}
	if r.named != r.terms.Revision { // The owner has set the terms meanwhile, so there may be nothing to mend.
		r.step, r.named = extend, r.terms.Revision
	}
	switch r.outdated = false; {
	case r.step == shutOut: // Whatever came of it, the renewal is next, and shows which Modify came first.
		r.step = extend
	case r.step == extend && r.open != nil && !r.modifying:
		r.step, r.shutting = shutOut, r.open
	}
	r.crossed = r.crossed || r.modifying && (r.step == reserveAgain || r.step == putBack)
	noWait := new(durationpb.Duration) // The topology's would hold up the batch.
	switch r.step {
	case reserveAgain:
		request := r.terms.reserveAgain(s.ttl)
		request.Wait = noWait
		return &v1.Operation{Call: &v1.Operation_Reserve{Reserve: request}}
	case putBack:
		return &v1.Operation{Call: &v1.Operation_Modify{Modify: r.terms.change(s.Reservation(), &v1.ModifyRequest{Wait: noWait})}}
	case shutOut:
		return &v1.Operation{Call: &v1.Operation_Modify{Modify: startingAt(r.open, &v1.ModifyRequest{Kbps: &r.open.Kbps, Wait: noWait})}}
	case look:
		return &v1.Operation{Call: &v1.Operation_Get{Get: &v1.GetRequest{Id: r.terms.Id, Tenant: r.terms.Tenant}}}
	}
	return &v1.Operation{Call: &v1.Operation_Extend{Extend: r.terms.extension(r.ttl)}}
}

// settle takes the outcome of a step that was sent at some time, and says how long to wait before the next.
func (s *Session) settle(sent time.Time, shown *v1.Reservation, err error) time.Duration {
	r := &s.renewal
	if r.step == shutOut {
		if r.open == r.shutting && (err == nil || status.Code(err) == codes.Aborted) {
			r.open = nil
		}
		return 0
	}
	if r.step == look && err == nil {
		s.afterLook(shown)
		return 0
	}
	if r.failure = err; err != nil {
		return s.afterFailure(err)
	}
	switch r.step {
	case extend:
		r.extended = s.extendedUntil(sent, r.ttl, shown)
	case reserveAgain:
		r.extended = s.heldUntil(sent, s.ttl, shown)
	case putBack: // It keeps the expiry, unless the edge has lost that too.
		s.see(shown, r.named)
		return s.renewed(earlier(r.extended, s.heldUntil(sent, s.ttl, shown)))
	}
	if r.lacksChange(shown) {
		s.showRestored(shown)
		r.step = putBack
		return 0
	}
	s.see(shown, 0)
	return s.renewed(r.extended)
}

// lacksChange reports whether the session must state its terms again.
func (r *renewal) lacksChange(shown *v1.Reservation) bool {
	switch {
	case r.named != r.terms.Revision: // The owner has set them since the step was sent.
		return false
	case shown.Revision < r.named:
		return true
	case r.modifying, r.open != nil: // Other terms may be the owner's own.
		return false
	}
	// A late copy of an old Modify may have landed on the restored reservation, with a revision that looks new.
	return r.terms.mayBeLostIn(shown) && !r.terms.areThoseOf(shown)
}

// afterLook picks the next step. A Get names no revision, so it may show another holder's reservation, which an extend finds out.
func (s *Session) afterLook(shown *v1.Reservation) {
	r := &s.renewal
	r.step = extend
	if r.lacksChange(shown) && call.Revision(shown.Revision).SameLife(call.Revision(r.named)) {
		s.showRestored(shown)
		r.step, r.extended = putBack, r.until
	}
}

// showRestored takes a reservation that lacks a change. It may lack renewals too.
func (s *Session) showRestored(shown *v1.Reservation) {
	s.shown.Store(shown)
	s.client.renewer.shorten(s, shown.ExpiresAt.AsTime())
}

// see takes a reservation from an answer. Answers may overtake each other, so a lower revision is left out, unless it
// comes from a Modify that replaces the latest: an edge that has lost many quick changes may count on from below them.
func (s *Session) see(shown *v1.Reservation, replaces uint64) {
	if t := &s.renewal.terms; shown.Revision >= t.Revision || replaces == t.Revision {
		t.Reservation = shown
		s.shown.Store(shown)
	}
	s.renewal.keepOpen(s.renewal.open)
}

// keepOpen notes that a Modify from a reservation may still land, unless the session has seen a later revision.
// A shutOut would then do nothing, or hide the loss of that revision.
func (r *renewal) keepOpen(from *v1.Reservation) {
	if r.open = from; from.GetRevision() < r.terms.Revision {
		r.open = nil
	}
	if r.open == nil && slices.Contains(r.unseen, r.terms.Revision) {
		r.open = r.terms.Reservation
	}
	r.unseen = slices.DeleteFunc(r.unseen, func(revision uint64) bool { return revision <= r.terms.Revision })
}

// heldUntil is the earliest that a reservation may expire, if the request that shows it asked for a ttl.
func (s *Session) heldUntil(sent time.Time, ttl time.Duration, shown *v1.Reservation) time.Time {
	stated, _ := s.renewal.clock.When(shown.ExpiresAt.AsTime())
	if r := &s.renewal; sent.Before(r.leapsBy) {
		byWall, _ := r.wall.When(shown.ExpiresAt.AsTime())
		stated = earlier(stated, byWall)
	}
	return earlier(stated, sent.Add(ttl))
}

// extendedUntil is heldUntil for an Extend that has just been answered, which also tells the edge's time.
func (s *Session) extendedUntil(sent time.Time, ttl time.Duration, shown *v1.Reservation) time.Time {
	s.renewal.clock.Observe(shown.ExpiresAt.AsTime().Add(-ttl), sent, s.client.renewer.now())
	return s.heldUntil(sent, ttl, shown)
}

func (s *Session) renewed(until time.Time) time.Duration {
	r := &s.renewal
	r.until, r.step, r.ttl, r.refused = until, extend, s.ttl, false
	r.excuse.advice, r.excuse.until = nil, time.Time{}
	left := s.client.renewer.setExpiry(s)
	pause := left / 3
	if r.open != nil {
		pause = min(pause, r.shutPause)
		r.shutPause = 2*pause + time.Second
	}
	return jitter(pause)
}

// afterFailure picks the next step. The reservation is still held until its expiry, so there is time to try again.
func (s *Session) afterFailure(err error) time.Duration {
	r := &s.renewal
	left := s.client.renewer.timeTo(r.until)
	rejected, _ := errors.AsType[*RejectedError](err)
	cutOff := rejected != nil && rejected.Reason == v1.Reason_REASON_CUT_OFF
	if r.step != reserveAgain && status.Code(err) == codes.DataLoss {
		r.step = reserveAgain
		return 0
	}
	r.refused = true
	if gain := r.ttl - left; r.step == extend && cutOff && gain >= s.ttl/16 { // Such an edge may still promise an earlier expiry.
		r.ttl -= gain / 2
		return 0
	}
	r.ttl = s.ttl
	pause := min(max(left/4, shortestPause), longestPause)
	wait, soon := retryWait(err, lastPause)
	switch refused := rejected != nil || status.Code(err) == codes.FailedPrecondition; {
	case r.step == extend && refused && r.terms.Revision != r.first:
		r.step = look
	case !soon:
		r.step = extend // What the edge holds may change during a long refusal, and an extend finds that out.
	}
	if soon {
		return min(wait, pause)
	}
	return jitter(pause)
}

// jitter spreads out the sessions that began, or began to fail, together.
func jitter(d time.Duration) time.Duration { return d - time.Duration(rand.Float64()*float64(d)/5) }

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
