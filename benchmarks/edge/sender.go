//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/bench"
	"headroom/internal/lab/judge"
)

// driver is a way in to a server. Submit calls done once, from another goroutine.
type driver interface {
	Submit(op *v1.Operation, done func(*v1.Result))
	Close()
}

// sender sends the load that is not a trace, and stops at the first wrong answer.
type sender struct {
	driver     driver
	ctx        context.Context
	fail       context.CancelCauseFunc
	unanswered sync.WaitGroup
}

// send makes Poisson arrivals at a rate until a given time, and returns when all have been answered.
func send(ctx context.Context, address string, t bench.Transport, rate int, until time.Time, arrive func(s *sender, n int, due time.Time)) error {
	return sendWhile(ctx, ctx, address, t, rate, until, arrive)
}

// sendWhile is send that also stops making arrivals once during has ended.
func sendWhile(ctx, during context.Context, address string, t bench.Transport, rate int, until time.Time, arrive func(s *sender, n int, due time.Time)) error {
	return drive(ctx, address, t, client.Options{}, func(s *sender) error { return s.pace(during, rate, until, arrive) })
}

// drive connects, has load submit calls, and returns when those and all that follow from them have been answered.
func drive(ctx context.Context, address string, t bench.Transport, o client.Options, load func(*sender) error) error {
	s := new(sender)
	s.ctx, s.fail = context.WithCancelCause(ctx)
	defer s.fail(nil)
	var err error
	if strings.HasPrefix(address, valkeyScheme) {
		s.driver, err = dialValkey(s.ctx, address, t)
	} else {
		s.driver, err = bench.NewDriver(s.ctx, address, t, o)
	}
	if err != nil {
		return err
	}
	defer s.driver.Close()
	err = load(s)
	s.unanswered.Wait()
	return errors.Join(err, context.Cause(s.ctx))
}

func (s *sender) pace(during context.Context, rate int, until time.Time, arrive func(s *sender, n int, due time.Time)) error {
	gap := func() time.Duration { return time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(rate)) }
	pacing, stop := context.WithCancel(s.ctx)
	defer stop()
	defer context.AfterFunc(during, stop)()
	if err := bench.Pace(pacing, until, gap, func(n int, due time.Time) { arrive(s, n, due) }); during.Err() == nil {
		return err
	}
	return nil
}

// submit fails the run unless right accepts the result. It may be called from within right.
func (s *sender) submit(op *v1.Operation, right func(*v1.Result) bool) {
	s.unanswered.Add(1)
	s.driver.Submit(op, func(r *v1.Result) {
		defer s.unanswered.Done()
		if !right(r) {
			s.fail(fmt.Errorf("wrong answer to %v: %v", op, r))
		}
	})
}

// later runs f after a while, and the run waits for it.
func (s *sender) later(after time.Duration, f func()) {
	s.unanswered.Add(1)
	time.AfterFunc(after, func() {
		defer s.unanswered.Done()
		f()
	})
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
