package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/message"
	"headroom/internal/serve/rpc"
)

const (
	// streamWindow is how far one stream is read ahead of its responses, counted as maxLoad is. Past it the
	// sender is made to wait, which suits a bulk load better than a refusal.
	streamWindow = 4096
	// Up to gatherBytes of batches that are already there go to the node as one group. A sender that never
	// waits makes batches of one or two operations, and a turn of the node costs as much as several of those.
	gatherBytes = 8 << 10
	// After a group of this weight every other connection gets a turn. Much may have arrived while the stream
	// had no room, and the connection's own turns do not slow that down. A sender that the edge keeps up with
	// makes lighter groups, and so never queues behind a flood.
	heavyGroup = 128
)

func takeStream(places *intake.Share) error {
	if taken := places.Take(1); !taken {
		return reason.Overloaded.Errorf("the edge has its limit of %d streams open for this caller", places.Held())
	}
	return nil
}

// openStream counts a stream, and keeps its connection's place, until end is called.
func openStream(ctx context.Context) (end func(), _ error) {
	streams := callerOf(ctx).party.streams
	if err := takeStream(streams); err != nil {
		return nil, err
	}
	rpc.Place(ctx)
	conn := intake.FromContext(ctx)
	conn.BeginWork()
	return func() {
		conn.EndWork()
		streams.Add(-1)
	}, nil
}

// batchStream is what gRPC's and Connect's streams have in common.
type batchStream interface {
	Context() context.Context
	Authorization() string
	// receive waits for batches, and has them taken. It stops at the first that is not.
	receive(*received) error
	send([]*batch) error
}

// received is the batches that a stream has read, and has yet to submit.
type received struct {
	caller   *caller
	arena    *message.Arena // A stream that waits for batches has none.
	messages []*v1.BatchRequest
	weight   int64
}

func (r *received) openArena() *message.Arena {
	if r.arena == nil {
		r.arena = message.NewArena()
	}
	return r.arena
}

func (r *received) take(m *v1.BatchRequest) error {
	err := r.caller.checkBatch(m)
	if err == nil {
		r.messages, r.weight = append(r.messages, m), r.weight+weight(len(m.Operations))
	}
	return err
}

type grpcStream struct{ *rpc.Stream }

func (s grpcStream) receive(into *received) error {
	conn := intake.FromContext(s.Context())
	return s.Receive(gatherBytes, func(text []byte) error {
		conn.AwaitStint()
		m, err := decodeBatch(into.openArena(), text)
		if err != nil {
			return err
		}
		return into.take(m)
	})
}

func (s grpcStream) send(batches []*batch) error {
	return s.Send(len(batches), func(i int) any { return &batches[i].response })
}

// pipeline holds one stream's batches between being read and being answered. One goroutine reads and
// submits them, the node answers them, and another goroutine sends the responses.
//
// Batches are applied in the order read. Those without a tag are answered in that order too.
type pipeline struct {
	service *admission
	load    *intake.Share // This is its party's part of maxStreamLoad.
	id      call.StreamID
	stream  batchStream
	done    func(*batch)  // This is answered, bound once.
	work    chan struct{} // It tells the sender that there may be something to send, or an end.
	room    chan struct{} // It tells the reader that the window may have room.

	allowedBy *plan.Plan // Only the reader uses it, and stops at a refusal.

	mu      sync.Mutex
	ordered []*batch // These have no tag, and are unanswered or behind one that is,
	passed  int      // except that so many places at the front are empty.
	ready   []*batch
	open    int   // This many batches were read, and their responses not yet sent.
	window  int64 // This is their weight, without those that are tagged and waiting.
	ended   error // This is why reading ended.
}

// streamPlace is a batch's standing in its pipeline.
type streamPlace struct {
	answered, inWindow bool
	held               int64 // It has this much of the streams' part of the load.
}

func weight(operations int) int64 { return int64(operations + callLoad) }

func (a *admission) serveStream(stream batchStream) error {
	end, err := openStream(stream.Context())
	if err != nil {
		return err
	}
	defer end()
	p := &pipeline{service: a, id: call.StreamID(a.streamsEver.Add(1)), stream: stream, work: make(chan struct{}, 1), room: make(chan struct{}, 1)}
	p.load, p.done = callerOf(stream.Context()).party.streamLoad, p.answered
	go p.read() // It ends with the stream's context at the latest, which ends when this returns.
	go func() {
		if deposed := a.guard.half.awaitDeposed(stream.Context()); deposed {
			p.end(api.ErrNotLeader)
		}
	}()
	if err := p.write(); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// read waits for room before it decodes, since a decoded message can be fifty times the size of its bytes.
func (p *pipeline) read() {
	var err error
	ctx := p.stream.Context()
	in, conn := &received{caller: callerOf(ctx)}, intake.FromContext(ctx)
	for err == nil {
		if err = p.awaitRoom(); err == nil {
			err = p.stream.receive(in)
		}
		var cost time.Duration
		if len(in.messages) > 0 { // Those that came before an error are served.
			var refusal error
			cost, refusal = p.submit(in.messages, in.weight)
			err = cmp.Or(refusal, err)
		}
		heavy := in.weight >= heavyGroup
		in.arena.Free()
		*in = received{caller: in.caller, messages: emptied(in.messages)}
		if p.service.rest(ctx, cost); heavy {
			conn.YieldTurn()
		}
	}
	p.end(err)
}

// end stops the reading. The batches that were taken before it are still answered.
func (p *pipeline) end(cause error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ended == nil {
		p.ended = cause
	}
	signal(p.work)
}

func (p *pipeline) hasRoom() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.window+weight(api.MaxBatch) <= streamWindow
}

func (p *pipeline) awaitRoom() (err error) {
	for err == nil && !p.hasRoom() {
		err = wait(p.stream.Context(), p.room)
	}
	return err
}

// submit waits in turn with the other streams for room for a group of some weight. It returns the group's cost.
func (p *pipeline) submit(messages []*v1.BatchRequest, total int64) (cost time.Duration, _ error) {
	ctx, room := p.stream.Context(), min(total, maxStreamLoad)
	if err := p.load.Await(ctx, room); err != nil {
		return 0, cutShort(ctx)
	}
	defer func() { p.load.Add(-room) }() // The batches take theirs out of it.
	intake.FromContext(ctx).AwaitStint()
	if err := p.checkToken(); err != nil {
		return 0, err
	}
	g := p.service.newBatchGroup(ctx)
	g.stream, g.late = p, rpc.Held(ctx) > p.service.longestHold
	defer func() { cost = g.submit() }() // The node's answers take the lock.
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ended != nil {
		return 0, p.ended
	}
	for _, m := range messages {
		b := g.add(m, p.done)
		p.open++
		if m.Tag == nil {
			p.ordered = append(p.ordered, b)
		}
		p.enterWindow(b)
		b.place.held = min(weight(len(m.Operations)), room)
		room -= b.place.held
	}
	return 0, nil
}

// checkToken looks again only under a new plan, since nothing else takes a right away.
func (p *pipeline) checkToken() (err error) {
	ctx := p.stream.Context()
	intake.FromContext(ctx).Join(callerOf(ctx).party.Party) // A proxy's connection may have shown another token since.
	if current := p.service.backend.Plan(); current != p.allowedBy {
		p.allowedBy = current
		err = p.service.guard.recheck(ctx, v1.AdmissionService_BatchStream_FullMethodName, p.stream.Authorization())
	}
	return err
}

func (p *pipeline) enterWindow(b *batch) {
	if !b.place.inWindow {
		b.place.inWindow = true
		p.window += weight(len(b.response.Results))
	}
}

// waits lets others by a batch that waits for quota. One without a tag holds up its own stream all the same.
func (p *pipeline) waits(b *batch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.freeLoad(b)
	if b.response.Tag != nil {
		b.place.inWindow = false
		p.window -= weight(len(b.response.Results))
		signal(p.room)
	}
}

func (p *pipeline) freeLoad(b *batch) {
	p.load.Add(-b.place.held)
	b.place.held = 0
}

func (p *pipeline) answered(b *batch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	b.place.answered = true
	p.freeLoad(b)
	if b.response.Tag != nil {
		p.enterWindow(b)
		p.ready = append(p.ready, b)
	}
	for ; p.passed < len(p.ordered) && p.ordered[p.passed].place.answered; p.passed++ {
		p.ready, p.ordered[p.passed] = append(p.ready, p.ordered[p.passed]), nil
	}
	if 2*p.passed >= len(p.ordered) {
		p.ordered, p.passed = slices.Delete(p.ordered, 0, p.passed), 0
	}
	if len(p.ready) > 0 {
		signal(p.work)
	}
}

// write sends responses until reading has ended and all are sent. It returns why the stream ends.
func (p *pipeline) write() error {
	defer context.AfterFunc(p.service.stopping, func() { p.end(errStopping) })()
	ctx := p.stream.Context()
	defer context.AfterFunc(ctx, func() { p.end(cutShort(ctx)) })()
	var sending []*batch
	for {
		if <-p.work; ctx.Err() != nil && !wasRevoked(ctx) { // What was read before a revocation is still answered.
			return cutShort(ctx)
		}
		p.mu.Lock()
		sending, p.ready = p.ready, sending[:0]
		p.mu.Unlock()
		if len(sending) > 0 {
			if err := p.stream.send(sending); err != nil {
				return err
			}
		}
		if err := p.sent(sending); err != nil {
			return err
		}
		clear(sending)
	}
}

// sent frees the batches' room, and returns an error if they were the stream's last.
func (p *pipeline) sent(batches []*batch) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, b := range batches {
		p.window -= weight(len(b.response.Results))
		b.release()
	}
	signal(p.room)
	if p.open -= len(batches); p.open == 0 {
		return p.ended
	}
	return nil
}
