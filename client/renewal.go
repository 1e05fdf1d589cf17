package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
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
)

// renewal is where one session stands. The renewer's lock guards it.
type renewal struct {
	until   time.Time // The reservation is held until then.
	due     time.Time
	expiry  *time.Timer // A timer of its own reports the loss, whatever a call is doing.
	failure error       // Why the last step failed, if it did.

	step     step
	ttl      time.Duration   // What the next extend asks for. A cut-off edge may grant less than the session's.
	was      *v1.Reservation // The terms that the owner had when the last extend was sent.
	back     *v1.ModifyRequest
	extended time.Time // What until becomes after putBack.

	queue *queue // Nil while a step is under way, and after the end.
	index int
}

// operation returns the next step, or nil if that must wait for the owner's own Modify.
// Unless the step is extend, it fills s.changing until settle.
func (s *Session) operation() *v1.Operation {
	r := &s.renewal
	if r.step != extend {
		select {
		case s.changing <- struct{}{}:
		default:
			return nil
		}
		// Without a wait of their own these would take the topology's, and hold up the batch.
		switch {
		case s.Reservation() != r.was: // The owner has set the terms meanwhile, so there may be nothing to mend.
			r.step = extend
			<-s.changing
		case r.step == reserveAgain:
			request := s.latestTerms()
			request.Wait = new(durationpb.Duration)
			return &v1.Operation{Call: &v1.Operation_Reserve{Reserve: request}}
		default:
			r.back.Wait = new(durationpb.Duration)
			return &v1.Operation{Call: &v1.Operation_Modify{Modify: r.back}}
		}
	}
	r.was = s.Reservation()
	return &v1.Operation{Call: &v1.Operation_Extend{Extend: &v1.ExtendRequest{Id: r.was.Id, Until: &v1.ExtendRequest_Ttl{Ttl: durationpb.New(r.ttl)}}}}
}

// settle takes the outcome of a step that was sent at some time, and says how long to wait before the next.
func (s *Session) settle(sent time.Time, shown *v1.Reservation, err error) time.Duration {
	r := &s.renewal
	if r.step != extend {
		defer func() { <-s.changing }()
	}
	r.failure = err
	switch {
	case err != nil:
		return s.afterFailure(err)
	case r.step == reserveAgain:
		s.latest.Store(shown)
		return s.renewed(s.heldUntil(sent, shown))
	case r.step == putBack:
		s.latest.Store(shown)
		return s.renewed(r.extended)
	}
	if r.back = changeBack(r.was, shown); r.back != nil {
		r.step, r.extended = putBack, sent.Add(r.ttl)
		return 0
	}
	s.latest.CompareAndSwap(r.was, shown) // If a Modify was answered meanwhile, its terms may be the newer.
	return s.renewed(sent.Add(r.ttl))
}

func (s *Session) renewed(until time.Time) time.Duration {
	r := &s.renewal
	r.until, r.step, r.ttl, r.was, r.back = until, extend, s.ttl, nil, nil
	r.expiry.Reset(time.Until(until))
	return jitter(time.Until(until) / 3)
}

// afterFailure picks the next step. The reservation is still held until its expiry, so there is time to try again.
func (s *Session) afterFailure(err error) time.Duration {
	r := &s.renewal
	left := time.Until(r.until)
	rejected, _ := errors.AsType[*RejectedError](err)
	cutOff := rejected != nil && rejected.Reason == v1.Reason_REASON_CUT_OFF
	switch gain := r.ttl - left; {
	case r.step != reserveAgain && status.Code(err) == codes.DataLoss:
		r.step = reserveAgain
		return 0
	case r.step == extend && cutOff && gain >= s.ttl/16: // Such an edge may still promise an earlier expiry.
		r.ttl -= gain / 2
		return 0
	}
	r.ttl = s.ttl
	pause := min(max(left/4, shortestPause), longestPause)
	if wait, passing := retryWait(err, lastPause); passing {
		return min(wait, pause)
	}
	r.step = extend // What the edge holds may change during a long refusal, and an extend finds that out.
	return jitter(pause)
}

// changeBack returns the request that turns a reservation's terms back into what they were, or nil if they are the same.
func changeBack(was, now *v1.Reservation) *v1.ModifyRequest {
	back := &v1.ModifyRequest{Id: was.Id, Kbps: &was.Kbps, Group: &was.Group}
	switch {
	case was.Path == "" && (now.Path != "" || !slices.Equal(was.Links, now.Links)):
		back.Links = was.Links
	case was.Path != now.Path: // The links of one path differ once the edge has moved the reservation.
		back.Path = was.Path
	case was.Kbps == now.Kbps && was.Group == now.Group:
		return nil
	}
	return back
}

// jitter spreads out the sessions that began, or began to fail, together.
func jitter(d time.Duration) time.Duration { return d - time.Duration(rand.Float64()*float64(d)/5) }
