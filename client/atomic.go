package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
)

// OperationError is the failure of an atomic batch's operation, for which no other took effect either.
type OperationError struct {
	Index int   // The first operation has 0.
	Err   error // This is a *RejectedError, an *OutdatedError or a gRPC status error.
}

func (e *OperationError) Error() string {
	return fmt.Sprintf("operation %d of the batch: %v", e.Index+1, e.Err)
}

func (e *OperationError) Unwrap() error { return e.Err }

// AtomicError returns the *OperationError that the results of an atomic batch show, or nil if it took effect.
//
// A Modify that finds its terms at a later revision lets the batch take effect, since it may be a repeat. Those may also be
// another caller's, so the error then has the code Aborted, and is no *OperationError.
func AtomicError(results []*v1.Result) error {
	var failure error
	for i, r := range results {
		switch {
		case r.GetRejected() != nil:
			return &OperationError{i, rejectedError(r.GetRejected())}
		case r.Sequence != nil:
			return &OperationError{i, &OutdatedError{r.GetSequence(), standingIn(r)}}
		case r.GetOutdated():
			return remarkedError{errOutdated, fmt.Sprintf(" (operation %d, beside which the rest of the batch took effect)", i+1)}
		case r.GetError() == nil:
			continue
		}
		if failure = (&OperationError{i, ResultError(r)}); reason.Of(ResultError(r)) != reason.BatchFailed {
			break
		}
	}
	return failure
}

// Atomic applies all of the operations in one step and returns their results, or else applies none. It retries
// as Reserve does. An error is an *OperationError or a gRPC status error, and MayHaveTakenEffect judges either.
//
// An outdated Modify is reported as by AtomicError. Give each a revision. Otherwise an attempt that goes unanswered is not repeated, since it could land after a later change.
func (c *Client) Atomic(ctx context.Context, operations ...*v1.Operation) ([]*v1.Result, error) {
	made := time.Now()
	send := func(ctx context.Context, operations []*v1.Operation, options ...grpc.CallOption) (*v1.BatchResponse, error) {
		return c.datesFor(ctx).Atomic(operations, made, func(batch *v1.BatchRequest) (*v1.BatchResponse, error) {
			return c.Admission.Batch(ctx, batch, options...)
		})
	}
	unguarded := slices.ContainsFunc(operations, func(o *v1.Operation) bool { return o.GetModify() != nil && o.GetModify().Revision == 0 })
	retrying, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var tried attempts
	answer, err := retry(retrying, c, func() (*v1.BatchResponse, error) {
		answer, err := attempt(ctx, &tried, send, operations)
		if err == nil {
			if err = AtomicError(answer.Results); cutShort(err) {
				tried.unanswered = err
			}
		}
		if unguarded && tried.unanswered != nil {
			giveUp()
		}
		return answer, err
	})
	if err != nil {
		return nil, tried.failure(err)
	}
	return answer.Results, nil
}
