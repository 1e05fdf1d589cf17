package reason

import (
	"strings"

	"google.golang.org/grpc/codes"
)

// Up to 0.8.0 a node stated no reasons. These are the messages by which it told apart the errors that we act on.
// Those releases can no longer change, and a newer node's message is never read.
var olderMessages = map[Reason]string{
	WrongEdge:       "wrong edge: ",
	NoEdgeNamed:     "a gateway needs the header ",
	EarlyToken:      "the edge does not know the token, but ",
	JustStarted:     "the edge has just started, ",
	NeedsAdminToken: "this call needs the admin token, ",
	WrongRole:       `token "`,
	BatchFailed:     "operation ",
}

func unstated(code codes.Code, message string) Reason {
	for r, beginning := range olderMessages {
		if r.code == code && strings.HasPrefix(message, beginning) {
			return r
		}
	}
	return Reason{}
}
