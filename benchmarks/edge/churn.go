//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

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

// mix says what happens between a reserve and its release.
type mix string

const (
	pairs    mix = "pairs"
	renewals mix = "renewals"
	hot      mix = "hot" // All callers of a client renew the same few reservations.

	// These are pairs and renewals with an Ensure for each Reserve and each Extend.
	ensuredPairs    mix = "ensures"
	ensuredRenewals mix = "repeats"
)

var renewalsIn = map[mix]int{pairs: 0, renewals: 6, hot: 6, ensuredPairs: 0, ensuredRenewals: 6}

func (m mix) ensures() bool { return m == ensuredPairs || m == ensuredRenewals }

const hotIDs = 4

// churn is a load of reserves that are drawn like a trace's, each of which is later released.
type churn struct {
	transport bench.Transport
	mix       mix
	// A load that has a rate has one client, and as many live as its holds make. In any mix it makes twice that many calls a second.
	rate, clients, live int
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
	wishes      sync.Map // It has the *v1.EnsureRequest of each id that Ensure holds.
	took        timings  // Only a load that has a rate times its reserves and renewals.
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
	sessions, renewals := newSessions(rand.Uint64()), renewalsIn[c.mix]
	renewed, end := c.heat(s)
	defer end()
	timed := func(due time.Time) {
		if due.After(c.from) && due.Before(c.until) {
			c.took.add(time.Since(due))
		}
	}
	var keep func(id string, gap time.Duration, left int)
	keep = func(id string, gap time.Duration, left int) {
		s.later(min(gap, time.Until(c.until)+warmUp/10), func() {
			if sent := time.Now(); left > 0 && sent.Before(c.until) {
				c.renew(s, renewed(id), func() {
					timed(sent)
					keep(id, gap, left-1)
				})
			} else {
				c.release(s, id, func() {})
			}
		})
	}
	return s.pace(s.ctx, 2*c.rate/(2+renewals), c.until, func(s *sender, _ int, due time.Time) {
		c.reserve(s, sessions, func(id string, hold time.Duration) {
			timed(due)
			keep(id, hold/time.Duration(1+renewals), renewals)
		})
	})
}

func (c *churning) saturate(s *sender) error {
	callers := singleCallers
	if c.transport == bench.Stream {
		callers = streamCallers
	}
	renewals := renewalsIn[c.mix]
	renewed, end := c.heat(s)
	defer end()
	for range callers {
		sessions, most := newSessions(rand.Uint64()), c.live/(c.clients*callers)
		var held []string
		var next func()
		next = func() {
			over := time.Now().After(c.until)
			switch {
			case !over && len(held) > 0 && sessions.random.IntN(2+renewals) < renewals:
				c.renew(s, renewed(held[sessions.random.IntN(len(held))]), next)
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

// heat places the hot mix's reservations. It returns which id is renewed in place of a caller's own, and a function that releases them after all other calls.
func (c *churning) heat(s *sender) (renewed func(id string) string, end func()) {
	if c.mix != hot {
		return func(id string) string { return id }, func() {}
	}
	ids, sessions := make([]string, hotIDs), newSessions(rand.Uint64())
	for i := range ids {
		c.reserve(s, sessions, func(id string, _ time.Duration) { ids[i] = id })
	}
	s.unanswered.Wait()
	return func(string) string { return ids[rand.IntN(hotIDs)] }, func() {
		s.unanswered.Wait()
		for _, id := range ids {
			c.release(s, id, func() {})
		}
	}
}

// renew asks for more than any session's first ttl, so that each renewal moves the expiry and must be saved.
func (c *churning) renew(s *sender, id string, then func()) {
	ttl := 3 * time.Hour
	op := &v1.Operation{Call: &v1.Operation_Extend{Extend: &v1.ExtendRequest{Id: id, Until: &v1.ExtendRequest_Ttl{Ttl: durationpb.New(ttl)}}}}
	if held, ensured := c.wishes.Load(id); ensured {
		wish := held.(*v1.EnsureRequest)
		op.Call, ttl = &v1.Operation_Ensure{Ensure: wish}, wish.Ttl.AsDuration()
	}
	s.submit(op, func(r *v1.Result) bool {
		got := r.GetAdmitted()
		right := got.GetId() == id && len(got.Links) == hops && (time.Until(got.ExpiresAt.AsTime())-ttl).Abs() < time.Minute
		if right {
			c.count()
			then()
		}
		return right
	})
}

func (c *churning) reserve(s *sender, from sessions, then func(id string, hold time.Duration)) {
	session := from.draw()
	op := reserve(fmt.Sprintf("%018x%018x", from.random.Uint64(), from.random.Uint64()), int(session.Path), session.TTL)
	asked := op.GetReserve()
	asked.Kbps = uint32(session.Rate)
	if c.mix.ensures() {
		wish := &v1.EnsureRequest{Id: asked.Id, Sequence: uint64(time.Now().UnixMilli()), Path: asked.Path, Kbps: asked.Kbps, Ttl: asked.Ttl, Wait: asked.Wait}
		op.Call = &v1.Operation_Ensure{Ensure: wish}
		c.wishes.Store(wish.Id, wish)
	}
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
	asked := &v1.ReleaseRequest{Id: id}
	if held, ensured := c.wishes.LoadAndDelete(id); ensured {
		asked.Sequence = held.(*v1.EnsureRequest).Sequence
	}
	s.submit(&v1.Operation{Call: &v1.Operation_Release{Release: asked}}, func(r *v1.Result) bool {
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
