//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/bench"
)

// What one flooder may have unanswered. A stream's limit is the client package's.
const (
	floodCalls       = 4096
	floodConnections = 256
)

// floodOptions are the flags of overload.
type floodOptions struct {
	transport      bench.Transport
	rate, flooders int
}

// overload offers the edge more reserves than it can take, beside the judged trace.
func overload(ctx context.Context, r *rig) error {
	phases := schedule([]phase{
		{name: "before", rate: stadiumRate, length: 3 * time.Second},
		{name: "flood", rate: stadiumRate, length: r.window, beside: r.flood},
		{name: "after", rate: stadiumRate, length: 3 * time.Second},
	})
	if err := r.play(ctx, phases, r.standLong(ctx)); err != nil {
		return err
	}
	fmt.Printf("RESULT %.0f MiB at most\n", phases[2].after.peak)
	return r.expectStanding(ctx, r.live)
}

// floodTimes are from when a reserve was due, so they count the wait in the sender's queue.
type floodTimes struct{ admitted, shed timings }

// note takes one reserve's outcome. Anything but an admit, a rejection or a shed fails the run.
func (t *floodTimes) note(due time.Time, admitted bool, err error) error {
	switch {
	case admitted:
		t.admitted.add(time.Since(due))
	case status.Code(err) == codes.ResourceExhausted:
		t.shed.add(time.Since(due))
	default:
		return err
	}
	return nil
}

func (r *rig) flood(ctx context.Context, until time.Time) (string, error) {
	took := make([]floodTimes, r.floods.flooders)
	started := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for i := range took {
		group.Go(func() error { return r.floodOne(ctx, i, until, &took[i]) })
	}
	err := group.Wait()
	worst := func(of func(*floodTimes) *timings) string {
		var count, p50, p99 float64
		for i := range took {
			s := of(&took[i]).h.Summary()
			count, p50, p99 = count+float64(s.Count), max(p50, float64(s.P50)), max(p99, float64(s.P99))
		}
		return fmt.Sprintf("%.0f/s, p50 %.1f, p99 %.1f", count/time.Since(started).Seconds(), p50, p99)
	}
	return fmt.Sprintf("flood admitted %s; shed %s;",
		worst(func(t *floodTimes) *timings { return &t.admitted }), worst(func(t *floodTimes) *timings { return &t.shed })), err
}

func (r *rig) floodOne(ctx context.Context, source int, until time.Time, took *floodTimes) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	c, err := r.dial()
	if err != nil {
		return err
	}
	defer c.Close()
	send, finish, err := r.floodSender(ctx, c)
	if err != nil {
		return err
	}
	sending, stop := context.WithDeadline(ctx, until)
	defer stop()
	pace(sending, r.floods.rate/r.floods.flooders, until, func(n int, due time.Time) {
		send(reserve(fmt.Sprintf("flood-%d-%028d", source, n), n, time.Second), func(admitted bool, err error) {
			if err := took.note(due, admitted, err); err != nil {
				fail(err)
			}
		})
	})
	return errors.Join(finish(), context.Cause(ctx))
}

// sender calls done once with a reserve's outcome. It blocks while too many are unanswered.
type sender func(op *v1.Operation, done func(admitted bool, err error))

func (r *rig) floodSender(ctx context.Context, c *client.Client) (send sender, finish func() error, err error) {
	switch r.floods.transport {
	case bench.Stream:
		stream, err := c.Stream(ctx)
		return func(op *v1.Operation, done func(bool, error)) {
			err := stream.Submit(op, func(r *v1.Result, err error) {
				if err == nil {
					err = client.ResultError(r)
				}
				done(r.GetAdmitted() != nil, err)
			})
			if err != nil {
				done(false, err)
			}
		}, stream.Close, err
	case bench.Unary:
		send, finish = callers(floodCalls, func(request *v1.ReserveRequest) (bool, error) {
			response, err := c.Admission.Reserve(ctx, request)
			return response.GetAdmitted() != nil, err
		})
	case bench.JSON:
		web := &http.Transport{MaxIdleConnsPerHost: floodConnections, MaxConnsPerHost: floodConnections, DisableCompression: true}
		context.AfterFunc(ctx, web.CloseIdleConnections)
		send, finish = callers(floodConnections, func(request *v1.ReserveRequest) (bool, error) { return r.post(web, request) })
	default:
		err = fmt.Errorf("there is no transport %q", r.floods.transport)
	}
	return send, finish, err
}

// callers sends from n goroutines, one call at a time each.
func callers(n int, call func(*v1.ReserveRequest) (admitted bool, err error)) (send sender, finish func() error) {
	jobs := make(chan func())
	var group sync.WaitGroup
	for range n {
		group.Go(func() {
			for job := range jobs {
				job()
			}
		})
	}
	send = func(op *v1.Operation, done func(bool, error)) { jobs <- func() { done(call(op.GetReserve())) } }
	return send, func() error { close(jobs); group.Wait(); return nil }
}

func (r *rig) post(web *http.Transport, request *v1.ReserveRequest) (admitted bool, err error) {
	body, err := protojson.Marshal(request)
	if err != nil {
		return false, err
	}
	url := r.addresses()[measured] + v1.AdmissionService_Reserve_FullMethodName
	response, err := (&http.Client{Transport: web}).Post(url, "application/json", bytes.NewReader(body))
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	switch response.StatusCode {
	case http.StatusOK:
		return bytes.Contains(body, []byte(`"admitted"`)), err
	case http.StatusTooManyRequests:
		return false, status.Error(codes.ResourceExhausted, "shed")
	}
	return false, fmt.Errorf("%s: %s", response.Status, body)
}
