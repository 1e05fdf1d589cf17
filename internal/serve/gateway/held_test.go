package gateway

import (
	"context"
	"strings"
	"testing"

	"connectrpc.com/connect"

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
