package server

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"headroom/internal/core/call"
	"headroom/internal/serve/rpc"
)

// flight is work on its way through the node: what a single and a convoy have in common.
type flight struct {
	to               *admission
	overloaded, full bool

	load    int64
	calls   int // or batches
	started time.Time
	awaited atomic.Int32

	// Either someone waits on landed, or else the last answer replies to the caller.
	landed chan struct{}
	caller *rpc.Call
	reply  func()
}

// begin readies a flight, which takes only releases if its sender is sending an excess.
func (f *flight) begin(a *admission, excess bool) {
	load := a.load.Load()
	f.to, f.overloaded, f.full = a, excess || load >= maxLoad, load >= maxReleaseLoad
	f.caller, f.calls = nil, 0
}

// refusal is the answer to a request that has a flaw or finds no room, and otherwise nil.
func (f *flight) refusal(op call.Op, flaw flaw) *call.Answer {
	switch {
	case flaw != "":
		return &call.Answer{Outcome: call.Invalid, Cause: string(flaw)}
	case f.full || (f.overloaded && op != call.Release):
		return &overloaded
	}
	return nil
}

// launch submits requests, whose answers must each call arrive. The flight may have landed, and been
// used again, by the time that it returns.
func (f *flight) launch(requests []call.Request, to Answerer) {
	if len(requests) == 0 {
		f.land()
		return
	}
	f.load, f.started = int64(len(requests)+callLoad+requests[0].Limit/pageShare), time.Now()
	f.to.load.Add(f.load)
	// Submit counts too, as it may still read the requests after their last answer.
	f.awaited.Store(int32(len(requests) + 1))
	f.to.backend.Submit(requests, to)
	f.arrive()
}

// arrive gives the load back here and not in wait, so that callers who give up on a stalled
// disk cannot pile up more work behind it.
func (f *flight) arrive() {
	if f.awaited.Add(-1) > 0 {
		return
	}
	f.to.load.Add(-f.load)
	took := time.Since(f.started)
	for range f.calls {
		f.to.calls.Took(took)
	}
	f.land()
}

func (f *flight) land() {
	if f.caller != nil {
		f.reply()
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
