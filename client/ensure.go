package client

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// Standing is the live reservation that an Ensure has left in place of what it asked for.
type Standing struct {
	Reservation *v1.Reservation // It is nil if the id is not live.
	ExpiresIn   time.Duration   // Count it from before the call.
}

type showsStanding interface {
	GetStanding() *v1.Reservation
	GetExpiresIn() *durationpb.Duration
}

func standingIn(answer showsStanding) Standing {
	return Standing{answer.GetStanding(), answer.GetExpiresIn().AsDuration()}
}

// OutdatedError says that an Ensure changed nothing, since its id is known with a higher sequence or has been released at this one.
type OutdatedError struct {
	Sequence uint64 // Only a higher one can change the id.
	Standing Standing
}

func (e *OutdatedError) Error() string {
	return fmt.Sprintf("the id is known with the sequence %d", e.Sequence)
}

// Ensure states what an id is to hold now, and for the ttl from now. Call it again before that ends, with the same request.
// Raise the sequence whenever the terms change, and to try a rejected change again.
//
// It returns the reservation, a *RejectedError, an *OutdatedError or a gRPC status error. It is always safe to repeat.
// The edge decides a change only once for each sequence, so a request that gives no wait is given the client's patience.
func (c *Client) Ensure(ctx context.Context, r *v1.EnsureRequest) (*v1.Reservation, error) {
	if r != nil && r.Wait == nil {
		r = proto.CloneOf(r)
		r.Wait = durationpb.New(c.longestWait(ctx))
	}
	var tried attempts
	var last *RejectedError
	held, err := retry(ctx, c, func() (*v1.Reservation, error) {
		answer, err := attempt(ctx, &tried, c.Admission.Ensure, r)
		switch {
		case answer.GetOutdated():
			return nil, &OutdatedError{answer.GetSequence(), standingIn(answer)}
		case answer.GetRejected() == nil:
			return answer.GetAdmitted(), err
		}
		rejected := rejectedError(answer.GetRejected())
		rejected.Standing = standingIn(answer)
		if rejected.Reason == v1.Reason_REASON_REJECTED_BEFORE && last != nil {
			last.Standing = rejected.Standing
		} else {
			last = rejected
		}
		return nil, rejected
	})
	switch err := err.(type) { //nolint:errorlint // These are the errors that were made above.
	case *OutdatedError:
		return nil, err
	case *RejectedError:
		if err.Standing.Reservation != nil { // An attempt that is still on its way can only renew or raise that.
			return nil, last
		}
	}
	return held, tried.failure(err)
}

// longestWait leaves time for the answer to come back.
func (c *Client) longestWait(ctx context.Context) time.Duration {
	wait := min(c.options.Patience, call.MaxWait)
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, time.Until(deadline)/2)
	}
	return max(wait, 0)
}

// ReleaseSequence ends what Ensure holds under an id, unless that has a higher sequence. An Ensure with a higher one may use the id again at once.
func (c *Client) ReleaseSequence(ctx context.Context, id string, sequence uint64) error {
	if sequence == 0 {
		return errNoSequence
	}
	return c.release(ctx, &v1.ReleaseRequest{Id: id, Sequence: sequence})
}

var errNoSequence = status.Error(codes.InvalidArgument, "sequence must be above zero")
