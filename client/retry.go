package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
)

// RejectedError is an edge's refusal to admit. Nothing was taken, unless EarlierMayBeLive is set.
type RejectedError struct {
	Reason     v1.Reason
	Link       string
	Class      string // Set if a class's limit stood in the way, and not the link's capacity.
	RetryAfter time.Duration
	Limit      v1.Limit // With REASON_OVER_LIMIT, it says whose limit is full.

	// EarlierMayBeLive says that the edge cannot speak for earlier attempts with this id, of which a call may have made several.
	// Repeat the call, or release the id.
	EarlierMayBeLive bool

	// Advisory says that the topology has enforce: false here. Nothing was booked, but the traffic is to go ahead. A Session sees to that by itself.
	Advisory bool

	Standing Standing // Only Ensure sets it.
}

// NeverFits reports whether the rate is above the link's whole capacity, or above a whole limit.
func (e *RejectedError) NeverFits() bool {
	return (e.Reason == v1.Reason_REASON_LINK_FULL || e.Reason == v1.Reason_REASON_OVER_LIMIT) && e.RetryAfter == 0
}

func (e *RejectedError) Error() string {
	if e.Link == "" {
		return fmt.Sprintf("rejected: %s; retry after %s", e.Reason, e.RetryAfter)
	}
	where := fmt.Sprintf("link %q", e.Link)
	if e.Class != "" {
		where += fmt.Sprintf(", at the limit of class %q", e.Class)
	}
	if e.NeverFits() {
		return fmt.Sprintf("rejected on %s: %s; the rate can never fit", where, e.Reason)
	}
	return fmt.Sprintf("rejected on %s: %s; retry after %s", where, e.Reason, e.RetryAfter)
}

func rejectedError(r *v1.Rejection) *RejectedError {
	return &RejectedError{
		Reason: r.Reason, Link: r.Link, Class: r.Class, RetryAfter: r.RetryAfter.AsDuration(), Limit: r.GetLimit(), Advisory: r.GetAdvisory(),
		EarlierMayBeLive: r.GetEarlierMayBeLive() || r.Reason == v1.Reason_REASON_CATCHING_UP, // During an upgrade, an edge of 0.8.0 says it only by the reason.
	}
}

type decision interface {
	GetAdmitted() *v1.Reservation
	GetRejected() *v1.Rejection
}

// MayHaveTakenEffect reports whether a call that failed with this error may have been applied, or may be yet.
func MayHaveTakenEffect(err error) bool {
	_, open := errors.AsType[openOutcomeError](err)
	return open || cutShort(err) || status.Code(err) == codes.Aborted
}

// openOutcomeError is a call's last error, which says nothing of an earlier attempt that went unanswered.
type openOutcomeError struct{ remarkedError }

// cutShort reports whether an error may stand for an answer that never came. A proxy that loses its edge or tires of a
// call ends it with any of these: gRPC reports a reset as Internal or Canceled, and HTTP status 500 as Unknown.
func cutShort(err error) bool {
	s, isStatus := status.FromError(err)
	return isStatus && slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.Internal, codes.Unknown}, s.Code())
}

// attempts is what became of those of one call.
type attempts struct {
	sent       time.Time // The last was sent then.
	unanswered error     // One ended so after it was sent, and may still be on its way.
}

// attemptsBefore is for the further steps of a call whose first step has failed.
func attemptsBefore(first error) *attempts {
	if MayHaveTakenEffect(first) {
		return &attempts{unanswered: first}
	}
	return new(attempts)
}

// failure is a call's error, given the last that it met. A refusal says that nothing was taken, which an attempt that is still
// on its way could make untrue. So after one of those it becomes codes.Unavailable, and other errors leave the outcome open.
func (tried *attempts) failure(last error) error {
	if last == nil || tried.unanswered == nil {
		return last
	}
	_, rejected := errors.AsType[*RejectedError](last)
	switch code, earlier := status.Code(last), status.Convert(tried.unanswered).Message(); {
	case rejected, code == codes.ResourceExhausted:
		return status.Errorf(codes.Unavailable, "one attempt may yet take effect (%s), although the next was refused (%s)", earlier, status.Convert(last).Message())
	case MayHaveTakenEffect(last), code == codes.AlreadyExists: // Another's reservation shuts the attempt out, and must not be released.
		return last
	default:
		return openOutcomeError{remarkedError{last, fmt.Sprintf(" (an earlier attempt went unanswered, and may have taken effect: %s)", earlier)}}
	}
}

type method[Q, A any] func(context.Context, Q, ...grpc.CallOption) (A, error)

// attempt sends a request once.
func attempt[Q, A any](ctx context.Context, tried *attempts, call method[Q, A], request Q) (A, error) {
	var reached peer.Peer
	tried.sent = time.Now()
	answer, err := call(ctx, request, grpc.Peer(&reached))
	if cutShort(err) && reached.Addr != nil {
		tried.unanswered = err
	}
	return answer, err
}

// ask repeats a request until it is admitted, or waiting cannot help.
func ask[Q any, A decision](ctx context.Context, c *Client, tried *attempts, call method[Q, A], request Q) (A, error) {
	answer, err := retry(ctx, c, func() (A, error) {
		answer, err := attempt(ctx, tried, call, request)
		if r := answer.GetRejected(); r != nil {
			err = rejectedError(r)
		}
		return answer, err
	})
	return answer, tried.failure(err)
}

// decide is ask for the reservation alone.
func decide[Q any, A decision](ctx context.Context, c *Client, tried *attempts, call method[Q, A], request Q) (*v1.Reservation, error) {
	answer, err := ask(ctx, c, tried, call, request)
	return answer.GetAdmitted(), err
}

// The pause between two attempts doubles from the first of these to the last.
const (
	firstPause = 5 * time.Millisecond
	lastPause  = 250 * time.Millisecond
)

// retry repeats attempt while waiting can help and the wait fits within both patience and the
// context. It returns the last attempt's result, which says more than a time-out would.
func retry[T any](ctx context.Context, c *Client, attempt func() (T, error)) (T, error) {
	giveUp := time.Now().Add(c.options.Patience)
	if deadline, ok := ctx.Deadline(); ok && deadline.Before(giveUp) {
		giveUp = deadline
	}
	for pause := firstPause; ; pause = min(2*pause, lastPause) {
		result, err := attempt()
		wait, again := retryWait(err, pause)
		if !again || c.open.Err() != nil || time.Until(giveUp) < wait {
			return result, err
		}
		awake := sleep(ctx, wait)
		if !awake {
			return result, err
		}
	}
}

// retryWait says whether err will soon pass, and how long to give it. A full link or a
// partition may last for hours, so those go straight to the caller.
func retryWait(err error, pause time.Duration) (time.Duration, bool) {
	jittered := pause/2 + rand.N(pause/2)
	if rejected, ok := errors.AsType[*RejectedError](err); ok {
		soon := rejected.Reason == v1.Reason_REASON_QUOTA_ON_ITS_WAY || rejected.Reason == v1.Reason_REASON_CATCHING_UP
		return max(rejected.RetryAfter, jittered), soon
	}
	return jittered, passing(err)
}

// passing reports whether a call that failed with a status error is worth repeating.
func passing(err error) bool { return cutShort(err) || status.Code(err) == codes.ResourceExhausted }

func sleep(ctx context.Context, d time.Duration) (awake bool) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
