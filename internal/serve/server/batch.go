package server

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/message"
	"headroom/internal/serve/rpc"
)

// batch is a pending call that has any number of operations.
type batch struct {
	pendingCall
	response   v1.BatchResponse
	shown      *shownBlock // These hold the reservations that the response shows.
	parts      []call.Op   // Only an atomic batch has them,
	room       call.Room   // and this for their answers.
	unanswered int
	tag        uint32
	waiting    map[string]bool // While it is being added, an earlier operation on each of these ids may wait.
	done       func(*batch)    // It is called once the response is whole, and must not block.
	place      streamPlace     // Only a stream uses it.
}

func (c *caller) checkBatch(m *v1.BatchRequest) error {
	switch n := len(m.Operations); {
	case m.Atomic && n > api.MaxTenantAtomic && c.Tenant != unit.DefaultTenant:
		return reason.InvalidRequest.Errorf("the atomic batch has %d operations; a tenant's limit is %d", n, api.MaxTenantAtomic)
	case n > api.MaxBatch:
		return reason.InvalidRequest.Errorf("the batch has %d operations; the limit is %d", n, api.MaxBatch)
	}
	return nil
}

func (a *admission) quickBatch(c *rpc.Call, request []byte) {
	c.FinishGathering() // The calls before it must not wait for its turns and its rest.
	arena := message.NewArena()
	m, err := decodeBatch(arena, request)
	if err = cmp.Or(err, callerOf(c.Context()).checkBatch(m)); err != nil {
		c.Fail(err)
		return
	}
	g := a.newBatchGroup(c.Context())
	g.add(m, func(b *batch) {
		if missedLeader(&b.response) {
			c.Fail(api.ErrNotLeader)
		} else {
			c.Reply(&b.response)
		}
		b.release()
	})
	cost := g.submit()
	arena.Free()
	a.rest(c.Context(), cost)
}

func decodeBatch(arena *message.Arena, text []byte) (*v1.BatchRequest, error) {
	m := arena.NewBatch()
	return m, decode(arena, text, m)
}

func (a *admission) connectBatch(ctx context.Context, text *rpc.Encoded) (*rpc.Encoded, error) {
	info, _ := connect.CallInfoForHandlerContext(ctx)
	arena := message.NewArena()
	m, err := decodeConnectBatch(ctx, info.RequestHeader(), arena, text)
	if err != nil {
		return nil, err
	}
	b, err := a.blockingBatch(ctx, m, arena)
	if err != nil {
		return nil, err
	}
	defer b.release()
	return encodeConnectBatch(ctx, info.RequestHeader(), &b.response)
}

// decodeConnectBatch also frees the text, which Connect keeps until the answer.
func decodeConnectBatch(ctx context.Context, header http.Header, arena *message.Arena, text *rpc.Encoded) (m *v1.BatchRequest, err error) {
	if wantsJSON(header) {
		m, err = arena.ReadJSONBatch(*text, intake.FromContext(ctx).Pause, &callerOf(ctx).party.longJSON)
	} else if err = message.CheckWire(*text, m); err == nil {
		m = new(v1.BatchRequest)
		err = proto.Unmarshal(*text, m)
	}
	*text = nil
	if err != nil {
		return nil, reason.InvalidRequest.Errorf("unmarshal message: %v", err)
	}
	return m, nil
}

func encodeConnectBatch(ctx context.Context, header http.Header, m *v1.BatchResponse) (_ *rpc.Encoded, err error) {
	var text rpc.Encoded
	if wantsJSON(header) {
		text, err = message.LongJSON(m, intake.FromContext(ctx).Pause, &callerOf(ctx).party.longJSON)
	} else {
		text, err = m.MarshalVT()
	}
	return &text, err
}

// blockingBatch takes over the message's arena, which may be nil.
func (a *admission) blockingBatch(ctx context.Context, m *v1.BatchRequest, arena *message.Arena) (*batch, error) {
	if err := callerOf(ctx).checkBatch(m); err != nil {
		return nil, err
	}
	g, answered := a.newBatchGroup(ctx), make(chan struct{})
	b := g.add(m, func(*batch) { close(answered) })
	cost := g.submit()
	arena.Free()
	a.rest(ctx, cost)
	if err := wait(ctx, answered); err != nil {
		return nil, err
	}
	if missedLeader(&b.response) {
		return nil, api.ErrNotLeader
	}
	return b, nil
}

// batchGroup is batches that go to the node together, and so share one turn of it. Each is answered by itself.
type batchGroup struct {
	service  *admission
	caller   *caller
	conn     *intake.Conn
	stream   *pipeline     // If it is set, it has made room for the batches already.
	late     bool          // They have waited at the edge for longer than longestHold.
	cost     time.Duration // They take this much of the ration for long batches.
	requests []call.Request
	parts    []call.Request // The atomic ones among them have these.
	slots    []slot         // Each request has one.
	batches  []*batch       // These are all that were added.
}

// slot is where a request's result goes.
type slot struct {
	batch *batch
	index int32
	op    call.Op
}

func (a *admission) newBatchGroup(ctx context.Context) *batchGroup {
	g := groups.get()
	g.service, g.caller, g.conn = a, callerOf(ctx), intake.FromContext(ctx)
	return g
}

// add takes a batch that checkBatch has passed. Its done is not called before submit, until which the message must last.
func (g *batchGroup) add(m *v1.BatchRequest, done func(*batch)) *batch {
	n := len(m.Operations)
	b := batchesOf(n).get()
	b.service, b.party, b.conn, b.done = g.service, g.caller.party, g.conn, done
	b.response.Results, g.batches = slices.Grow(b.response.Results, n)[:n], append(g.batches, b)
	if m.Tag != nil {
		b.tag, b.response.Tag = *m.Tag, &b.tag
	}
	g.cost += bulkCost(m)
	first, room := len(g.slots), roomForAll
	if g.stream == nil {
		room = g.caller.party.room()
	}
	if m.Atomic && n > 0 {
		g.addAtomic(b, m.Operations, room)
	} else {
		g.addEach(b, m.Operations, room)
	}
	if b.unanswered = len(g.slots) - first; b.unanswered > 0 {
		b.begin(g.requests[first:])
	}
	return b
}

func (g *batchGroup) addEach(b *batch, operations []*v1.Operation, room room) {
	g.slots, g.requests = slices.Grow(g.slots, len(operations)), slices.Grow(g.requests, len(operations))
	defer func() { clear(b.waiting) }()
	for i, operation := range operations {
		g.requests = g.requests[:len(g.slots)+1] // What lies past its end is zero.
		r := &g.requests[len(g.slots)]
		refused := g.request(b, r, operation, room)
		if r.Follows = r.Follows || b.waiting[r.ID]; r.Wait > 0 && i+1 < len(operations) {
			if b.waiting == nil {
				b.waiting = map[string]bool{}
			}
			b.waiting[r.ID] = true
		}
		if refused != nil {
			b.response.Results[i] = b.result(r.Op, g.service.refuse(r, refused))
			g.requests = slices.Delete(g.requests, len(g.slots), len(g.slots)+1)
		} else {
			g.slots = append(g.slots, slot{b, int32(i), r.Op})
		}
	}
}

// request converts an operation. Unless the answer is nil, the node must not be given it.
func (g *batchGroup) request(b *batch, r *call.Request, operation *v1.Operation, room room) (refused *call.Answer) {
	flaw := operationRequest(r, operation)
	b.keepTexts(r)
	if g.stream != nil { // Any other operation ends the waits of its id, and so overtakes none.
		r.Stream, r.Follows = g.stream.id, r.Op == call.Extend || r.Op == call.Get
	}
	return cmp.Or(g.service.prepare(g.caller, r, flaw, room), refusalIfLate(r.Op, g.late))
}

// submit follows the last add, and ends the use of the group. It returns what that takes of the ration for long batches.
func (g *batchGroup) submit() (cost time.Duration) {
	for _, b := range g.batches {
		if b.unanswered == 0 { // It has nothing for the node.
			b.done(b)
		}
	}
	party, current := g.caller.party, g.service.backend.Plan()
	var total effort
	for from, to := 0, 0; from < len(g.slots); from = to {
		for enough := total + pieceEffort; to < len(g.slots) && total < enough; to++ {
			total += party.effortOf(&g.requests[to], current)
		}
		if from > 0 || to < len(g.slots) {
			g.conn.Pause()
		}
		p := pieces.get()
		p.stream, p.unanswered = g.stream, copy(p.slots[:], g.slots[from:to])
		party.submit(g.service.backend, g.requests[from:to], p)
	}
	for _, b := range g.batches {
		b.release()
	}
	cost = max(g.cost, time.Duration(total/usualEffort)*bulkTime)
	*g = batchGroup{requests: emptied(g.requests), parts: emptied(g.parts), slots: emptied(g.slots), batches: emptied(g.batches)}
	groups.put(g)
	return cost
}

// piece is the requests of a group that go to the node in one Submit.
type piece struct {
	slots      [pieceRequests]slot
	unanswered int
	stream     *pipeline
}

// Waits implements Answerer.
func (p *piece) Waits(i int) {
	b := p.slots[i].batch
	if aside := b.setAside(); aside && p.stream != nil {
		p.stream.waits(b)
	}
}

// Answer implements Answerer.
func (p *piece) Answer(i int, a *call.Answer) {
	s := p.slots[i]
	p.slots[i] = slot{} // A batch that waits must not keep the group's others in memory.
	b := s.batch
	if a.Outcome == call.NotLeader && p.stream != nil { // Nothing later may overtake it, should the lead come back.
		p.stream.end(api.ErrNotLeader)
	}
	if s.op == call.Atomic {
		b.takeAtomic(a)
	} else {
		b.take(int(s.index), s.op, a)
	}
	if b.unanswered--; b.unanswered == 0 {
		b.end()
		b.done(b)
	}
	if p.unanswered--; p.unanswered == 0 {
		p.stream = nil
		pieces.put(p)
	}
}

func (b *batch) take(i int, op call.Op, a *call.Answer) {
	b.note(op, a)
	b.response.Results[i] = b.result(op, a)
}
