package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"headroom/internal/core/call"
	"headroom/internal/server/rpc"
)

// flight is one call's or batch's operations on their way through the node.
type flight struct {
	to      *admission
	ops     []call.Op     // all of them
	answers []call.Answer // one for each of ops

	requests []call.Request // those that go to the node
	slots    []int          // each request's index in ops

	overloaded, full bool
	load             int64
	started          time.Time
	awaited          atomic.Int32
	landed           chan struct{}

	// If these are set, nobody waits on landed.
	caller *rpc.Call
	reply  func(*flight)
}

var flights = sync.Pool{New: func() any { return &flight{landed: make(chan struct{}, 1)} }}

// newFlight takes only releases if the caller is sending an excess.
func (a *admission) newFlight(excess bool) *flight {
	f := flights.Get().(*flight)
	load := a.load.Load()
	f.to, f.overloaded, f.full = a, excess || load >= maxLoad, load >= maxReleaseLoad
	return f
}

// add appends an operation, or its refusal if it has a flaw or there is no room.
func (f *flight) add(r call.Request, flaw flaw) {
	f.ops = append(f.ops, r.Op)
	switch {
	case flaw != "":
		f.answers = append(f.answers, call.Answer{Outcome: call.Invalid, Cause: string(flaw)})
	case f.full || (f.overloaded && r.Op != call.Release):
		f.answers = append(f.answers, overloaded)
	default:
		f.slots = append(f.slots, len(f.answers))
		f.requests = append(f.requests, r)
		f.answers = append(f.answers, call.Answer{})
	}
}

func (f *flight) launch() {
	if len(f.requests) == 0 {
		f.land()
		return
	}
	f.load, f.started = int64(len(f.requests)+callLoad), time.Now()
	f.to.load.Add(f.load)
	// Submit counts too, as it may still read the requests after their last answer.
	f.awaited.Store(int32(len(f.requests) + 1))
	f.to.backend.Submit(f.requests, f)
	f.arrive()
}

// Answer implements Answerer.
func (f *flight) Answer(i int, a *call.Answer) {
	f.answers[f.slots[i]] = *a
	f.arrive()
}

// arrive gives the load back here and not in wait, so that callers who give up on a stalled
// disk cannot pile up more work behind it.
func (f *flight) arrive() {
	if f.awaited.Add(-1) == 0 {
		f.to.load.Add(-f.load)
		f.to.calls.Took(time.Since(f.started))
		f.land()
	}
}

func (f *flight) land() {
	for i, op := range f.ops {
		f.to.calls.Answered(op, f.answers[i].Outcome)
	}
	if f.reply != nil {
		f.reply(f)
	} else {
		f.landed <- struct{}{}
	}
}

// wait returns once every answer is in. After an error the node still holds the flight, so it
// must not be recycled.
func (f *flight) wait(ctx context.Context) error {
	select {
	case <-f.landed:
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

func (f *flight) recycle() {
	clear(f.answers)
	clear(f.requests)
	f.ops, f.answers, f.requests, f.slots = f.ops[:0], f.answers[:0], f.requests[:0], f.slots[:0]
	f.caller, f.reply = nil, nil
	flights.Put(f)
}
