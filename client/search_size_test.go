package client_test

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// stocked is an edge with so many reservations. It counts those that it sends.
type stocked struct {
	stock int
	sent  *atomic.Int64
}

func (stocked) Close() error { return nil }

func (s stocked) Invoke(_ context.Context, _ string, request, reply any, _ ...grpc.CallOption) error {
	time.Sleep(time.Millisecond)
	asked, page := request.(*v1.ListRequest), reply.(*v1.ListResponse)
	next, _ := strconv.Atoi(asked.PageToken)
	for ; next < s.stock && len(page.Reservations) < int(asked.PageSize); next++ {
		page.Reservations = append(page.Reservations, &v1.Reservation{Id: strconv.Itoa(next)})
	}
	if s.sent.Add(int64(len(page.Reservations))); next < s.stock {
		page.NextPageToken = strconv.Itoa(next)
	}
	return nil
}

func TestASearchOfFullEdgesHoldsOnlyAFewPages(t *testing.T) {
	const edges, size = 20, 1000
	listed := new(v1.Directory)
	for i := range edges {
		listed.Nodes = append(listed.Nodes, &v1.DirectoryNode{Id: fmt.Sprint("e", i), Url: fmt.Sprint("127.0.0.1:", i+1)})
	}
	d, err := client.NewDirectory(listed)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		var sent atomic.Int64
		seen, count, request := map[string]bool{}, 0, &v1.ListRequest{Owner: "o", PageSize: size}
		for more := true; more; more = request.PageToken != "" {
			page, err := d.Search(t.Context(), request, func(*client.Node) (client.Invoker, error) { return stocked{size, &sent}, nil })
			if held := sent.Swap(0); err != nil || held > 6*size {
				t.Fatalf("a page took %d reservations: %v", held, err)
			}
			for _, r := range page.Reservations {
				seen[r.GetEdge()+"/"+r.Id] = true
			}
			count, request.PageToken = count+len(page.Reservations), page.NextPageToken
		}
		if count != edges*size || len(seen) != count {
			t.Errorf("the search gave %d reservations, of which %d differ", count, len(seen))
		}
	})
}
