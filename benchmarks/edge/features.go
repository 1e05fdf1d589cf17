//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/bench"
)

const (
	featureHold = 300 * time.Millisecond
	channels    = 200 // They are watched as Zipf says.
	urgentClass = "call"
)

// feature is a way to use the API. Each request is released a little later.
type feature struct {
	name  string
	shape func(r *v1.ReserveRequest, n int)
	// change, if it is set, gives the Modify that follows an admit. That is then what is timed.
	change func(r *v1.ReserveRequest) *v1.ModifyRequest
	// reader, if it is set, runs beside the load until its context ends, and returns a note.
	reader func(context.Context, *rig, bench.Transport) (string, error)
}

func channel() string {
	return fmt.Sprint("channel-", int(channels*rand.Float64()*rand.Float64()*rand.Float64()))
}

func withOwner(r *v1.ReserveRequest, n int) { r.Owner = fmt.Sprint("home-", n%5000) }

func withOptions(r *v1.ReserveRequest, _ int) {
	r.Options = []*v1.Option{{Kbps: r.Kbps}, {Kbps: 4000}, {Path: pathName(0), Kbps: 4000}}
}

var featureList = []feature{
	{name: "plain"},
	{name: "class", shape: func(r *v1.ReserveRequest, _ int) { r.Class = urgentClass }},
	{name: "group", shape: func(r *v1.ReserveRequest, _ int) { r.Group = channel() }},
	{name: "options", shape: withOptions},
	{name: "owner", shape: withOwner},
	{name: "wait", shape: func(r *v1.ReserveRequest, _ int) { r.Wait = durationpb.New(200 * time.Millisecond) }},
	{name: "zap", shape: func(r *v1.ReserveRequest, _ int) { r.Group = channel() }, change: func(r *v1.ReserveRequest) *v1.ModifyRequest {
		return &v1.ModifyRequest{Id: r.Id, Group: new(channel())}
	}},
	{name: "watch", shape: withOwner, reader: watch},
	{name: "stalled", shape: withOwner, reader: stall},
	{name: "byOwner", shape: withOwner, reader: listOwners},
}

// features times each feature through each way in, one at a time, and checks every answer.
func features(ctx context.Context, r *rig) error {
	if err := r.stand(ctx, time.Now().Add(time.Hour)); err != nil {
		return err
	}
	fmt.Printf("%-6s %-8s %7s %5s %6s %5s %4s\n", "", "", "rate", "p50", "p99", "CPU%", "MiB")
	for t := range strings.SplitSeq(string(r.transport), ",") {
		for _, f := range featureList {
			for _, rate := range r.rates {
				if !r.skips(f.name) {
					if err := r.timeFeature(ctx, bench.Transport(t), f, rate); err != nil {
						return fmt.Errorf("%s over %s: %w", f.name, t, err)
					}
				}
			}
		}
	}
	return r.expectStanding(ctx, r.live)
}

func (r *rig) timeFeature(ctx context.Context, t bench.Transport, f feature, rate int) error {
	p, start := phase{start: warmUp, length: r.window}, time.Now()
	until := start.Add(p.end())
	if f.reader != nil {
		p.beside = func(ctx context.Context, until time.Time) (string, error) {
			ctx, stop := context.WithDeadline(ctx, until)
			defer stop()
			note, err := f.reader(ctx, r, t)
			if time.Until(until) < time.Millisecond { // The edge may see the deadline first.
				err = nil
			}
			return note, err
		}
	}
	var took timings
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.attend(ctx, &p, start) })
	group.Go(func() error {
		return send(ctx, r.addresses()[measured], t, rate, until, func(s *sender, n int, due time.Time) {
			op := reserve(fmt.Sprintf("%s-%016x-%010d", f.name, start.UnixNano(), n), int(paths*rand.Float64()*rand.Float64()), time.Hour)
			f.use(s, op, n, due, func(d time.Duration) {
				if due.Sub(start) >= warmUp {
					took.add(d)
				}
			})
		})
	})
	err := group.Wait()
	s := took.h.Summary()
	fmt.Printf("%-6s %-8s %7d %5.2f %6.2f %5.1f %4.0f %s\n", t, f.name, rate, s.P50, s.P99, p.cpuPercent(), p.after.memoryMiB, p.note)
	return err
}

func (f *feature) use(s *sender, op *v1.Operation, n int, due time.Time, took func(time.Duration)) {
	want := op.GetReserve()
	if f.shape != nil {
		f.shape(want, n)
	}
	release := func() {
		s.submit(&v1.Operation{Call: &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: want.Id}}}, func(r *v1.Result) bool {
			_, released := r.GetResult().(*v1.Result_Released)
			return released
		})
	}
	s.submit(op, func(result *v1.Result) bool {
		got := result.GetAdmitted()
		if f.change == nil {
			took(time.Since(due))
			s.later(featureHold, release)
		} else {
			change, sent := f.change(want), time.Now()
			s.submit(&v1.Operation{Call: &v1.Operation_Modify{Modify: change}}, func(r *v1.Result) bool {
				took(time.Since(sent))
				s.later(featureHold, release)
				return r.GetAdmitted().GetGroup() == change.GetGroup()
			})
		}
		return got.GetId() == want.Id && got.Path == want.Path && got.Kbps == want.Kbps && got.Group == want.Group && got.Owner == want.Owner &&
			(want.Class == "" || got.Class == want.Class)
	})
}

// openWatch starts at the present, in the transport's protocol, and returns a function that reads a page.
func openWatch(ctx context.Context, r *rig, t bench.Transport) (func() (*v1.ListEventsResponse, error), error) {
	page, err := r.client.Admission.List(ctx, &v1.ListRequest{PageSize: 1})
	if err != nil {
		return nil, err
	}
	request := &v1.ListEventsRequest{After: page.EventCursor, PageSize: 1000}
	if t == bench.Stream || t == bench.Unary {
		stream, err := r.client.Admission.WatchEvents(ctx, request)
		return func() (*v1.ListEventsResponse, error) { return stream.Recv() }, err
	}
	driver, err := bench.NewDriver(ctx, r.addresses()[measured], t, client.Options{})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, driver.Close)
	web := *driver.HTTP()
	web.Timeout = 0
	stream, err := connect.NewClient[v1.ListEventsRequest, v1.ListEventsResponse](&web, r.addresses()[measured]+v1.AdmissionService_WatchEvents_FullMethodName,
		connect.WithProtoJSON()).CallServerStream(ctx, connect.NewRequest(request))
	return func() (*v1.ListEventsResponse, error) {
		if !stream.Receive() {
			return nil, errors.Join(errors.New("the stream ended"), stream.Err())
		}
		return stream.Msg(), nil
	}, err
}

// watch times each event from when the edge recorded it, and checks that no reservation is admitted twice.
func watch(ctx context.Context, r *rig, t bench.Transport) (string, error) {
	var lag timings
	live := map[string]bool{}
	next, err := openWatch(ctx, r, t)
	for err == nil {
		var page *v1.ListEventsResponse
		page, err = next()
		for _, e := range page.GetEvents() {
			lag.add(time.Since(e.At.AsTime()))
			if id := e.Reservation.Id; e.Kind == v1.Kind_KIND_RELEASED {
				delete(live, id)
			} else if e.Kind != v1.Kind_KIND_ADMITTED || live[id] {
				return "", fmt.Errorf("wrong event: %v", e)
			} else {
				live[id] = true
			}
		}
	}
	return "events " + lag.String(), err
}

// stall opens watchers that read nothing.
func stall(ctx context.Context, r *rig, t bench.Transport) (string, error) {
	const watchers = 2
	for range watchers {
		if _, err := openWatch(ctx, r, t); err != nil {
			return "", err
		}
	}
	<-ctx.Done()
	return "", nil
}

// listOwners finds one subscriber's reservations after another, over gRPC.
func listOwners(ctx context.Context, r *rig, _ bench.Transport) (string, error) {
	var took timings
	for n := 0; ctx.Err() == nil; n++ {
		owner, began := fmt.Sprint("home-", n*7919%5000), time.Now()
		for found, err := range r.client.ListOwner(ctx, owner) {
			if err != nil {
				return "listings " + took.String(), err
			} else if found.Owner != owner {
				return "", fmt.Errorf("%v is not %s's", found, owner)
			}
		}
		took.add(time.Since(began))
		time.Sleep(10 * time.Millisecond)
	}
	return "listings " + took.String(), nil
}
