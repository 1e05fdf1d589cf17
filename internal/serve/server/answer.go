package server

import (
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/serve/rpc"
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

// released is shared by every release, as it is only read.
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

func reserveResponse(a *call.Answer) *v1.ReserveResponse {
	if a.Outcome == call.Rejected {
		return &v1.ReserveResponse{Result: &v1.ReserveResponse_Rejected{Rejected: rejection(a)}}
	}
	return &v1.ReserveResponse{Result: &v1.ReserveResponse_Admitted{Admitted: reservation(&a.Reservation)}}
}

func extendResponse(a *call.Answer) *v1.ExtendResponse {
	if a.Outcome == call.Rejected {
		return &v1.ExtendResponse{Result: &v1.ExtendResponse_Rejected{Rejected: rejection(a)}}
	}
	return &v1.ExtendResponse{Result: &v1.ExtendResponse_Admitted{Admitted: reservation(&a.Reservation)}}
}

func modifyResponse(a *call.Answer) *v1.ModifyResponse {
	if a.Outcome == call.Rejected {
		return &v1.ModifyResponse{Result: &v1.ModifyResponse_Rejected{Rejected: rejection(a)}}
	}
	return &v1.ModifyResponse{Result: &v1.ModifyResponse_Admitted{Admitted: reservation(&a.Reservation)}}
}

func releaseResponse(*call.Answer) *v1.ReleaseResponse { return released.GetReleased() }

func getResponse(a *call.Answer) *v1.GetResponse {
	return &v1.GetResponse{Reservation: reservation(&a.Reservation)}
}

// pageEncoder encodes a ListResponse one reservation at a time, without making a message of each.
type pageEncoder call.Page

func (p *pageEncoder) AppendBinary(b []byte) ([]byte, error) {
	for i := range p.Reservations {
		b = appendReservation(b, &p.Reservations[i], listedTag)
	}
	return rpc.Append(b, &v1.ListResponse{NextPageToken: pageToken(p.Next), Incomplete: p.Incomplete}), nil
}

func encodedPage(a *call.Answer) *pageEncoder { return (*pageEncoder)(a.Page) }

func listResponse(a *call.Answer) *v1.ListResponse {
	found := make([]*v1.Reservation, len(a.Page.Reservations))
	for i := range found {
		found[i] = reservation(&a.Page.Reservations[i])
	}
	return &v1.ListResponse{Reservations: found, NextPageToken: pageToken(a.Page.Next), Incomplete: a.Page.Incomplete}
}

// appendResult encodes any answer but that of a successful release, as a BatchResponse of one.
func appendResult(b []byte, op call.Op, a *call.Answer) []byte {
	switch {
	case failed(a):
		failure := &v1.Error{Code: uint32(errorCodes[a.Outcome]), Message: cause(a)}
		return appendAlone(b, &v1.Result{Result: &v1.Result_Error{Error: failure}})
	case a.Outcome == call.Rejected:
		return appendAlone(b, &v1.Result{Result: &v1.Result_Rejected{Rejected: rejection(a)}})
	case op == call.Get:
		return appendReservation(b, &a.Reservation, resultTag, foundTag)
	}
	return appendReservation(b, &a.Reservation, resultTag, admittedTag)
}

func appendAlone(b []byte, r *v1.Result) []byte {
	return rpc.Append(appendHead(b, resultTag, r.SizeVT()), r)
}
