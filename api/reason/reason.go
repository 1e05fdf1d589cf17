// Package reason says why a call failed, so that no caller has to read a message.
// Every error of the API has one of these as the reason of its google.rpc.ErrorInfo.
//
//	if reason.Of(err) == reason.IDEnded { ... }
//
// A rejection is no error, and has a headroomv1.Reason instead.
package reason

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Domain is that of every ErrorInfo.
const Domain = "headroom"

// Reason is one of this package's variables, and decides the error's code. The zero value is that of no error.
type Reason struct {
	name string
	code codes.Code
}

var all []Reason

func define(name string, code codes.Code) Reason {
	all = append(all, Reason{name, code})
	return all[len(all)-1]
}

// All lists the reasons.
func All() []Reason { return slices.Clone(all) }

// String returns the constant that callers see, such as ID_ENDED.
func (r Reason) String() string { return r.name }

// Code returns the code of the errors that have this reason.
func (r Reason) Code() codes.Code { return r.code }

// Info returns the detail that states the reason.
func (r Reason) Info() *errdetails.ErrorInfo {
	return &errdetails.ErrorInfo{Reason: r.name, Domain: Domain}
}

// Status returns a gRPC status with the reason's code and detail.
func (r Reason) Status(message string) *status.Status {
	// Protobuf cannot encode a message that is not UTF-8, and the detail would be lost with it.
	s, _ := status.New(r.code, strings.ToValidUTF8(message, "\uFFFD")).WithDetails(r.Info()) // It is nil for OK, which is what nil means.
	return s
}

// New returns a gRPC status error, or nil for the zero Reason.
func (r Reason) New(message string) error {
	if r.code == codes.OK {
		return nil
	}
	return r.Status(message).Err()
}

// Errorf is New with a format.
func (r Reason) Errorf(format string, args ...any) error { return r.New(fmt.Sprintf(format, args...)) }

// Of returns the reason of any error. One that states none, or one that is newer than this package, has the general reason of its code.
func Of(err error) Reason {
	if own, ok := err.(Error); ok { //nolint:errorlint // Any other is read as a status, which is only slower.
		return own.Reason
	}
	s := statusOf(err)
	for _, detail := range s.Details() {
		if info, ok := detail.(*errdetails.ErrorInfo); ok && info.Domain == Domain {
			return Read(s.Code(), info.Reason, s.Message())
		}
	}
	return Read(s.Code(), "", s.Message())
}

// Read returns the reason of an error that has arrived in parts. The name is empty if the sender gave none.
func Read(code codes.Code, name, message string) Reason {
	if code == codes.OK {
		return Reason{}
	}
	if name == "" {
		name = unstated(code, message).name
	}
	if i := slices.Index(all, Reason{name, code}); i >= 0 {
		return all[i]
	}
	if i := slices.IndexFunc(all, func(r Reason) bool { return r.code == code }); i >= 0 {
		return all[i]
	}
	return Unknown
}

// Split returns what a server sends for an error. Each way out of a server uses it, so no error leaves without a reason.
func Split(err error) (_ Reason, message string) {
	if own, ok := err.(Error); ok { //nolint:errorlint // As in Of.
		return own.Reason, own.Message
	}
	return Of(err), statusOf(err).Message()
}

// Error stands for what New returns, but encodes nothing until it must. It is for the errors that a server gives by the thousand.
type Error struct {
	Reason  Reason
	Message string
}

// GRPCStatus makes it a gRPC status error.
func (e Error) GRPCStatus() *status.Status { return e.Reason.Status(e.Message) }

func (e Error) Error() string { return e.GRPCStatus().String() }

func statusOf(err error) *status.Status {
	if s, ok := status.FromError(err); ok {
		return s
	}
	return status.FromContextError(err)
}
