//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/bench"
	"headroom/internal/lab/judge"
)

// What one flooder may have unanswered. A stream's limit is the client package's.
const (
	floodCalls       = 4096
	floodConnections = 256
)

// flooderVariable, holding a flooder as JSON, makes this program that flooder. In the same process, its
// garbage would delay the client that is being timed.
const flooderVariable = "EDGE_BENCHMARK_FLOODER"

// flooder sends reserves at an even rate, and releases none.
type flooder struct {
	Number    int
	Address   string
	Transport bench.Transport
	Rate      int
	Until     time.Time
}

// floodResult is what a flooder prints.
type floodResult struct{ Admitted, Shed judge.Latency }

func becomeFlooder(orders string) error {
	var f flooder
	if err := json.Unmarshal([]byte(orders), &f); err != nil {
		return err
	}
	var took floodTimes
	if err := f.run(context.Background(), &took); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(floodResult{took.admitted.h.Summary(), took.shed.h.Summary()})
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

func (f *flooder) run(ctx context.Context, took *floodTimes) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	c, err := client.New(f.Address, client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	send, finish, err := f.sender(ctx, c)
	if err != nil {
		return err
	}
	sending, stop := context.WithDeadline(ctx, f.Until)
	defer stop()
	pace(sending, f.Rate, f.Until, func(n int, due time.Time) {
		send(reserve(fmt.Sprintf("flood-%d-%028d", f.Number, n), n, time.Second), func(admitted bool, err error) {
			if err := took.note(due, admitted, err); err != nil {
				fail(err)
			}
		})
	})
	return errors.Join(finish(), context.Cause(ctx))
}

// sender calls done once with a reserve's outcome. It blocks while too many are unanswered.
type sender func(op *v1.Operation, done func(admitted bool, err error))

func (f *flooder) sender(ctx context.Context, c *client.Client) (send sender, finish func() error, err error) {
	switch f.Transport {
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
		send, finish = callers(floodConnections, func(request *v1.ReserveRequest) (bool, error) { return f.post(web, request) })
	default:
		err = fmt.Errorf("there is no transport %q", f.Transport)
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

func (f *flooder) post(web *http.Transport, request *v1.ReserveRequest) (admitted bool, err error) {
	body, err := protojson.Marshal(request)
	if err != nil {
		return false, err
	}
	url := f.Address + v1.AdmissionService_Reserve_FullMethodName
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
