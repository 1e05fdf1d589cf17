package server

import (
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// maxCauseBytes keeps an error that quotes a long path within gRPC's limit on headers.
const maxCauseBytes = 1024

var errorCodes = [...]codes.Code{
	call.Invalid:     codes.InvalidArgument,
	call.Exists:      codes.AlreadyExists,
	call.Ended:       codes.FailedPrecondition,
	call.Frozen:      codes.FailedPrecondition,
	call.NotFound:    codes.NotFound,
	call.MaybeLost:   codes.DataLoss,
	call.Unavailable: codes.Unavailable,
	call.Overloaded:  codes.ResourceExhausted,
}

var reasons = [call.Reasons]v1.Reason{
	call.LinkFull:      v1.Reason_REASON_LINK_FULL,
	call.QuotaOnItsWay: v1.Reason_REASON_QUOTA_ON_ITS_WAY,
	call.CutOff:        v1.Reason_REASON_CUT_OFF,
	call.CatchingUp:    v1.Reason_REASON_CATCHING_UP,
	call.ClockSuspect:  v1.Reason_REASON_CLOCK_SUSPECT,
}

// released is shared by every release in a batch, as it is only read.
var released = &v1.Result{Result: &v1.Result_Released{Released: &v1.ReleaseResponse{}}}

func failed(a *call.Answer) bool { return a.Outcome > call.Rejected }

func cause(a *call.Answer) string {
	return strings.ToValidUTF8(a.Cause[:min(len(a.Cause), maxCauseBytes)], "\uFFFD")
}

func reservation(r *call.Reservation) *v1.Reservation {
	return &v1.Reservation{
		Id:          r.ID,
		Path:        r.Path,
		Links:       r.Links,
		Kbps:        uint32(r.Rate),
		ExpiresAt:   timestamppb.New(r.Expires.Std()),
		Unconfirmed: r.Unconfirmed,
	}
}

func rejection(a *call.Answer) *v1.Rejection {
	return &v1.Rejection{Reason: reasons[a.Reason], Link: a.Link, RetryAfter: durationpb.New(a.RetryAfter)}
}

func result(op call.Op, a *call.Answer) *v1.Result {
	switch {
	case failed(a):
		return &v1.Result{Result: &v1.Result_Error{Error: &v1.Error{Code: uint32(errorCodes[a.Outcome]), Message: cause(a)}}}
	case a.Outcome == call.Rejected:
		return &v1.Result{Result: &v1.Result_Rejected{Rejected: rejection(a)}}
	case op == call.Release:
		return released
	case op == call.Get:
		return &v1.Result{Result: &v1.Result_Reservation{Reservation: reservation(&a.Reservation)}}
	}
	return &v1.Result{Result: &v1.Result_Admitted{Admitted: reservation(&a.Reservation)}}
}
