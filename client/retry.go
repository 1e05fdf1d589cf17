package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
)

// RejectedError is an edge's refusal to admit. Nothing was taken, except that REASON_CATCHING_UP says
// nothing of earlier attempts, and a call may have made several.
type RejectedError struct {
	Reason     v1.Reason
	Link       string
	Class      string // Set if a class's limit stood in the way, and not the link's capacity.
	RetryAfter time.Duration
}

// NeverFits reports whether the rate is above the link's whole capacity, or the class's whole limit.
func (e *RejectedError) NeverFits() bool {
	return e.Reason == v1.Reason_REASON_LINK_FULL && e.RetryAfter == 0
}

func (e *RejectedError) Error() string {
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
	return &RejectedError{Reason: r.Reason, Link: r.Link, Class: r.Class, RetryAfter: r.RetryAfter.AsDuration()}
}

type decision interface {
	GetAdmitted() *v1.Reservation
	GetRejected() *v1.Rejection
}

func decide[Q any, A decision](ctx context.Context, c *Client, call func(context.Context, Q, ...grpc.CallOption) (A, error), request Q) (*v1.Reservation, error) {
	return retry(ctx, c.patience, func() (*v1.Reservation, error) {
		answer, err := call(ctx, request)
		if err != nil {
			return nil, err
		}
		if r := answer.GetRejected(); r != nil {
			return nil, rejectedError(r)
		}
		return answer.GetAdmitted(), nil
	})
}

// The pause between two attempts doubles from the first of these to the last.
const (
	firstPause = 5 * time.Millisecond
	lastPause  = 250 * time.Millisecond
)

// retry repeats attempt while waiting can help and the wait fits within both patience and the
// context. It returns the last attempt's result, which says more than a time-out would.
func retry[T any](ctx context.Context, patience time.Duration, attempt func() (T, error)) (T, error) {
	giveUp := time.Now().Add(patience)
	if deadline, ok := ctx.Deadline(); ok && deadline.Before(giveUp) {
		giveUp = deadline
	}
	for pause := firstPause; ; pause = min(2*pause, lastPause) {
		result, err := attempt()
		wait, again := retryWait(err, pause)
		if !again || time.Until(giveUp) < wait {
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
		passing := rejected.Reason == v1.Reason_REASON_QUOTA_ON_ITS_WAY || rejected.Reason == v1.Reason_REASON_CATCHING_UP
		return max(rejected.RetryAfter, jittered), passing
	}
	code := status.Code(err)
	return jittered, code == codes.Unavailable || code == codes.ResourceExhausted
}

func sleep(ctx context.Context, d time.Duration) (awake bool) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
