package server

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/rpc"
)

// batch is a pending call that has any number of operations.
type batch struct {
	pendingCall
	response   v1.BatchResponse
	unanswered int
	done       func(*batch) // It is called once the response is whole, and must not block.
	place      streamPlace  // Only a stream uses it.
}

func checkBatch(m *v1.BatchRequest) error {
	if len(m.Operations) > api.MaxBatch {
		return status.Errorf(codes.InvalidArgument, "the batch has %d operations; the limit is %d", len(m.Operations), api.MaxBatch)
	}
	return nil
}

func (a *admission) quickBatch(c *rpc.Call, request []byte) {
	m := new(v1.BatchRequest)
	err := rpc.Decode(request, m)
	if err == nil {
		err = a.submitBatch(c.Context(), m, func(b *batch) { c.Reply(&b.response) })
	}
	if err != nil {
		c.Fail(err)
	}
}

func (a *admission) blockingBatch(ctx context.Context, m *v1.BatchRequest) (*v1.BatchResponse, error) {
	var response *v1.BatchResponse
	answered := make(chan struct{})
	err := a.submitBatch(ctx, m, func(b *batch) {
		response = &b.response
		close(answered)
	})
	m.Reset() // Connect keeps it until the answer, and it can be many times the size of its text.
	if err == nil {
		err = wait(ctx, answered)
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

func (a *admission) submitBatch(ctx context.Context, m *v1.BatchRequest, done func(*batch)) error {
	if err := checkBatch(m); err != nil {
		return err
	}
	g := a.newBatchGroup(ctx)
	g.add(m, done)
	g.submit()
	return nil
}

// batchGroup is batches that go to the node together, and so share one turn of it. Each is answered by itself.
type batchGroup struct {
	service  *admission
	conn     *intake.Conn
	requests *[]call.Request
	slots    []slot   // Each request has one.
	refused  []*batch // These have nothing for the node.
}

// slot is where a request's result goes.
type slot struct {
	batch *batch
	index int32
	op    call.Op
}

// requestLists are reused, as a request is larger than all else that an operation allocates.
var requestLists = sync.Pool{New: func() any { return new([]call.Request) }}

func (a *admission) newBatchGroup(ctx context.Context) *batchGroup {
	return &batchGroup{service: a, conn: intake.FromContext(ctx), requests: requestLists.Get().(*[]call.Request)}
}

// add takes a batch that checkBatch has passed. Its done is not called before submit.
func (g *batchGroup) add(m *v1.BatchRequest, done func(*batch)) *batch {
	a := g.service
	b := &batch{pendingCall: pendingCall{service: a, conn: g.conn}, done: done}
	b.response.Results, b.response.Tag = make([]*v1.Result, len(m.Operations)), m.Tag
	g.slots = slices.Grow(g.slots, len(m.Operations))
	first, load := len(g.slots), a.load.Load()
	for i, operation := range m.Operations {
		r, flaw := operationRequest(operation)
		if refused := refusal(r.Op, flaw, load); refused != nil {
			a.calls.Answered(r.Op, refused.Outcome)
			b.response.Results[i] = result(r.Op, refused)
		} else {
			*g.requests, g.slots = append(*g.requests, r), append(g.slots, slot{b, int32(i), r.Op})
		}
	}
	if b.unanswered = len(g.slots) - first; b.unanswered > 0 {
		b.begin((*g.requests)[first:])
	} else {
		g.refused = append(g.refused, b)
	}
	return b
}

// submit must be called once, after the last add.
func (g *batchGroup) submit() {
	for _, b := range g.refused {
		b.done(b)
	}
	requests := g.requests
	g.service.backend.Submit(*requests, g)
	clear(*requests)
	*requests = (*requests)[:0]
	requestLists.Put(requests)
}

// Answer implements Answerer.
func (g *batchGroup) Answer(i int, a *call.Answer) {
	s := g.slots[i]
	g.slots[i] = slot{} // A batch that waits must not keep the group's others in memory.
	b := s.batch
	b.note(s.op, a)
	b.response.Results[s.index] = result(s.op, a)
	if b.unanswered--; b.unanswered == 0 {
		b.end()
		b.done(b)
	}
}
