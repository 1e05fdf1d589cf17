package gateway

import (
	"bytes"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"headroom/api"
	v1 "headroom/api/headroomv1"
)

// relayed is a response, as an edge gives it and as a caller must get it.
type relayed struct {
	status          int
	header, trailer http.Header
	body            string
}

func (want relayed) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	must(io.ReadAll(r.Body))
	w.Header()["Date"], w.Header()["Content-Length"] = nil, nil
	for name, values := range want.header {
		w.Header()[name] = values
	}
	w.Header().Set(api.EdgeHeader, "another")
	w.WriteHeader(want.status)
	must(io.WriteString(w, want.body))
	for name, values := range want.trailer {
		w.Header()[http.TrailerPrefix+name] = values
	}
}

func TestAnAnswerIsRelayedWholeWithOrWithoutTheShortcut(t *testing.T) {
	t.Parallel()
	const grpc, json, empty = "application/grpc", "application/json", "\x00\x00\x00\x00\x00"
	ok, failed := http.Header{"Grpc-Status": {"0"}}, http.Header{"Grpc-Status": {"5"}, "Grpc-Message": {"100%25 gone"}, "Note": {"a", "b"}}
	for name, want := range map[string]relayed{
		"an answer":            {200, http.Header{"Content-Type": {grpc}, "Note": {"a", "b"}}, ok, empty},
		"a large answer":       {200, http.Header{"Content-Type": {grpc}}, ok, strings.Repeat(empty, 1<<20)},
		"an error in trailers": {200, http.Header{"Content-Type": {grpc}}, failed, ""},
		"an error in headers":  {200, http.Header{"Content-Type": {grpc}, "Grpc-Status": {"5"}}, nil, ""},
		"an error in JSON":     {429, http.Header{"Content-Type": {json}, "Retry-After": {"1"}}, nil, `{"code":"resource_exhausted"}`},
	} {
		f := start(t, 0, startEdge(t, want).URL)
		want.header = want.header.Clone()
		want.header.Set(api.EdgeHeader, "e0")
		// The first call makes the connection, the second takes the shortcut, and the third is too long for it.
		for i, size := range []int{5, 5, 5000} {
			r := must(http.NewRequestWithContext(t.Context(), http.MethodPost, f.url+v1.AdmissionService_Get_FullMethodName, bytes.NewReader(make([]byte, size))))
			r.Header = http.Header{"Content-Type": want.header["Content-Type"], api.SubscriberHeader: {subscriberOf(0)}}
			response, err := f.clients[true].Do(r)
			if err != nil {
				t.Fatal(err)
			}
			body := string(must(io.ReadAll(response.Body)))
			_ = response.Body.Close() // It has been read to its end.
			if got := (relayed{response.StatusCode, response.Header, response.Trailer, body}); !reflect.DeepEqual(got, want) {
				t.Errorf("%s, call %d: got %d %v, %d bytes and %v", name, i, got.status, got.header, len(body), got.trailer)
			}
		}
	}
}
