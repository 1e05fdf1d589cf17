package gateway

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"headroom/api"
	v1 "headroom/api/headroomv1"
)

func TestWatchersThatHaveReadALargePageKeepNoCallOut(t *testing.T) {
	t.Parallel()
	const watch = v1.AdmissionService_WatchEvents_FullMethodName
	edge := connect.NewServerStreamHandler(watch, func(ctx context.Context, _ *connect.Request[v1.ListEventsRequest], s *connect.ServerStream[v1.ListEventsResponse]) error {
		defer func() { <-ctx.Done() }()
		return s.Send(&v1.ListEventsResponse{Next: strings.Repeat("x", 1<<20)})
	}, codecs)
	for _, http2 := range []bool{false, true} {
		f := start(t, 64<<20, startEdge(t, edge).URL)
		for n := range 15 {
			stream := must(connect.NewClient[v1.ListEventsRequest, v1.ListEventsResponse](f.clients[http2], f.url+watch).CallServerStream(t.Context(), requestFor(new(v1.ListEventsRequest), 0, "")))
			if !stream.Receive() {
				t.Fatalf("watch %d gave %v", n+1, stream.Err())
			}
		}
	}
}

func TestAStreamThatItsEdgeHasEndedIsNotKeptForACallerWhoReadsNothing(t *testing.T) {
	t.Parallel()
	edge := startEdge(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		message := append([]byte{0, 0, 0, 16, 0}, make([]byte, 16<<8)...)
		for err := error(nil); err == nil; _, err = w.Write(message) { // It resets the stream once that is stuck.
			must(0, http.NewResponseController(w).SetWriteDeadline(time.Now().Add(300*time.Millisecond)))
		}
	}))
	for _, http2 := range []bool{false, true} {
		f := startWith(t, Config{endPatience: 200 * time.Millisecond}, edge.URL)
		r := must(http.NewRequestWithContext(t.Context(), http.MethodPost, f.url+v1.AdmissionService_WatchEvents_FullMethodName, nil))
		r.Header.Set(api.EdgeHeader, "e0")
		response := must(f.clients[http2].Do(r)) //nolint:bodyclose // It is closed below.
		await(t, "the stream has ended", func() bool { return f.gauge("streams") == 0 })
		_ = response.Body.Close() // It may report the cut.
	}
}

func TestAWatchOfAnEdgeWithAnotherTopologyIsUnavailable(t *testing.T) {
	t.Parallel()
	f := start(t, 0, startEdge(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { writeError(w, r, api.WrongEdge("not mine")) })).URL)
	for name, w := range ways {
		if err := f.watch(w, ""); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
