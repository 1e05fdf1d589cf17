package server

import (
	"cmp"
	"context"
	"slices"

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
	shown      *shown // These hold the reservations that the response shows.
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
	m, err := decodeBatch(request)
	if err = cmp.Or(err, checkBatch(m)); err != nil {
		c.Fail(err)
		return
	}
	g := a.newBatchGroup(c.Context())
	g.addOwned(m, func(b *batch) {
		c.Reply(&b.response)
		b.recycle()
	})
	g.submit()
}

func (a *admission) blockingBatch(ctx context.Context, m *v1.BatchRequest) (*v1.BatchResponse, error) {
	if err := checkBatch(m); err != nil {
		return nil, err
	}
	g, answered := a.newBatchGroup(ctx), make(chan struct{})
	b := g.add(m, func(*batch) { close(answered) })
	g.submit()
	m.Reset() // Connect keeps it until the answer, and it can be many times the size of its text.
	if err := wait(ctx, answered); err != nil {
		return nil, err
	}
	return &b.response, nil
}

// batchGroup is batches that go to the node together, and so share one turn of it. Each is answered by itself.
type batchGroup struct {
	service  *admission
	conn     *intake.Conn
	stream   *pipeline // If it is set, it has made room for the batches already.
	late     bool      // They have waited at the edge for longer than longestHold.
	requests *[]call.Request
	owned    []*v1.BatchRequest // These go to the pool after Submit.
	slots    []slot             // Each request has one.
	refused  []*batch           // These have nothing for the node.
}

// slot is where a request's result goes.
type slot struct {
	batch *batch
	index int32
	op    call.Op
}

func (a *admission) newBatchGroup(ctx context.Context) *batchGroup {
	return &batchGroup{service: a, conn: intake.FromContext(ctx), requests: requestLists.Get().(*[]call.Request)}
}

// add takes a batch that checkBatch has passed. Its done is not called before submit.
func (g *batchGroup) add(m *v1.BatchRequest, done func(*batch)) *batch {
	n := len(m.Operations)
	a, b := g.service, batches.Get().(*batch)
	b.pendingCall, b.done = pendingCall{service: a, conn: g.conn}, done
	b.response.Results, b.response.Tag = slices.Grow(b.response.Results, n)[:n], m.Tag
	g.slots = slices.Grow(g.slots, n)
	first, load := len(g.slots), int64(0)
	if g.stream == nil {
		load = a.load.Load()
	}
	var waiting map[string]bool // An earlier operation on each of these ids may wait.
	for i, operation := range m.Operations {
		r, flaw := operationRequest(operation)
		a.defaultWait(&r)
		if r.Follows = waiting[r.ID]; r.Wait > 0 && i+1 < n {
			if waiting == nil {
				waiting = map[string]bool{}
			}
			waiting[r.ID] = true
		}
		if g.stream != nil { // Any other operation ends the waits of its id, and so overtakes none.
			r.Stream, r.Follows = g.stream.id, r.Follows || r.Op == call.Extend || r.Op == call.Get
		}
		if refused := cmp.Or(refusal(r.Op, flaw, load), refusalIfLate(r.Op, g.late)); refused != nil {
			a.calls.Answered(r.Op, refused.Outcome)
			b.response.Results[i] = b.result(r.Op, refused)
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
	g.refused = nil
	g.service.backend.Submit(*g.requests, g)
	g.recycleRequests()
}

// Waits implements Answerer.
func (g *batchGroup) Waits(i int) {
	b := g.slots[i].batch
	if aside := b.setAside(); aside && g.stream != nil {
		g.stream.waits(b)
	}
}

// Answer implements Answerer.
func (g *batchGroup) Answer(i int, a *call.Answer) {
	s := g.slots[i]
	g.slots[i] = slot{} // A batch that waits must not keep the group's others in memory.
	b := s.batch
	b.note(s.op, a)
	b.response.Results[s.index] = b.result(s.op, a)
	if b.unanswered--; b.unanswered == 0 {
		b.end()
		b.done(b)
	}
}
