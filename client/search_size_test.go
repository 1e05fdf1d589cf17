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
	delay time.Duration
	sent  *atomic.Int64
}

func (stocked) Close() error { return nil }

func (s stocked) Invoke(_ context.Context, _ string, request, reply any, _ ...grpc.CallOption) error {
	time.Sleep(s.delay)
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

const searchPage = 1000

// searchStocked reads all of a fleet whose edges answer after their delays. It returns how many pages that took, and the most that was sent for one.
func searchStocked(t *testing.T, edges, stock int, delay func(edge int) time.Duration) (pages int, held int64) {
	t.Helper()
	listed := new(v1.Directory)
	for i := range edges {
		listed.Nodes = append(listed.Nodes, &v1.DirectoryNode{Id: fmt.Sprintf("%03d", i), Url: fmt.Sprint("127.0.0.1:", i+1)})
	}
	d, err := client.NewDirectory(listed)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		var sent atomic.Int64
		open := func(n *client.Node) (client.Invoker, error) {
			i, err := strconv.Atoi(n.ID)
			return stocked{stock, delay(i), &sent}, err
		}
		seen, count, request := map[string]bool{}, 0, &v1.ListRequest{Owner: "o", PageSize: searchPage}
		for more := true; more; more = request.PageToken != "" {
			page, err := d.Search(t.Context(), request, open)
			if err != nil {
				t.Fatal(err)
			}
			for _, r := range page.Reservations {
				seen[r.GetEdge()+"/"+r.Id] = true
			}
			pages, held = pages+1, max(held, sent.Swap(0))
			count, request.PageToken = count+len(page.Reservations), page.NextPageToken
		}
		if count != edges*stock || len(seen) != count {
			t.Errorf("the search gave %d reservations, of which %d differ", count, len(seen))
		}
	})
	return pages, held
}

func equallyFar(int) time.Duration { return time.Millisecond }

func TestASearchOfFullEdgesHoldsOnlyAFewPages(t *testing.T) {
	if _, held := searchStocked(t, 20, searchPage, equallyFar); held > 6*searchPage {
		t.Errorf("a page took %d reservations", held)
	}
}

func TestASearchHoldsLittleThoughItsLastEdgesAnswerFirst(t *testing.T) {
	const edges = 28
	nearer := func(edge int) time.Duration { return time.Second >> (1 + edge) }
	if _, held := searchStocked(t, edges, searchPage, nearer); held > 20*searchPage {
		t.Errorf("a page took %d reservations", held)
	}
}

func TestASearchFillsItsPagesFromManyEdges(t *testing.T) {
	for _, stock := range []int{20, 100} {
		if pages, _ := searchStocked(t, 100, stock, equallyFar); pages != 100*stock/searchPage {
			t.Errorf("with %d at each edge, it took %d pages", stock, pages)
		}
	}
}
