package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/lab/record"
	"headroom/internal/lab/report"
)

const (
	// lotSize is how many operations go together outside the timed run.
	lotSize = 256

	// patience is how long to go on repeating operations when none succeeds.
	patience = 10 * time.Second

	// repeatAfter is the longest wait before repeating one.
	repeatAfter = 50 * time.Millisecond
)

// Place waits until the edges can admit, checks that they suit the workload, and places the standing reservations.
func (b *Bench) Place(ctx context.Context) error {
	began := time.Now()
	if err := b.inspect(ctx); err != nil {
		return err
	}
	if b.cfg.OwnEdges {
		b.say("Waited %.1f s for the edges to be ready", time.Since(began).Seconds())
	}
	var placed, planned atomic.Int64
	group, groupCtx := errgroup.WithContext(ctx)
	for _, e := range b.mine {
		standing := slices.DeleteFunc(slices.Clone(e.requests), func(i uint32) bool { return !b.rec.Requests[i].Standing() })
		planned.Add(int64(len(standing)))
		group.Go(func() error { return b.placeOn(groupCtx, e, standing, &placed) })
	}
	show := func() {
		b.say("Placed %s of %s standing reservations", report.Count(placed.Load()), report.Count(planned.Load()))
	}
	finished := make(chan error)
	go func() { finished <- group.Wait() }()
	for {
		select {
		case <-time.After(5 * time.Second):
			show()
		case err := <-finished:
			if err == nil {
				show()
			}
			return err
		}
	}
}

func (b *Bench) inspect(ctx context.Context) error {
	var checked sync.Map
	group, ctx := errgroup.WithContext(ctx)
	for _, e := range b.mine {
		group.Go(func() error {
			state, err := b.awaitReady(ctx, e)
			switch {
			case b.cfg.OwnEdges && errors.Is(err, context.DeadlineExceeded):
				// Machines that are missing must not take this one's figures with them.
				b.say("Going on without waiting longer for %s: %v", e.name, err)
				return nil
			case err == nil && b.cfg.CheckLinks:
				err = b.checkLinks(ctx, e, state, &checked)
			}
			if err != nil {
				return fmt.Errorf("%s at %s: %w", e.name, e.url, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// DefaultReadyWait covers the start of 1,000 edges on one machine.
const DefaultReadyWait = 2 * time.Minute

func (b *Bench) awaitReady(ctx context.Context, e *edge) (*v1.GetEdgeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(b.cfg.ReadyWait, DefaultReadyWait))
	defer cancel()
	var cause error
	for {
		state, err := e.client.Status.GetEdge(ctx, &v1.GetEdgeRequest{})
		switch {
		case ctx.Err() != nil:
		case err != nil && status.Code(err) != codes.Unavailable:
			return nil, errors.New(status.Convert(err).Message())
		case err != nil:
			if cause == nil {
				b.say("Waiting for %s: %s", e.name, status.Convert(err).Message())
			}
			cause = errors.New(status.Convert(err).Message())
		case state.Id != e.name:
			return nil, fmt.Errorf("that address belongs to %s", state.Id)
		case !state.Ready && !state.Pair.GetPaired():
			cause = fmt.Errorf("it is not ready: %s", state.Waiting)
		case state.Reservations > 0:
			return nil, fmt.Errorf("it already holds %d reservations, which the judge would not know of; use an empty cluster", state.Reservations)
		default:
			// This opens the connection that the load will use.
			exchange(e, opsFor([]uint32{record.MaxRows}, b.getOp))
			return state, nil
		}
		if !sleep(ctx, 2*repeatAfter) {
			return nil, errors.Join(ctx.Err(), cause)
		}
	}
}

// placeOn goes round an edge's standing reservations until all are placed, or until a whole
// round and patience have passed without one, as when the trace overfills a link.
func (b *Bench) placeOn(ctx context.Context, e *edge, queue []uint32, placed *atomic.Int64) error {
	lastAdmit, triedSince := time.Now(), 0
	for len(queue) > 0 && (time.Since(lastAdmit) < patience || triedSince < len(queue)) {
		lot := queue[:min(len(queue), lotSize)]
		queue, triedSince = queue[len(lot):], triedSince+len(lot)
		for _, i := range lot {
			b.rec.Requests[i].Send(b.now())
		}
		var wait time.Duration
		for n, a := range exchange(e, opsFor(lot, b.reserveOp)) {
			r := &b.rec.Requests[lot[n]]
			r.Answer(a.at.Sub(b.zero), b.reply(r, a.Result))
			switch {
			case r.Last == call.OK:
				placed.Add(1)
				lastAdmit, triedSince = a.at, 0
			case r.Last == call.Rejected:
				queue, wait = append(queue, lot[n]), max(wait, min(retryAfter(a.Result), repeatAfter))
			case passing(r.Last):
				queue, wait = append(queue, lot[n]), repeatAfter
			default:
				return fmt.Errorf("%s refused a standing reservation: %s", e.name, a.GetError().GetMessage())
			}
		}
		if b.followsEvents() {
			b.catchUp(ctx, e) // an edge keeps only so many events
		}
		if !sleep(ctx, wait) {
			return ctx.Err()
		}
	}
	return nil
}

// Clear releases what the run may have left on the cluster, and fails if an edge did not answer.
func (b *Bench) Clear() error {
	var left atomic.Int64
	b.eachEdge(func(e *edge) {
		b.mu.Lock()
		held := slices.DeleteFunc(slices.Clone(e.requests), func(i uint32) bool {
			r := &b.rec.Requests[i]
			return r.Sent == record.Never || r.Last == call.Rejected || r.ReleaseAcked != record.Never
		})
		b.mu.Unlock()
		for lastAck := time.Now(); len(held) > 0 && time.Since(lastAck) < patience; {
			lot := held[:min(len(held), lotSize)]
			held = held[len(lot):]
			for n, a := range exchange(e, opsFor(lot, b.releaseOp)) {
				if outcomeOf(a.Result) == call.OK {
					lastAck = a.at
				} else {
					held = append(held, lot[n])
				}
			}
			if time.Since(lastAck) > repeatAfter {
				time.Sleep(repeatAfter)
			}
		}
		left.Add(int64(len(held)))
	})
	if left.Load() > 0 {
		return fmt.Errorf("%d of the run's reservations could not be released, and stay until they expire", left.Load())
	}
	return nil
}
