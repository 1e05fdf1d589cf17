package api

import (
	"headroom/api/reason"
)

// ErrEarlyToken refuses a token at an edge that has just started, and whose topology may be older than the token.
var ErrEarlyToken = reason.EarlyToken.New("the edge does not know the token, but has yet to hear that its plan is the current one")

// ErrJustStarted puts off an operator's call for the first moments of a start, in which a peer may yet say that its token is revoked.
var ErrJustStarted = reason.JustStarted.New("the edge has just started, and has yet to hear that its plan is the current one; try again in a moment")
