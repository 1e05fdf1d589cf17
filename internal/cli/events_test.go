package cli

import (
	"context"
	"net"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// pagedEdge gives pages of some sizes, and then finds the stream broken. Its cursors count pages.
type pagedEdge struct {
	v1.UnimplementedAdmissionServiceServer
	sizes     []int
	catchesUp bool // The last page says so.
}

func (e pagedEdge) ListEvents(_ context.Context, r *v1.ListEventsRequest) (*v1.ListEventsResponse, error) {
	page := sure(call.ParseEventCursor(r.After)).Next
	if int(page) == len(e.sizes) {
		return nil, status.Error(codes.OutOfRange, "broken")
	}
	return &v1.ListEventsResponse{Events: slices.Repeat([]*v1.Event{{}}, e.sizes[page]), Next: call.EventCursor{Stream: 1, Next: page + 1}.String(),
		CaughtUp: e.catchesUp && int(page) == len(e.sizes)-1}, nil
}

func TestEventsEndWellOnlyAtThePresent(t *testing.T) {
	const fullPage = 1000
	for name, test := range map[string]struct {
		sizes []int
		want  codes.Code
	}{
		"a quiet edge":                 {[]int{fullPage, 5, 0}, codes.OK},
		"a busy edge":                  {[]int{5, fullPage, 5, 2, 1}, codes.OK},
		"a tenant among others":        {[]int{1, 2, 0, 3, 1}, codes.OK},
		"a break":                      {[]int{fullPage, 5}, codes.OutOfRange},
		"a break after held-back ones": {[]int{5, 7}, codes.OutOfRange},
		"the breaks of a merge":        {[]int{5, 2, 1, 3, 1}, codes.OutOfRange},
	} {
		t.Run(name, func(t *testing.T) {
			listener, server := sure(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")), grpc.NewServer()
			edge := pagedEdge{sizes: test.sizes, catchesUp: test.want == codes.OK}
			v1.RegisterAdmissionServiceServer(server, edge)
			go func() { _ = server.Serve(listener) }() // It ends with the test.
			defer server.Stop()
			c := sure((&target{dir: t.TempDir()}).dial("e0", "http://"+listener.Addr().String()))
			defer c.Close()

			var shown []int
			err := listEvents(t.Context(), c, "", func(page *v1.ListEventsResponse) error {
				shown = append(shown, len(page.Events))
				return nil
			})
			if status.Code(err) != test.want || !slices.Equal(shown, test.sizes) {
				t.Errorf("it showed pages of %v, and ended with %v", shown, err)
			}
		})
	}
}
