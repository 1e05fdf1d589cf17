//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/bench"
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
		{name: "Get", length: r.window, beside: c.paced(bench.Unary, callRate, c.get)},
		{name: "Extend", length: r.window, beside: c.paced(bench.Unary, callRate, c.extend)},
		{name: "Modify", length: r.window, beside: c.paced(bench.Unary, callRate, c.modify)},
		{name: "List", length: listing, beside: c.listings},
		{name: "compact", length: churn, beside: c.paced(bench.Stream, churnRate, c.extend)},
		{name: "expiry", length: listing, beside: c.awaitExpiry},
	}
	phases = slices.DeleteFunc(phases, func(p phase) bool { return r.skips(p.name) && p.name != "expiry" })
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

// check is an operation, and a test of its result.
type check func(n int) (*v1.Operation, func(*v1.Result) bool)

func (c *caller) get(n int) (*v1.Operation, func(*v1.Result) bool) {
	request := &v1.GetRequest{Id: c.pick(n)}
	return &v1.Operation{Call: &v1.Operation_Get{Get: request}}, func(r *v1.Result) bool { return r.GetReservation().GetId() == request.Id }
}

func (c *caller) extension(n int) *v1.ExtendRequest {
	c.serial++
	return &v1.ExtendRequest{Id: c.pick(n), Until: &v1.ExtendRequest_ExpiresAt{ExpiresAt: timestamppb.New(c.expiry.Add(c.serial))}}
}

func extended(request *v1.ExtendRequest, r *v1.Reservation) bool {
	return r.GetId() == request.Id && r.ExpiresAt.AsTime().Equal(request.GetExpiresAt().AsTime())
}

func (c *caller) extend(n int) (*v1.Operation, func(*v1.Result) bool) {
	request := c.extension(n)
	return &v1.Operation{Call: &v1.Operation_Extend{Extend: request}}, func(r *v1.Result) bool { return extended(request, r.GetAdmitted()) }
}

// modify lowers the rate, which needs no quota and so cannot be rejected.
func (c *caller) modify(n int) (*v1.Operation, func(*v1.Result) bool) {
	request := &v1.ModifyRequest{Id: c.pick(n), Kbps: new(uint32(standingKbps - 1 - n/c.live))}
	return &v1.Operation{Call: &v1.Operation_Modify{Modify: request}}, func(r *v1.Result) bool { return r.GetAdmitted().GetKbps() == *request.Kbps }
}

func (c *caller) paced(t bench.Transport, rate int, next check) func(context.Context, time.Time) (string, error) {
	return func(ctx context.Context, until time.Time) (string, error) {
		var took timings
		err := send(ctx, c.addresses()[measured], t, rate, until, func(s *sender, n int, due time.Time) {
			op, right := next(n)
			s.submit(op, func(r *v1.Result) bool {
				took.add(time.Since(due))
				return right(r)
			})
		})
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

// awaitExpiry goes by the edge's own count, since capacity is freed after clients see the expiry.
func (c *caller) awaitExpiry(ctx context.Context, _ time.Time) (string, error) {
	for ; ; time.Sleep(20 * time.Millisecond) {
		state, err := c.client.Status.GetEdge(ctx, &v1.GetEdgeRequest{})
		if err != nil || int(state.Reservations) < stadiumRate {
			return fmt.Sprintf("all freed %.2f s after their expiry", time.Since(c.expiry).Seconds()), err
		}
	}
}
