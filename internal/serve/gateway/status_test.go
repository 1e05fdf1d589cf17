package gateway

import (
	"net/http"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// Connect's client would take a status from the headers too, so this needs grpc-go's.
func TestAStatusThatComesWithNoMessageReachesAStrictClient(t *testing.T) {
	t.Parallel()
	f := start(t, 0, startEdge(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", grpcType)
		w.Header().Set("Grpc-Status", "5")
		w.Header().Set("Grpc-Message", "100%25 gone")
	})).URL)
	c := must(client.New(f.url, client.Options{Edge: "e0"}))
	defer c.Close()
	for range 2 { // The second Get finds the link open, and takes the shortcut.
		_, get := c.Admission.Get(t.Context(), &v1.GetRequest{})
		_, list := c.Admission.List(t.Context(), &v1.ListRequest{})
		_, watch := must(c.Admission.WatchEvents(t.Context(), &v1.ListEventsRequest{})).Recv()
		_, stream := must(c.Admission.BatchStream(t.Context())).Recv()
		for i, err := range []error{get, list, watch, stream} {
			if s := status.Convert(err); s.Code() != codes.NotFound || s.Message() != "100% gone" {
				t.Errorf("call %d gave %v", i, err)
			}
		}
	}
}
