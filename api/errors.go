package api

import (
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrEarlyToken refuses a token at an edge that has just started, and whose topology may be older than the token.
var ErrEarlyToken = status.Error(codes.Unavailable, "the edge does not know the token, but has yet to hear that its plan is the current one")

// ErrJustStarted puts off an operator's call for the first moments of a start, in which a peer may yet say that its token is revoked.
var ErrJustStarted = status.Error(codes.Unavailable, "the edge has just started, and has yet to hear that its plan is the current one; try again in a moment")

// NotLeader is the message of ErrNotLeader.
const NotLeader = "not the leader: this half of the edge's pair does not lead it now, so the call had no effect; send it to the other"

// ErrNotLeader refuses a call at an edge's own node or at its standby, before the call has any effect.
var ErrNotLeader = status.Error(codes.Unavailable, NotLeader)

// IsNotLeader reports whether an error is ErrNotLeader, even if a remark has been added to it.
func IsNotLeader(err error) bool {
	s := status.Convert(err)
	return s.Code() == codes.Unavailable && strings.HasPrefix(s.Message(), "not the leader:")
}
