package server

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/serve/intake"
)

// An edge sheds load for two reasons. If its disk is the limit, work piles up in flight, and is counted
// here. If its core is, work piles up unread, and package intake says whose it is. Either way releases
// are still taken, since they are what makes room.

// Work in flight is counted in operations. Past maxLoad only releases are taken, and past
// maxReleaseLoad nothing is.
const (
	maxLoad        = 16384
	maxReleaseLoad = 2 * maxLoad
	callLoad       = 7  // what a call's own state adds to its operations
	pageShare      = 16 // so many reservations of a page take the memory of one operation
)

// The refusal in each of its forms. They are made once, as refusing must cost far less than serving.
var (
	overloaded    = call.Answer{Outcome: call.Overloaded, Cause: "the edge is overloaded; try again shortly"}
	errOverloaded = status.Error(codes.ResourceExhausted, overloaded.Cause)
	shedJSON      = fmt.Appendf(nil, `{"code":"resource_exhausted","message":%q}`, overloaded.Cause)
	shedResult    = &v1.Result{Result: &v1.Result_Error{Error: &v1.Error{Code: uint32(codes.ResourceExhausted), Message: overloaded.Cause}}}
)

func isShed(a *call.Answer) bool { return a.Outcome == call.Overloaded && a.Cause == overloaded.Cause }

// excessKey marks the context of a call that had too long a queue behind it when its turn came.
type excessKey struct{}

// awaitTurn is for calls that have a goroutine each. Releases make room, so they go first.
func awaitTurn(ctx context.Context, method string) (excess bool) {
	return method != v1.AdmissionService_Release_FullMethodName && intake.FromContext(ctx).AwaitTurn()
}

func excessive(ctx context.Context, kind intake.Kind) bool {
	return intake.FromContext(ctx).Excessive(kind) || ctx.Value(excessKey{}) != nil
}
