package reason

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestAnErrorKeepsItsReasonAndItsCode(t *testing.T) {
	for _, r := range All() {
		if err := fmt.Errorf("wrapped: %w", r.New("wrong edge: \xff")); Of(err) != r || status.Code(err) != r.Code() {
			t.Errorf("%s became %s, with the code %s", r, Of(err), status.Code(err))
		}
	}
	for code := codes.Canceled; code <= codes.Unauthenticated; code++ {
		if r := Of(status.Error(code, "")); r.Code() != code {
			t.Errorf("an error with the code %s would leave a server as %s", code, r)
		}
	}
}

func TestTheReasonOfAnErrorThatStatesNoneOfOurs(t *testing.T) {
	newer, _ := status.New(codes.FailedPrecondition, "wrong edge: or so").WithDetails(&errdetails.ErrorInfo{Reason: "NEWER", Domain: Domain})
	for err, want := range map[error]Reason{
		nil: {}, context.DeadlineExceeded: TimedOut, errors.New("plain"): Unknown, newer.Err(): Refused,
		status.Error(codes.FailedPrecondition, "wrong edge: this is north"): WrongEdge, // 0.8.0 says so.
		status.Error(codes.Unavailable, "wrong edge: this is north"):        Unavailable,
	} {
		if got := Of(err); got != want {
			t.Errorf("%v has the reason %q, and not %q", err, got, want)
		}
	}
}
