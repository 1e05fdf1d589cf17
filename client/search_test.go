package client_test

import (
	"context"
	"encoding/base64"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// endless names a further page for ever, each with so many entries. A negative number makes it an honest edge with one.
type endless int

func (endless) Close() error { return nil }

func (e endless) Invoke(ctx context.Context, _ string, _, reply any, _ ...grpc.CallOption) error {
	if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
		return ctx.Err()
	}
	page := reply.(*v1.ListResponse)
	if e < 0 {
		page.Reservations = []*v1.Reservation{{Id: "wanted"}}
		return nil
	}
	for range e {
		page.Reservations = append(page.Reservations, new(v1.Reservation))
	}
	page.NextPageToken = "1"
	return nil
}

func TestOneEdgeCannotKeepASearchFromEnding(t *testing.T) {
	d, err := client.NewDirectory(&v1.Directory{Nodes: []*v1.DirectoryNode{{Id: "a", Url: "127.0.0.1:1"}, {Id: "b", Url: "127.0.0.1:2"}}})
	if err != nil {
		t.Fatal(err)
	}
	for _, entries := range []endless{0, 1, 100, 5000} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			open := func(n *client.Node) (client.Invoker, error) {
				return map[string]endless{"a": entries, "b": -1}[n.ID], nil
			}
			var unanswered []string
			for request := (&v1.ListRequest{Owner: "o"}); ; {
				page, err := d.Search(ctx, request, open)
				if err != nil || len(page.Reservations) > 100 {
					t.Fatalf("beside pages of %d, a page has %d entries: %v", entries, len(page.GetReservations()), err)
				}
				unanswered = append(unanswered, page.UnansweredEdges...)
				if request.PageToken = page.NextPageToken; request.PageToken != "" {
					continue
				}
				if last := page.Reservations[len(page.Reservations)-1]; last.Id != "wanted" || !slices.Equal(unanswered, []string{"a"}) {
					t.Errorf("beside pages of %d, the search ends with %v, and without %v", entries, last, unanswered)
				}
				return
			}
		})
	}
}

// stalling gives its first call no answer, as a connection does while this side is held up.
type stalling struct {
	calls   *int
	failure error // Without one, the call runs out of time.
}

func (stalling) Close() error { return nil }

func (s stalling) Invoke(ctx context.Context, _ string, _, _ any, _ ...grpc.CallOption) error {
	switch *s.calls++; {
	case *s.calls > 1:
		return nil
	case s.failure != nil:
		return s.failure
	}
	<-ctx.Done()
	return status.FromContextError(ctx.Err()).Err()
}

func TestASearchGivesAnEdgeASecondTry(t *testing.T) {
	d, err := client.NewDirectory(&v1.Directory{Nodes: []*v1.DirectoryNode{{Id: "a", Url: "127.0.0.1:1"}}})
	if err != nil {
		t.Fatal(err)
	}
	for _, failure := range []error{nil, errGateway} {
		synctest.Test(t, func(t *testing.T) {
			calls := 0
			open := func(*client.Node) (client.Invoker, error) { return stalling{&calls, failure}, nil }
			if page, err := d.Search(t.Context(), &v1.ListRequest{Owner: "o"}, open); err != nil || page.Incomplete {
				t.Errorf("after %v, the search gave %v, %v", failure, page, err)
			}
			calls = 0
			if all, err := d.SearchRejections(t.Context(), &v1.ListRejectionsRequest{Owner: "o"}, open); err != nil || all.UnansweredEdges != nil {
				t.Errorf("after %v, the search for rejections gave %v, %v", failure, all, err)
			}
		})
	}
}

// echoing has one reservation, whose id is the page token that it was given.
type echoing struct{}

func (echoing) Close() error { return nil }

func (echoing) Invoke(_ context.Context, _ string, request, reply any, _ ...grpc.CallOption) error {
	reply.(*v1.ListResponse).Reservations = []*v1.Reservation{{Id: request.(*v1.ListRequest).PageToken}}
	return nil
}

func TestASearchSharesItsTokensWithGatewaysOfTheLastRelease(t *testing.T) {
	d, err := client.NewDirectory(&v1.Directory{Nodes: []*v1.DirectoryNode{{Id: "a", Url: "127.0.0.1:1"}, {Id: "b", Url: "127.0.0.1:2"}}})
	if err != nil {
		t.Fatal(err)
	}
	released := func(edge, page string) string {
		return base64.RawURLEncoding.EncodeToString([]byte(edge + "\n" + page))
	}
	request := &v1.ListRequest{Owner: "o", PageSize: 1, PageToken: released("a", "1f")}
	page, err := d.Search(t.Context(), request, func(*client.Node) (client.Invoker, error) { return echoing{}, nil })
	if err != nil || page.Reservations[0].Id != "1f" || page.NextPageToken != released("b", "") {
		t.Errorf("the search gave %v, %v", page, err)
	}
}

func TestASearchForTheStrandedLeavesOutWhatElseAnOlderEdgeLists(t *testing.T) {
	d, err := client.NewDirectory(&v1.Directory{Nodes: []*v1.DirectoryNode{{Id: "a", Url: "127.0.0.1:1"}}})
	if err != nil {
		t.Fatal(err)
	}
	page, err := d.Search(t.Context(), &v1.ListRequest{Stranded: true}, func(*client.Node) (client.Invoker, error) { return echoing{}, nil })
	if err != nil || len(page.Reservations) > 0 {
		t.Errorf("the search gave %v, %v", page, err)
	}
}
