package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
)

const (
	// streamBatch is below the edge's limit so that it can sync one batch while it reads the next.
	streamBatch = 256
	// streamWindow bounds the operations that are queued or unanswered.
	streamWindow = 16384
	// framingBytes is the most that a batch adds to the size of one operation.
	framingBytes = 10
)

// ErrClosed is Submit's error after Close.
var ErrClosed = errors.New("the stream is closed")

// Stream sends operations in order without waiting for answers. Whatever is submitted while one
// batch is being sent becomes the next, so batching adds no delay. It retries nothing: once it
// breaks, open another and submit again what had no result.
type Stream struct {
	rpc      v1.AdmissionService_BatchStreamClient
	cancel   context.CancelFunc
	finished chan struct{}

	mu      sync.Mutex
	work    sync.Cond // the sender waits on it
	room    sync.Cond // Submit waits on it
	unsent  []*v1.Operation
	ordered []callback          // These are for the operations without a wait, in order.
	tagged  map[uint32]callback // These are for the operations with one, by the tag of their batch.
	// Operations with a wait are numbered in order, once as they are submitted and again as they are sent.
	submittedTag, sentTag uint32
	err                   error // Why Submit refuses.
}

type callback = func(*v1.Result, error)

func waits(op *v1.Operation) bool {
	return op.GetReserve().GetWait().AsDuration() > 0 || op.GetModify().GetWait().AsDuration() > 0
}

// Stream opens a batch stream, which lasts until Close or the end of ctx.
func (c *Client) Stream(ctx context.Context) (*Stream, error) {
	ctx, cancel := context.WithCancel(ctx)
	rpc, err := c.Admission.BatchStream(ctx)
	if err != nil {
		cancel()
		return nil, err
	}
	s := &Stream{rpc: rpc, cancel: cancel, finished: make(chan struct{}), tagged: map[uint32]callback{}}
	s.work.L, s.room.L = &s.mu, &s.mu
	go s.send()
	go s.receive()
	return s, nil
}

// Submit queues an operation, which must not be modified afterwards. It blocks only while 16,384
// are unanswered. Unless it returns an error, done is called once, with the result or with the
// error that broke the stream; the operation may then have been applied.
//
// Results come in the order of submission, except those of operations that have a wait. Such a
// result comes when it is ready, and holds up no other.
//
// All calls of done come from one goroutine, so it must not block, nor call Submit or Close.
func (s *Stream) Submit(op *v1.Operation, done func(*v1.Result, error)) error {
	if op.SizeVT()+framingBytes > api.MaxMessageBytes {
		return status.Errorf(codes.InvalidArgument, "the operation is over the limit of %d bytes", api.MaxMessageBytes)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.err == nil && len(s.ordered)+len(s.tagged) >= streamWindow {
		s.room.Wait()
	}
	if s.err != nil {
		return s.err
	}
	s.unsent = append(s.unsent, op)
	if waits(op) {
		s.submittedTag++
		s.tagged[s.submittedTag] = done
	} else {
		s.ordered = append(s.ordered, done)
	}
	s.work.Signal()
	return nil
}

// Close waits for the results of all that was submitted, and returns the error that broke the
// stream, if one did.
func (s *Stream) Close() error {
	s.mu.Lock()
	if s.err == nil {
		s.refuse(ErrClosed)
	}
	s.mu.Unlock()
	<-s.finished
	if errors.Is(s.err, ErrClosed) {
		return nil
	}
	return s.err
}

// refuse is called with the lock held.
func (s *Stream) refuse(err error) {
	s.err = err
	s.work.Signal()
	s.room.Broadcast()
}

func (s *Stream) send() {
	for {
		batch := s.nextBatch()
		if len(batch.Operations) == 0 {
			_ = s.rpc.CloseSend() // it always returns nil
			return
		}
		if s.rpc.Send(batch) != nil {
			return // Recv reports the cause
		}
	}
}

// nextBatch waits for operations, and returns none once there will be no more.
func (s *Stream) nextBatch() *v1.BatchRequest {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.unsent) == 0 && s.err == nil {
		s.work.Wait()
	}
	batch, n := new(v1.BatchRequest), 0
	if len(s.unsent) > 0 && waits(s.unsent[0]) {
		s.sentTag++
		batch.Tag, n = new(s.sentTag), 1
	}
	for size := 0; batch.Tag == nil && n < min(len(s.unsent), streamBatch) && !waits(s.unsent[n]); {
		if size += s.unsent[n].SizeVT() + framingBytes; size > api.MaxMessageBytes {
			break
		}
		n++
	}
	batch.Operations, s.unsent = s.unsent[:n:n], s.unsent[n:]
	return batch
}

func (s *Stream) receive() {
	defer close(s.finished)
	err := s.deliver()
	s.cancel()

	s.mu.Lock()
	orphans := slices.AppendSeq(s.ordered, maps.Values(s.tagged))
	s.ordered, s.tagged, s.unsent = nil, nil, nil
	switch {
	case !errors.Is(err, io.EOF):
	case len(orphans) == 0 && s.err != nil:
		err = s.err
	default:
		err = errEnded
	}
	s.refuse(err)
	s.mu.Unlock()
	for _, done := range orphans {
		done(nil, err)
	}
}

func (s *Stream) deliver() error {
	for {
		response, err := s.rpc.Recv()
		if err != nil {
			return err
		}
		callbacks := s.takeCallbacks(response)
		if len(callbacks) != len(response.Results) {
			return fmt.Errorf("the edge sent %d results that were not asked for", len(response.Results))
		}
		for i, done := range callbacks {
			done(response.Results[i], nil)
		}
	}
}

// takeCallbacks returns one callback for each result of the response, or else none.
func (s *Stream) takeCallbacks(response *v1.BatchResponse) (callbacks []callback) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.room.Broadcast()
	n := len(response.Results)
	if response.Tag == nil && n <= len(s.ordered) {
		callbacks, s.ordered = s.ordered[:n], s.ordered[n:]
	} else if done := s.tagged[response.GetTag()]; done != nil && response.Tag != nil && n == 1 {
		delete(s.tagged, *response.Tag)
		callbacks = []callback{done}
	}
	return callbacks
}

// ResultError returns the gRPC status error that a result carries, or nil.
func ResultError(r *v1.Result) error {
	return status.Error(codes.Code(r.GetError().GetCode()), r.GetError().GetMessage())
}
