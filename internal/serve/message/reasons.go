package message

import (
	"encoding/binary"
	"encoding/json"
	"net/http"
	"net/textproto"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api/reason"
)

// WithReasons gives a reason to the errors that libraries write by themselves, as for a request that cannot be
// decoded or a method that does not exist. The Connect library has no hook for those.
func WithReasons(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost && !strings.HasPrefix(r.URL.Path, "/headroom.v1.") { // It asks for a page.
			next.ServeHTTP(w, r)
			return
		}
		e := &explainer{ResponseWriter: w}
		next.ServeHTTP(e, r)
		e.finish()
	})
}

// explainer holds back a response that begins with an error. Once a stream has begun, its errors are our handler's.
type explainer struct {
	http.ResponseWriter
	begun, holding bool
	httpStatus     int // It is zero for the end of a stream.
	held           []byte
}

const (
	prefixBytes = 5 // These come before each message of a stream: its flags and its length.
	endFlag     = 2
)

func (e *explainer) WriteHeader(httpStatus int) {
	if httpStatus >= http.StatusBadRequest {
		e.holding, e.httpStatus = true, httpStatus
		return
	}
	e.explainFields("")
	e.ResponseWriter.WriteHeader(httpStatus)
}

func (e *explainer) Write(b []byte) (int, error) {
	if !e.begun && len(b) > 0 && b[0] == endFlag && strings.HasPrefix(e.Header().Get("Content-Type"), "application/connect+") {
		e.holding = true
	}
	if e.begun = true; e.holding {
		e.held = append(e.held, b...)
		return len(b), nil
	}
	return e.ResponseWriter.Write(b)
}

func (e *explainer) Flush() {
	if !e.holding {
		e.explainFields("")
		_ = http.NewResponseController(e.ResponseWriter).Flush() // The call's context ends if the caller has gone.
	}
}

// explainFields mends gRPC's status, among the headers or the trailers.
func (e *explainer) explainFields(prefix string) {
	header := e.Header()
	key := func(name string) string { return prefix + textproto.CanonicalMIMEHeaderKey(name) }
	if code := header[prefix+"Grpc-Status"]; len(code) == 0 || code[0] == "0" || header[key(detailsField)] != nil {
		return
	}
	s := status.Convert(ReadStatus(func(name string) string { return strings.Join(header[key(name)], "") }))
	if slices.Contains(comparedWhole, reason.Of(s.Err())) { // It is no library's, so AsReleased has left them off.
		return
	}
	header[key(detailsField)] = []string{binaryField(ofLibrary(s.Code()).Status(s.Message()).Proto())}
}

func (e *explainer) finish() {
	e.explainFields("")
	e.explainFields(http.TrailerPrefix)
	if !e.holding {
		return
	}
	if e.httpStatus == 0 {
		e.explainEnd()
	} else {
		e.explainBody()
		e.Header().Set("Content-Type", "application/json")
		e.ResponseWriter.WriteHeader(e.httpStatus)
	}
	_, _ = e.ResponseWriter.Write(e.held) // It fails only if the caller has gone.
}

func (e *explainer) explainEnd() {
	var end endOfStream
	if json.Unmarshal(e.held[min(prefixBytes, len(e.held)):], &end) != nil || end.Error == nil || len(end.Error.Details) > 0 {
		return
	}
	body, _ := json.Marshal(endOfStream{newJSONError(ofLibrary(codes.Code(end.Error.Code)), end.Error.Message)}) // It has only strings.
	e.held = append(binary.BigEndian.AppendUint32([]byte{endFlag}, uint32(len(body))), body...)
}

func (e *explainer) explainBody() {
	var failure jsonError
	switch {
	case json.Unmarshal(e.held, &failure) != nil: // There is no such method, or not for this verb or content type.
		e.held = ErrorJSON(reason.NotSupported.Errorf("%d %s", e.httpStatus, http.StatusText(e.httpStatus)))
	case len(failure.Details) == 0:
		e.held = ErrorJSON(ofLibrary(codes.Code(failure.Code)).New(failure.Message))
	}
}
