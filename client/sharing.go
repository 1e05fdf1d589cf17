package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
)

// A gRPC call costs its caller as much CPU as dozens of operations in a batch do. So once a client has many calls under way, they take
// turns. One that finds the turn free goes at once, by itself. The others gather, and take the next turn as one Batch. See journal/shared-calls.md.
const (
	// fewCalls take no turns, since their batches would be too small to pay.
	fewCalls = 8
	// longestTurn is the most that a slow call delays any other.
	longestTurn = time.Millisecond

	mostShared    = 256
	largestShared = api.MaxMessageBytes / mostShared * 3 / 4 // The rest is for the framing, a wait and a tenant.
)

// sharer puts concurrent operations into batches.
type sharer struct {
	edge     v1.AdmissionServiceClient
	underWay atomic.Int32

	mu        sync.Mutex
	current   turn
	gathering *sharedBatch
}

// turn is known by the time at which it runs out.
type turn struct{ until time.Time }

// sharedBatch is one Batch, and the callers who wait for it.
type sharedBatch struct {
	// The sharer's lock guards these.
	operations []*v1.Operation // A nil stands for a caller who left before the batch did.
	callers    int
	timer      *time.Timer
	cancel     context.CancelFunc

	// These are set before answered is closed.
	answered chan struct{}
	results  []*v1.Result // Each has its operation's index.
	reached  peer.Peer
	err      error
}

// seat is an operation's place in a batch.
type seat struct {
	*sharedBatch
	index int
}

// enter gives the caller a turn, which it must end, or else a seat, which it must await.
// Only in that case does it call operation, whose result it keeps.
func (s *sharer) enter(operation func() *v1.Operation) (turn, seat) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gathering == nil {
		delay := time.Until(s.current.until)
		if delay <= 0 {
			return s.takeTurn(), seat{}
		}
		s.gather(delay)
	}
	b := s.gathering
	b.operations = append(b.operations, operation())
	b.callers++
	if len(b.operations) == mostShared {
		s.dispatch()
	}
	return turn{}, seat{b, len(b.operations) - 1}
}

func (s *sharer) takeTurn() turn {
	s.current = turn{time.Now().Add(longestTurn)}
	return s.current
}

// end passes a turn on, unless it has run out and another has begun.
func (s *sharer) end(t turn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current != t {
		return
	}
	s.current = turn{}
	if s.gathering != nil {
		s.dispatch()
	}
}

// gather begins a batch, which leaves after a delay at the latest.
func (s *sharer) gather(delay time.Duration) {
	b := &sharedBatch{answered: make(chan struct{})}
	s.gathering, b.timer = b, time.AfterFunc(delay, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.gathering == b {
			s.dispatch()
		}
	})
}

// dispatch sends what has gathered. The batch has no caller's deadline, and lasts while any of them waits.
func (s *sharer) dispatch() {
	b, t := s.gathering, s.takeTurn()
	ctx, cancel := context.WithCancel(context.Background())
	s.gathering, b.cancel = nil, cancel
	b.timer.Stop()
	go func() {
		defer cancel()
		b.results, b.err = b.send(ctx, s.edge)
		close(b.answered)
		s.end(t)
	}()
}

func (b *sharedBatch) send(ctx context.Context, edge v1.AdmissionServiceClient) ([]*v1.Result, error) {
	wanted := slices.DeleteFunc(slices.Clone(b.operations), func(op *v1.Operation) bool { return op == nil })
	response, err := edge.Batch(ctx, &v1.BatchRequest{Operations: wanted}, grpc.Peer(&b.reached))
	if err != nil {
		return nil, err
	}
	results := response.Results
	if len(results) != len(wanted) {
		return nil, status.Errorf(codes.Internal, "the edge gave %d results for %d operations", len(results), len(wanted))
	}
	for i, op := range b.operations {
		if op == nil {
			results = slices.Insert(results, i, nil)
		}
	}
	return results, nil
}

// await returns once the batch has its outcome, or with an error once ctx ends.
func (s *sharer) await(ctx context.Context, at seat) error {
	select {
	case <-at.answered:
		return nil
	case <-ctx.Done():
		s.leave(at)
		return status.FromContextError(ctx.Err()).Err()
	}
}

// leave takes an operation back if it has not been sent. The last caller to leave ends the batch.
func (s *sharer) leave(at seat) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at.callers--
	switch unsent := s.gathering == at.sharedBatch; {
	case unsent && at.callers == 0:
		s.gathering = nil
	case unsent:
		at.operations[at.index] = nil
	case at.callers == 0:
		at.cancel()
	}
}
