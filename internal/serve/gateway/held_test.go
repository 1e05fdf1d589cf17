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

const watchMethod = v1.AdmissionService_WatchEvents_FullMethodName

// oneLargePage sends each watcher a megabyte, and then nothing.
func oneLargePage() http.Handler {
	return connect.NewServerStreamHandler(watchMethod, func(ctx context.Context, _ *connect.Request[v1.ListEventsRequest], s *connect.ServerStream[v1.ListEventsResponse]) error {
		defer func() { <-ctx.Done() }()
		return s.Send(&v1.ListEventsResponse{Next: strings.Repeat("x", 1<<20)})
	}, codecs)
}

func (f *fixture) beginWatch(ctx context.Context, caller *http.Client, edge int) *connect.ServerStreamForClient[v1.ListEventsResponse] {
	return must(connect.NewClient[v1.ListEventsRequest, v1.ListEventsResponse](caller, f.url+watchMethod).CallServerStream(ctx, requestFor(new(v1.ListEventsRequest), edge, "")))
}

func TestWatchersThatHaveReadALargePageKeepNoCallOut(t *testing.T) {
	t.Parallel()
	for _, http2 := range []bool{false, true} {
		f := start(t, 64<<20, startEdge(t, oneLargePage()).URL)
		for n := range 15 {
			if stream := f.beginWatch(t.Context(), f.clients[http2], 0); !stream.Receive() {
				t.Fatalf("watch %d gave %v", n+1, stream.Err())
			}
		}
	}
}

func TestWatchersThatReadNothingMakeWayForOneThatReads(t *testing.T) {
	t.Parallel()
	edge := startEdge(t, oneLargePage())
	f := startWith(t, Config{memory: 64 << 20, endPatience: 5 * time.Second}, edge.URL, edge.URL)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stalled := &http.Client{Transport: &http.Transport{Protocols: protocols(true), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}}}
	for range 4 { // These take all the room for large messages.
		f.beginWatch(ctx, stalled, 0).ResponseHeader()
	}
	time.Sleep(500 * time.Millisecond) // Otherwise the next could overtake the last of them.
	if stream := f.beginWatch(ctx, f.clients[true], 1); !stream.Receive() {
		t.Errorf("the watch gave %v", stream.Err())
	}
}

func TestOneEdgesUnfinishedAnswersAreBoundedTogether(t *testing.T) {
	t.Parallel()
	f := start(t, 0, startEdge(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for range 40 {
			_, _ = w.Write(make([]byte, 1<<20)) // The gateway resets one of them.
		}
		<-r.Context().Done()
	})).URL)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	outcomes := make(chan error, 4)
	for range cap(outcomes) {
		go func() {
			_, err := f.reserve(ctx, ways["JSON over HTTP/1.1"], 0, "", 0)
			outcomes <- err
		}()
	}
	if err := <-outcomes; err == nil || !strings.Contains(err.Error(), "too long") {
		t.Errorf("the first call to end gave %v", err)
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
