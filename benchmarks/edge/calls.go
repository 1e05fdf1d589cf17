//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/judge"
)

const (
	callRate  = 2000   // unary calls a second
	churnRate = 50_000 // extensions a second, on a stream
)

// calls runs each kind of work beside a stadium's admits.
func calls(ctx context.Context, r *rig) error {
	c := caller{rig: r}
	// Rewriting every reservation, and a megabyte more, starts a compaction. Doing so again ends it.
	churn := max(r.window, time.Duration(r.live*2+50_000)*time.Second/churnRate)
	listing := max(r.window, time.Duration(r.live)*5*time.Microsecond)
	phases := []phase{
		{name: "alone", length: r.window},
		{name: "Get", length: r.window, beside: c.paced(c.get)},
		{name: "Extend", length: r.window, beside: c.paced(c.extend)},
		{name: "Modify", length: r.window, beside: c.paced(c.modify)},
		{name: "List", length: listing, beside: c.listings},
		{name: "compact", length: churn, beside: c.churn},
		{name: "expiry", length: listing, beside: c.awaitExpiry},
	}
	phases = slices.DeleteFunc(phases, func(p phase) bool { return slices.Contains(strings.Split(r.skip, ","), p.name) && p.name != "expiry" })
	for i := range phases {
		phases[i].rate = stadiumRate
	}
	schedule(phases)
	err := r.play(ctx, phases, func() (time.Time, error) {
		start := time.Now().Add(3*time.Second + time.Duration(r.live)*8*time.Microsecond)
		c.expiry = start.Add(phases[len(phases)-1].start)
		return start, r.stand(ctx, c.expiry.Add(-warmUp/2))
	})
	return errors.Join(err, r.expectStanding(ctx, 0))
}

// caller works on the standing reservations, and checks each answer.
type caller struct {
	*rig
	expiry time.Time
	serial time.Duration // makes each extension a later one
}

// pick strides through the table, so that few calls find their entry in the cache.
func (c *caller) pick(n int) string { return standingID(n * 7919 % c.live) }

func (c *caller) get(n int) func(context.Context) error {
	request := &v1.GetRequest{Id: c.pick(n)}
	return func(ctx context.Context) error {
		answer, err := c.client.Admission.Get(ctx, request)
		return expect(answer.GetReservation().GetId() == request.Id, answer, err)
	}
}

func (c *caller) extension(n int) *v1.ExtendRequest {
	c.serial++
	return &v1.ExtendRequest{Id: c.pick(n), Until: &v1.ExtendRequest_ExpiresAt{ExpiresAt: timestamppb.New(c.expiry.Add(c.serial))}}
}

func extended(request *v1.ExtendRequest, r *v1.Reservation) bool {
	return r.GetId() == request.Id && r.ExpiresAt.AsTime().Equal(request.GetExpiresAt().AsTime())
}

func (c *caller) extend(n int) func(context.Context) error {
	request := c.extension(n)
	return func(ctx context.Context) error {
		answer, err := c.client.Admission.Extend(ctx, request)
		return expect(extended(request, answer.GetAdmitted()), answer, err)
	}
}

// modify lowers the rate, which needs no quota and so cannot be rejected.
func (c *caller) modify(n int) func(context.Context) error {
	request := &v1.ModifyRequest{Id: c.pick(n), Kbps: new(uint32(standingKbps - 1 - n/c.live))}
	return func(ctx context.Context) error {
		answer, err := c.client.Admission.Modify(ctx, request)
		return expect(answer.GetAdmitted().GetKbps() == *request.Kbps, answer, err)
	}
}

func expect(right bool, answer fmt.Stringer, err error) error {
	if err == nil && !right {
		return fmt.Errorf("wrong answer: %v", answer)
	}
	return err
}

// timings is a histogram for many goroutines.
type timings struct {
	mu sync.Mutex
	h  judge.Histogram
}

func (t *timings) add(d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.h.Add(d)
}

func (t *timings) String() string {
	s := t.h.Summary()
	return fmt.Sprintf("%d: p50 %.2f, p99 %.2f", s.Count, s.P50, s.P99)
}

// pace calls send at an even rate. It sleeps in the kernel, as Go's timers round up to a millisecond.
func pace(ctx context.Context, rate int, until time.Time, send func(n int, due time.Time)) {
	start := time.Now()
	for n := 0; ctx.Err() == nil; n++ {
		due := start.Add(time.Duration(n) * time.Second / time.Duration(rate))
		if due.After(until) {
			return
		}
		for wait := time.Until(due); wait > 0; wait = time.Until(due) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(wait))), nil) // an interrupted sleep is taken up again
		}
		send(n, due)
	}
}

func (c *caller) paced(next func(n int) func(context.Context) error) func(context.Context, time.Time) (string, error) {
	return func(ctx context.Context, until time.Time) (string, error) {
		var took timings
		group, ctx := errgroup.WithContext(ctx)
		pace(ctx, callRate, until, func(n int, due time.Time) {
			call := next(n)
			group.Go(func() error {
				defer func() { took.add(time.Since(due)) }()
				return call(ctx)
			})
		})
		err := group.Wait()
		return "calls " + took.String(), err
	}
}

func (c *caller) listings(ctx context.Context, until time.Time) (string, error) {
	var pages timings
	var whole time.Duration
	for whole == 0 || time.Until(until) > whole {
		started := time.Now()
		if err := c.list(ctx, c.live, pages.add); err != nil {
			return "", err
		}
		whole = time.Since(started)
	}
	return fmt.Sprintf("pages %s; all in %.2f s", pages.String(), whole.Seconds()), nil
}

func (c *caller) churn(ctx context.Context, until time.Time) (string, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	stream, err := c.client.Stream(ctx)
	if err != nil {
		return "", err
	}
	var took timings
	pace(ctx, churnRate, until, func(n int, due time.Time) {
		request := c.extension(n)
		err := stream.Submit(&v1.Operation{Call: &v1.Operation_Extend{Extend: request}}, func(r *v1.Result, err error) {
			took.add(time.Since(due))
			if err := expect(extended(request, r.GetAdmitted()), r, err); err != nil {
				fail(err)
			}
		})
		if err != nil {
			fail(err)
		}
	})
	err = errors.Join(stream.Close(), context.Cause(ctx))
	return "extends " + took.String(), err
}

// awaitExpiry goes by the edge's own count, since capacity is freed after clients see the expiry.
func (c *caller) awaitExpiry(ctx context.Context, _ time.Time) (string, error) {
	for ; ; time.Sleep(20 * time.Millisecond) {
		state, err := c.client.Status.GetEdge(ctx, &v1.GetEdgeRequest{})
		if err != nil || int(state.Reservations) < stadiumRate {
			return fmt.Sprintf("all freed %.2f s after their expiry", time.Since(c.expiry).Seconds()), err
		}
	}
}
