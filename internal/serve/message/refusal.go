package message

import (
	"net/http"

	"connectrpc.com/connect"
)

var errorWriter = connect.NewErrorWriter(connect.WithCodec(JSON("json")), connect.WithCodec(JSON("json; charset=utf-8")))

// WriteError ends a response with a Connect error, in the request's protocol.
func WriteError(w http.ResponseWriter, r *http.Request, err error) {
	_ = errorWriter.Write(unfailing{w}, r, err) // Only a write could fail.
}

// unfailing hides that the caller has gone, since Connect's ErrorWriter panics if it cannot write the end of a stream.
type unfailing struct{ http.ResponseWriter }

func (w unfailing) Write(b []byte) (int, error) {
	_, _ = w.ResponseWriter.Write(b) // There is nobody left to tell.
	return len(b), nil
}
