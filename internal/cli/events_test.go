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
)

// pagedEdge gives pages of some sizes, and then finds the stream broken. A cursor's length is the number of its page.
type pagedEdge struct {
	v1.UnimplementedAdmissionServiceServer
	sizes []int
}

func (e pagedEdge) ListEvents(_ context.Context, r *v1.ListEventsRequest) (*v1.ListEventsResponse, error) {
	if len(r.After) == len(e.sizes) {
		return nil, status.Error(codes.OutOfRange, "broken")
	}
	return &v1.ListEventsResponse{Events: slices.Repeat([]*v1.Event{{}}, e.sizes[len(r.After)]), Next: r.After + "x"}, nil
}

func TestEventsEndWellOnlyAtThePresent(t *testing.T) {
	for name, test := range map[string]struct {
		sizes []int
		want  codes.Code
	}{
		"a quiet edge":                 {[]int{fullPage, 5, 0}, codes.OK},
		"a busy edge":                  {[]int{5, fullPage, 5, 2, 1}, codes.OK},
		"a break":                      {[]int{fullPage, 5}, codes.OutOfRange},
		"a break after held-back ones": {[]int{5, 7}, codes.OutOfRange},
	} {
		t.Run(name, func(t *testing.T) {
			listener, server := sure(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")), grpc.NewServer()
			v1.RegisterAdmissionServiceServer(server, pagedEdge{sizes: test.sizes})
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
