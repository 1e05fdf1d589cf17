package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
	"headroom/internal/serve/message"
)

func TestReadersWaitForOneAnotherAndLeaveRoomForAdmits(t *testing.T) {
	f := start(t, Config{})
	c := f.client(client.Options{})
	f.node.stall()
	var readers sync.WaitGroup
	for range 1000 {
		readers.Go(func() {
			if _, err := c.Admission.List(t.Context(), &v1.ListRequest{PageSize: call.MaxPageSize}); err != nil {
				t.Error(err)
			}
		})
	}
	f.node.await(int(readsAtOnce[pageReads]))
	f.node.locked(func() { f.node.stalled = false })
	must(c.Admission.Reserve(t.Context(), reserveOf("r1")))
	if asked := len(f.node.await(0)); asked != int(readsAtOnce[pageReads])+1 {
		t.Errorf("the node has had %d requests", asked)
	}
	f.node.resume()
	readers.Wait()
}

func TestPagesOfReadersWhoGaveUpStillCountAsWorkInFlight(t *testing.T) {
	f := start(t, Config{})
	c := f.client(client.Options{})
	f.node.stall()
	const pages = 1 + maxLoad/(1+callLoad+call.MaxPageSize/pageShare)
	for i := range pages {
		ctx, giveUp := context.WithCancel(t.Context())
		go func() { _, _ = c.Admission.List(ctx, &v1.ListRequest{PageSize: call.MaxPageSize}) }()
		f.node.await(i + 1)
		giveUp()
	}
	if _, err := c.Admission.List(t.Context(), &v1.ListRequest{}); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("behind %d pages, another got %v", pages, err)
	}
}

func listOf[T any](n int, item func(text string) T) (all []T) {
	for i := range n {
		all = append(all, item(fmt.Sprint(`"links":[] "limits":[] "events":[]`, i)))
	}
	return all
}

func TestJSONInSlicesIsTheSameJSON(t *testing.T) {
	b := must(newBackground())
	defer b.slices.Close()
	reservation := func(text string) *v1.Reservation { return &v1.Reservation{Id: text} }
	link := func(text string) *v1.Link { return &v1.Link{Id: text, Labels: map[string]string{"links": "[]"}} }
	for _, n := range []int{0, 1, 16, 17, 1000} {
		for _, m := range []proto.Message{
			&v1.ListResponse{Reservations: listOf(n, reservation), NextPageToken: `"reservations":[]`},
			&v1.ListEventsResponse{Events: listOf(n, func(text string) *v1.Event { return &v1.Event{Reservation: reservation(text)} })},
			&v1.GetClusterResponse{Cluster: `"links":[]`, Links: listOf(n, link), MostRefused: listOf(2, link), Rejects: &v1.Rejects{}, Stewards: []*v1.Steward{{}}},
			&v1.GetLinkResponse{Link: link(`"holders":[]`), Holders: listOf(n, func(text string) *v1.Holder { return &v1.Holder{Edge: text} })},
			&v1.GetEdgeResponse{Shares: listOf(n, func(text string) *v1.Share { return &v1.Share{Link: text} })},
		} {
			sameJSON(t, string(must(b.newReaders().json(m))), string(must(message.JSON("").Marshal(m))))
		}
	}
}

// The watchers come at different times and with different page sizes. Each must get every event once.
func TestWatchersFallIntoStepAndShareTheirPages(t *testing.T) {
	const crowd, rounds, each = 24, 30, 7
	f, log := start(t, Config{}), new(eventLog)
	var eventsRead atomic.Int64
	f.node.answerWith(func(r call.Request) call.Answer {
		a := log.answer(r)
		eventsRead.Add(int64(len(a.Page.Events)))
		return a
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c, random := f.client(client.Options{}), rand.New(rand.NewPCG(1, 1))
	var nexts []func() (*v1.ListEventsResponse, error)
	seen := make([]uint64, crowd)
	catchUp := func(i int, most int) {
		for seen[i] < log.end.Load() {
			page := must(nexts[i]())
			for _, e := range page.Events {
				if e.Reservation.Id != strconv.FormatUint(seen[i], 10) || len(page.Events) > most {
					t.Fatalf("watcher %d got %v as event %d, in a page of %d", i, e, seen[i], len(page.Events))
				}
				seen[i]++
			}
		}
	}
	sizes := make([]int, crowd)
	for i := range crowd {
		log.end.Add(uint64(1 + random.IntN(20)))
		sizes[i] = []int{call.MaxPageSize, 100, call.MaxPageSize, 3}[i%4]
		if i%2 == 0 {
			nexts = append(nexts, connectWatcher(ctx, f))
		} else {
			nexts = append(nexts, must(c.Admission.WatchEvents(ctx, &v1.ListEventsRequest{PageSize: uint32(sizes[i])})).Recv)
		}
		catchUp(i, sizes[i])
	}
	for round := range rounds + 1 {
		if round == 1 {
			eventsRead.Store(0)
		}
		log.end.Add(each)
		for i := range crowd {
			catchUp(i, sizes[i])
		}
	}
	// Pages of different sizes overlap, so an event may be read a few times.
	if read := eventsRead.Load(); read > 6*rounds*each {
		t.Errorf("%d events were read for %d watchers of %d", read, crowd, rounds*each)
	}
}

func TestListingIsSlowedOnlyWhileThereAreDecisions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := new(background).newReaders()
		if wait := b.listed(1000, true) + b.listed(1000, true); wait != 0 {
			t.Errorf("an idle edge holds pages back for %v", wait)
		}
		b.background.beginDeciding()
		b.background.endDeciding()
		first, second, third := b.listed(1000, true), b.listed(1000, false), b.listed(1, false)
		if first != 0 || second != 1000*jsonItemTime || third != second+1000*binaryItemTime {
			t.Errorf("a busy edge holds pages back for %v, %v and %v", first, second, third)
		}
		time.Sleep(2 * busySpell)
		if wait := b.listed(1000, true) + b.listed(1000, true); wait != 0 {
			t.Errorf("once it is idle again, it holds pages back for %v", wait)
		}
	})
}

func TestAFirstPageIsSharedButNeverWaitsForEvents(t *testing.T) {
	var f feed
	first := call.Request{After: call.EventCursor{Stream: 1, Next: 5}, Limit: 100}
	later := first
	later.Wait = watchPoll
	held, _ := f.find(later)
	own, isNew := f.find(first)
	if again, _ := f.find(first); !isNew || own == held || again != own {
		t.Errorf("behind a read that waits, a first page is new: %v, and the next shares it: %v", isNew, again == own)
	}
}
