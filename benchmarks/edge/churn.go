//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/bench"
)

// saturated stands in for a rate. Each caller then makes its next call as soon as it has an answer.
const saturated = 0

// Each client has so many callers when it saturates.
const (
	streamCallers = 1024
	singleCallers = 64
)

// churn is a load of reserves that are drawn like a trace's, each of which is later released.
type churn struct {
	transport           bench.Transport
	rate, clients, live int // A load that has a rate has one client, and as many live as its holds make.
}

func (c churn) name() string {
	if c.rate == saturated {
		return "saturated"
	}
	return strconv.Itoa(c.rate)
}

// churning is one server's run of a churn, and what it did between two times.
type churning struct {
	churn
	from, until time.Time
	answers     atomic.Int64
	took        timings // Only a load that has a rate times its reserves.
}

func (c *churning) run(ctx context.Context, server contender) error {
	if c.rate != saturated {
		return drive(ctx, server.address, c.transport, server.options, c.pace)
	}
	var clients errgroup.Group
	for range c.clients {
		clients.Go(func() error { return drive(ctx, server.address, c.transport, server.options, c.saturate) })
	}
	return clients.Wait()
}

func (c *churning) pace(s *sender) error {
	sessions := newSessions(rand.Uint64())
	return s.pace(s.ctx, c.rate, c.until, func(s *sender, _ int, due time.Time) {
		c.reserve(s, sessions, func(id string, hold time.Duration) {
			if due.After(c.from) {
				c.took.add(time.Since(due))
			}
			s.later(min(hold, time.Until(c.until)+warmUp/10), func() { c.release(s, id, func() {}) })
		})
	})
}

func (c *churning) saturate(s *sender) error {
	callers := singleCallers
	if c.transport == bench.Stream {
		callers = streamCallers
	}
	for range callers {
		sessions, most := newSessions(rand.Uint64()), c.live/(c.clients*callers)
		var held []string
		var next func()
		next = func() {
			over := time.Now().After(c.until)
			switch {
			case !over && len(held) <= sessions.random.IntN(2*most+1):
				c.reserve(s, sessions, func(id string, _ time.Duration) {
					held = append(held, id)
					next()
				})
			case len(held) > 0:
				i, last := sessions.random.IntN(len(held)), len(held)-1
				id := held[i]
				held[i], held = held[last], held[:last]
				c.release(s, id, next)
			}
		}
		next()
	}
	return nil
}

func (c *churning) reserve(s *sender, from sessions, then func(id string, hold time.Duration)) {
	session := from.draw()
	op := reserve(fmt.Sprintf("%018x%018x", from.random.Uint64(), from.random.Uint64()), int(session.Path), session.TTL)
	asked := op.GetReserve()
	asked.Kbps = uint32(session.Rate)
	s.submit(op, func(r *v1.Result) bool {
		got := r.GetAdmitted()
		right := got.GetId() == asked.Id && got.Path == asked.Path && got.Kbps == asked.Kbps && len(got.Links) == hops &&
			(time.Until(got.ExpiresAt.AsTime())-session.TTL).Abs() < time.Minute
		if right {
			c.count()
			then(asked.Id, session.Hold)
		}
		return right
	})
}

func (c *churning) release(s *sender, id string, then func()) {
	s.submit(&v1.Operation{Call: &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: id}}}, func(r *v1.Result) bool {
		_, right := r.GetResult().(*v1.Result_Released)
		if right {
			c.count()
			then()
		}
		return right
	})
}

func (c *churning) count() {
	if now := time.Now(); now.After(c.from) && now.Before(c.until) {
		c.answers.Add(1)
	}
}
