package server

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// eventLog scripts a node whose events are numbered, and which keeps those from first to before end.
type eventLog struct{ first, end, read atomic.Uint64 }

func (l *eventLog) answer(r call.Request) call.Answer {
	if r.Op != call.ListEvents {
		return call.Answer{Outcome: call.OK}
	}
	page := &call.Page{After: call.EventCursor{Stream: 1, Next: r.After.Next}}
	if page.After.Next < l.first.Load() {
		return call.Answer{Outcome: call.OutOfRange, Cause: "too old"}
	}
	for ; page.After.Next < l.end.Load() && len(page.Events) < r.Limit; page.After.Next++ {
		page.Events = append(page.Events, call.Event{Kind: call.Expired, At: unit.TimeOf(expiry), Reservation: call.Reservation{
			ID: strconv.FormatUint(page.After.Next, 10), Owner: strings.Repeat("o", call.MaxOwnerBytes),
		}})
	}
	l.read.Store(page.After.Next)
	return call.Answer{Outcome: call.OK, Page: page}
}

// watchers open WatchEvents in each protocol, and return a function that reads the next page.
var watchers = map[string]func(context.Context, *fixture) func() (*v1.ListEventsResponse, error){
	"gRPC": func(ctx context.Context, f *fixture) func() (*v1.ListEventsResponse, error) {
		return must(f.client(client.Options{}).Admission.WatchEvents(ctx, &v1.ListEventsRequest{})).Recv
	},
	"JSON over HTTP/1.1": func(ctx context.Context, f *fixture) func() (*v1.ListEventsResponse, error) {
		return connectWatcher(ctx, f.speak(1))
	},
	"JSON over HTTP/2": func(ctx context.Context, f *fixture) func() (*v1.ListEventsResponse, error) {
		return connectWatcher(ctx, f.speak(2))
	},
}

func connectWatcher(ctx context.Context, f *fixture) func() (*v1.ListEventsResponse, error) {
	c := connect.NewClient[v1.ListEventsRequest, v1.ListEventsResponse](f.http, f.url+v1.AdmissionService_WatchEvents_FullMethodName, connect.WithProtoJSON())
	stream := must(c.CallServerStream(ctx, connect.NewRequest(&v1.ListEventsRequest{})))
	return func() (*v1.ListEventsResponse, error) {
		if !stream.Receive() {
			return nil, status.Error(codes.Code(connect.CodeOf(stream.Err())), errors.Join(stream.Err(), stream.Close()).Error())
		}
		return stream.Msg(), nil
	}
}

func TestAWatcherGetsEveryEventOnceAndInOrder(t *testing.T) {
	for name, watch := range watchers {
		t.Run(name, func(t *testing.T) {
			f, log := start(t, Config{}), new(eventLog)
			f.node.answerWith(log.answer)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			next := watch(ctx, f)
			if page := must(next()); len(page.Events) > 0 || page.Next == "" {
				t.Fatalf("the first page is %v", page)
			}
			var seen uint64
			for _, more := range []uint64{1, 1234, 100, 3} {
				for log.end.Add(more); seen < log.end.Load(); {
					for _, e := range must(next()).Events {
						if e.Reservation.Id != strconv.FormatUint(seen, 10) || e.Kind != v1.Kind_KIND_EXPIRED || !e.At.AsTime().Equal(expiry) {
							t.Fatalf("event %d is %v", seen, e)
						}
						seen++
					}
				}
			}
			go func() { _ = f.server.Shutdown(ctx) }()
			if _, err := next(); status.Code(err) != codes.Unavailable && name != "JSON over HTTP/1.1" || err == nil {
				t.Errorf("at shutdown it got %v", err)
			}
		})
	}
}

func TestAWatcherWhoDoesNotReadCostsNothingAndLearnsWhatItMissed(t *testing.T) {
	f, log := start(t, Config{}), new(eventLog)
	f.node.answerWith(log.answer)
	const events = 10_000_000
	log.end.Store(events)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := f.client(client.Options{})
	stream := must(c.Admission.WatchEvents(ctx, &v1.ListEventsRequest{}))
	must(stream.Recv())
	for range 1000 {
		must(c.Reserve(ctx, reserveOf("r1")))
	}
	if read := log.read.Load(); read > 20_000 {
		t.Errorf("the edge has read %d events for it", read)
	}
	log.first.Store(events)
	var err error
	for err == nil {
		_, err = stream.Recv()
	}
	if status.Code(err) != codes.OutOfRange {
		t.Errorf("it ended with %v", err)
	}
}
