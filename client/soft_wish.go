package client

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/host/stopwatch"
)

// This file asks for one wish of a SoftSession, and renews it.

// softWish has the times of a wish, by the stopwatch. Each is zero for none.
type softWish struct {
	terms  *v1.EnsureRequest
	until  time.Time       // It is given up then.
	booked time.Time       // The booking ends then,
	expiry time.Time       // and the edge states this by its own clock.
	moved  bool            // It has freed room at another edge, which takes a moment to reach this one.
	first  *v1.Reservation // This was the first answer to it that showed the present links.
}

const (
	softLeap  = 1 << 32 // Calls that a box made before its restart may yet arrive, with sequences up to this far above the edge's.
	softAge   = 1 << 42 // No clock is so many milliseconds behind.
	softLooks = 3       // Late calls of its own may get in the way of a wish so often.
)

var errSoftTimeout = reason.TimedOut.New("the edge did not answer in time")

// timeout bounds each call.
func (s *SoftSession) timeout() time.Duration { return min(2*time.Second, s.options.TTL/6) }

// keep returns why a wish has ended, or nil if the caller has ended it.
func (s *SoftSession) keep(terms *v1.EnsureRequest) (err error) {
	s.raiseSequence()
	w := &softWish{terms: terms, until: stopwatch.Now().Add(s.options.Patience)}
	if s.ours && !sameHolder(s.asked, terms) {
		s.former = s.asked
	}
	for looks := 0; s.lasts(w); {
		sent, overdue := stopwatch.Now(), reason.Of(err) == reason.Overdue && s.status.Playing == nil
		// Its old reservation is in the way after a blackout, or if that has another holder. Nothing flows on it.
		clears := s.ours && (overdue || s.holds() && !sameHolder(s.asked, terms))
		var answer *v1.EnsureResponse
		var failure error
		if clears {
			failure = s.clear(w, overdue)
		} else {
			answer, failure = s.ensure(w, s.sequence)
		}
		if reason.Of(failure) == reason.IDInUse && (s.played == nil || s.former != nil) && looks < softLooks {
			if failure = s.look(w, failure); failure == nil {
				looks++
				continue
			}
		}
		if !s.lasts(w) {
			break
		}
		if clears && !mayPass(failure) {
			s.ours, s.heldUntil = false, time.Time{}
			continue
		}
		if answer.GetOutdated() && s.played == nil && answer.GetSequence() <= math.MaxUint64-softLeap { // This box has restarted, with a clock that is behind.
			s.sequence = answer.GetSequence() + softLeap
			continue
		}
		if err = failure; err == nil {
			err = s.weigh(w, answer, sent)
		}
		if s.ours = !isAnothers(err); isOver(err) {
			s.heldUntil = time.Time{}
		}
		if overdue && reason.Of(err) == reason.Overdue { // The Release was below the edge's sequence, which this error does not show.
			s.sequence += softAge
		}
		if isOver(err) || err != nil && s.status.Playing == nil && !mayPass(err) && (!w.moved || answer.GetRejected() == nil) {
			return err
		}
		s.sleep(w, s.pause(w, err), nil)
	}
	if stopwatch.Now().Before(w.until) {
		return nil
	}
	return cmp.Or(err, errSoftTimeout)
}

func (s *SoftSession) lasts(w *softWish) bool {
	return stopwatch.Now().Before(w.until) && !s.interrupted()
}

func (s *SoftSession) pause(w *softWish, err error) time.Duration {
	const longestOnAdvice, afterRejection = 10 * time.Second, 20 * time.Millisecond
	least := s.timeout() / 8
	switch _, rejected := errors.AsType[*RejectedError](err); {
	case err == nil && s.status.Advice != nil:
		return min(w.until.Sub(stopwatch.Now())/3, longestOnAdvice)
	case err == nil:
		return w.until.Sub(stopwatch.Now()) / 3
	case rejected:
		least = afterRejection
	}
	pause := max(least, w.booked.Sub(stopwatch.Now())/8, time.Millisecond)
	return pause + rand.N(pause) // Boxes that fail together must not return together.
}

func (s *SoftSession) weigh(w *softWish, answer *v1.EnsureResponse, sent time.Time) (err error) {
	if answer.GetOutdated() {
		return &OutdatedError{answer.GetSequence(), standingIn(answer)}
	}
	held, now := cmp.Or(answer.GetAdmitted(), answer.GetStanding()), stopwatch.Now()
	if held != nil || !answer.GetRejected().GetEarlierMayBeLive() {
		s.heldUntil = endOf(answer, sent)
	}
	rate := coveredRate(w.asFirstNamed(held), w.terms)
	if s.unwished = held != nil && rate == 0; rate > 0 {
		if rate < held.Kbps { // A lower rate has been rejected, and a repeat is not weighed again.
			held.Kbps = rate
			s.raiseSequence()
		}
		w.book(held, s.heldUntil.Add(-s.timeout()/4))
	} else if held != nil || !w.booked.After(now) || answer.GetRejected() != nil && !answer.GetRejected().GetEarlierMayBeLive() {
		held, w.booked, w.expiry = nil, time.Time{}, time.Time{}
		s.raiseSequence() // A repeat is not weighed again.
	}
	if rejection := answer.GetRejected(); rejection.GetAdvisory() {
		w.until = slices.MaxFunc([]time.Time{w.booked, sent.Add(s.options.TTL)}, time.Time.Compare)
		s.play(SoftStatus{Playing: w.terms, Reservation: held, Advice: rejection})
		return nil
	} else if rejection != nil {
		err = rejectedError(rejection)
	}
	switch {
	case w.booked.After(now):
		w.until = w.booked
		s.play(SoftStatus{Playing: w.terms, Reservation: cmp.Or(held, s.status.Reservation)})
		return err
	case s.status.Advice != nil && mayPass(err):
		w.until = now.Add(min(w.until.Sub(now), s.options.Patience))
	case s.status.Playing != nil:
		w.until = time.Time{}
	}
	return cmp.Or(err, ErrNotHeld)
}

// asFirstNamed undoes any renaming of links while the wish plays, by their key.
func (w *softWish) asFirstNamed(held *v1.Reservation) *v1.Reservation {
	if held.GetLinksKey() == "" {
		return held
	}
	if held.GetLinksKey() != w.first.GetLinksKey() {
		w.first = held
	}
	named := proto.CloneOf(held)
	named.Links = w.first.Links
	return named
}

// Two clocks may run apart by one part in so many.
const softDriftPart = 1000

// endOf is when the reservation that an answer shows ends, at the earliest.
func endOf(answer *v1.EnsureResponse, sent time.Time) time.Time {
	left := answer.GetExpiresIn().AsDuration()
	return sent.Add(left - left/softDriftPart)
}

// book moves the booking no further than the stated expiry has moved, since an edge that was frozen grants less than it thinks.
func (w *softWish) book(held *v1.Reservation, until time.Time) {
	expiry := held.ExpiresAt.AsTime()
	if moved := expiry.Sub(w.expiry); !w.expiry.IsZero() && moved >= 0 {
		until = w.booked.Add(min(until.Sub(w.booked), moved+moved/softDriftPart))
	}
	w.booked, w.expiry = until, expiry
}

func (s *SoftSession) raiseSequence() {
	s.sequence = max(s.sequence+1, uint64(max(0, time.Now().UnixMilli())))
}

// sleep waits in slices, since a timer does not count a suspension.
func (s *SoftSession) sleep(w *softWish, d time.Duration, done <-chan struct{}) {
	for end := stopwatch.Now().Add(d); s.lasts(w) && stopwatch.Now().Before(end); {
		select {
		case <-done:
			return
		case <-s.wake:
		case <-time.After(min(end.Sub(stopwatch.Now()), w.until.Sub(stopwatch.Now()), wakeCheck)):
		}
	}
}

// mayPass reports whether asking again may succeed within moments.
func mayPass(err error) bool {
	if rejected, ok := errors.AsType[*RejectedError](err); ok {
		return slices.Contains([]v1.Reason{v1.Reason_REASON_QUOTA_ON_ITS_WAY, v1.Reason_REASON_CATCHING_UP, v1.Reason_REASON_REJECTED_BEFORE}, rejected.Reason)
	}
	return cutShort(err) || reason.Of(err) == reason.Overloaded
}

func isAnothers(err error) bool {
	_, outdated := errors.AsType[*OutdatedError](err)
	return outdated || reason.Of(err) == reason.IDInUse
}

// isOver reports whether somebody else has taken or ended the id.
func isOver(err error) bool {
	return isAnothers(err) || reason.Of(err) == reason.IDEnded || reason.Of(err) == reason.MaybeLost
}
