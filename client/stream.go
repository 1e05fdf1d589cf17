package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/dating"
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
// breaks, open another and submit again, in order, what had no result. That may have been applied, so leave out
// a Modify that names no revision, and a Reserve whose id has been released since. The clean stop of a pair's leader does not break it.
type Stream struct {
	edge     v1.AdmissionServiceClient
	tenant   tenant // It is filled in before an operation is measured.
	cancel   context.CancelFunc
	finished chan struct{}
	dates    dating.Clock
	missed   []submitted // These reached no leader. Only the receiver uses it.

	mu          sync.Mutex
	rpc         v1.AdmissionService_BatchStreamClient // Only the receiver replaces it.
	submissions uint64
	work        sync.Cond          // the sender waits on it
	room        sync.Cond          // Submit waits on it
	unsent      []*v1.Operation    // A nil stands for the next of the batches apart.
	apart       []*v1.BatchRequest // These are unsent, and each has a tag.
	ordered     []submitted        // These are for the operations that share batches, in order.
	tagged      map[uint32]submittedBatch
	lastTag     uint32
	err         error // Why Submit refuses.
}

// submitted is an operation that has no result yet. Its place counts the submissions up to it.
type submitted struct {
	place     uint64
	operation *v1.Operation
	done      func(*v1.Result, error)
}

type submittedBatch struct {
	place uint64
	batch *v1.BatchRequest
	done  func([]*v1.Result, error)
}

func waits(op *v1.Operation) bool {
	return op.GetReserve().GetWait().AsDuration() > 0 || op.GetModify().GetWait().AsDuration() > 0 || op.GetEnsure().GetWait().AsDuration() > 0
}

// Stream opens a batch stream, which lasts until Close or the end of ctx.
func (c *Client) Stream(ctx context.Context) (*Stream, error) {
	ctx, cancel := context.WithCancel(ctx)
	rpc, err := c.Admission.BatchStream(ctx)
	if err != nil {
		cancel()
		return nil, err
	}
	s := &Stream{edge: c.Admission, rpc: rpc, tenant: tenant(c.options.Tenant), cancel: cancel, finished: make(chan struct{}), tagged: map[uint32]submittedBatch{}}
	s.work.L, s.room.L = &s.mu, &s.mu
	go s.send(rpc)
	go s.receive(ctx)
	return s, nil
}

// Submit queues an operation, which must not be modified afterwards. It blocks only while 16,384
// are unanswered. Unless it returns an error, done is called once, with the result or with the
// error that broke the stream; the operation may then have been applied.
//
// Results come in the order of submission, except those of operations that state a wait. Such a
// result comes when it is ready, and holds up none about another id. One that has only the topology's wait holds up all.
//
// All calls of done come from one goroutine, so it must not block, nor call Submit or Close.
func (s *Stream) Submit(op *v1.Operation, done func(*v1.Result, error)) error {
	op = s.tenant.namedIn(s.dates.DateNew(op)).(*v1.Operation)
	if op.SizeVT()+framingBytes > api.MaxMessageBytes {
		return status.Errorf(codes.InvalidArgument, "the operation is over the limit of %d bytes", api.MaxMessageBytes)
	}
	if waits(op) {
		return s.submitApart(&v1.BatchRequest{Operations: []*v1.Operation{op}}, func(results []*v1.Result, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			done(results[0], nil)
		})
	}
	op = cmp.Or(op, noOperation)
	return s.enqueue(func() {
		s.unsent, s.ordered = append(s.unsent, op), append(s.ordered, submitted{s.submissions, op, done})
	})
}

var noOperation = new(v1.Operation)

// SubmitAtomic is Submit for operations that all take effect, or none does. Their results come together when they
// are ready, and hold up no other. AtomicError reads them.
func (s *Stream) SubmitAtomic(operations []*v1.Operation, done func([]*v1.Result, error)) error {
	batch := s.tenant.namedIn(s.dates.AtomicBatch(operations, time.Now())).(*v1.BatchRequest)
	if n := len(operations); n == 0 || n > api.MaxBatch || batch.SizeVT()+framingBytes > api.MaxMessageBytes {
		return status.Errorf(codes.InvalidArgument, "an atomic batch has 1 to %d operations, in at most %d bytes", api.MaxBatch, api.MaxMessageBytes)
	}
	return s.submitApart(batch, done)
}

func (s *Stream) submitApart(batch *v1.BatchRequest, done func([]*v1.Result, error)) error {
	return s.enqueue(func() {
		s.lastTag++
		batch.Tag, s.tagged[s.lastTag] = new(s.lastTag), submittedBatch{s.submissions, batch, done}
		s.unsent, s.apart = append(s.unsent, nil), append(s.apart, batch)
	})
}

// enqueue runs add under the lock, once there is room.
func (s *Stream) enqueue(add func()) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.err == nil && len(s.ordered)+len(s.tagged) >= streamWindow {
		s.room.Wait()
	}
	if s.err == nil {
		s.submissions++
		add()
		s.work.Signal()
	}
	return s.err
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

func (s *Stream) send(rpc v1.AdmissionService_BatchStreamClient) {
	for {
		batch := s.nextBatch(rpc)
		if len(batch.Operations) == 0 {
			_ = rpc.CloseSend() // it always returns nil
			return
		}
		if rpc.Send(batch) != nil {
			return // Recv reports the cause
		}
	}
}

// nextBatch waits for operations, and returns none once there will be no more for this call.
func (s *Stream) nextBatch(rpc v1.AdmissionService_BatchStreamClient) *v1.BatchRequest {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.unsent) == 0 && s.err == nil && s.rpc == rpc {
		s.work.Wait()
	}
	if s.rpc != rpc {
		return new(v1.BatchRequest)
	}
	if len(s.unsent) > 0 && s.unsent[0] == nil {
		batch := s.apart[0]
		s.unsent, s.apart = s.unsent[1:], s.apart[1:]
		return batch
	}
	batch, n := new(v1.BatchRequest), 0
	for size := 0; n < min(len(s.unsent), streamBatch) && s.unsent[n] != nil; {
		if size += s.unsent[n].SizeVT() + framingBytes; size > api.MaxMessageBytes {
			break
		}
		n++
	}
	batch.Operations, s.unsent = s.unsent[:n:n], s.unsent[n:]
	return batch
}

func (s *Stream) receive(ctx context.Context) {
	defer close(s.finished)
	err := s.followLeader(ctx)
	s.cancel()

	s.mu.Lock()
	orphans, batches := slices.Concat(s.missed, s.ordered), s.tagged
	s.ordered, s.tagged, s.unsent, s.apart = nil, nil, nil, nil
	switch {
	case !errors.Is(err, io.EOF):
	case len(orphans)+len(batches) == 0 && s.err != nil:
		err = s.err
	default:
		err = errEnded
	}
	s.refuse(err)
	s.mu.Unlock()
	for _, op := range orphans {
		op.done(nil, err)
	}
	for _, batch := range batches {
		batch.done(nil, err)
	}
}

// deliver reads one call to its end, and reports whether a leader has answered on it.
func (s *Stream) deliver() (led bool, _ error) {
	for {
		response, err := s.rpc.Recv()
		if err != nil {
			return led, err
		}
		missed := len(response.Results) > 0 && missedLeader(response.Results[0])
		if led = led || !missed; missed && response.Tag != nil {
			continue
		}
		s.hearOfDates(response.Results)
		callbacks, batch := s.takeCallbacks(response)
		if batch != nil {
			batch(response.Results, nil)
		} else if len(callbacks) != len(response.Results) {
			return led, fmt.Errorf("the edge sent %d results that were not asked for", len(response.Results))
		}
		for i, op := range callbacks {
			s.settle(op, response.Results[i])
		}
	}
}

// takeCallbacks returns one callback for each result of the response, or one for them all, or else none.
func (s *Stream) takeCallbacks(response *v1.BatchResponse) (each []submitted, all func([]*v1.Result, error)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.room.Broadcast()
	n := len(response.Results)
	if response.Tag == nil && n <= len(s.ordered) {
		each, s.ordered = s.ordered[:n], s.ordered[n:]
	} else if batch, ok := s.tagged[response.GetTag()]; ok && response.Tag != nil && n == len(batch.batch.Operations) {
		delete(s.tagged, *response.Tag)
		all = batch.done
	}
	return each, all
}

// ResultError returns the gRPC status error that a result carries, or nil.
func ResultError(r *v1.Result) error {
	return reason.Read(codes.Code(r.GetError().GetCode()), r.GetError().GetReason(), r.GetError().GetMessage()).New(r.GetError().GetMessage())
}
