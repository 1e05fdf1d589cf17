package server

import (
	"context"
	"errors"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"headroom/api/reason"
	"headroom/internal/core/call"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/message"
	"headroom/internal/serve/rpc"
)

// single is a pending call that has one operation.
type single struct {
	pendingCall
	request [1]call.Request
	flaw    flaw
	done    func(*single, *call.Answer)
	from    *rpc.Call // A quick call has this,
	awaited *awaited  // and one with a goroutine has this.
}

func newSingle[Q any](convert converter[Q], m *Q) *single {
	s := new(single)
	s.flaw = convert(&s.request[0], m)
	return s
}

// requestReader makes one method's singles without garbage.
type requestReader[Q any] struct {
	convert  converter[Q]
	decode   func(*message.Arena, []byte, any) error
	messages pool[Q]
}

// read returns a single that needs the arena until it has been submitted.
func (in *requestReader[Q]) read(arena *message.Arena, text []byte) (*single, error) {
	m := in.messages.get()
	if err := in.decode(arena, text, m); err != nil {
		return nil, err
	}
	s := singles.get()
	s.flaw = in.convert(&s.request[0], m)
	s.keepTexts(&s.request[0])
	*m = *new(Q) // Its lists are the request's now.
	in.messages.put(m)
	return s, nil
}

func singleOf(r *call.Request) *single {
	return &single{request: [1]call.Request{*r}}
}

// submit completes a request, and calls done once with its answer, now or later. The rules of Answerer hold for done.
func (a *admission) submit(ctx context.Context, s *single, done func(*call.Answer)) {
	s.done = func(_ *single, answer *call.Answer) { done(answer) }
	a.submitAlone(ctx, s)
}

func (a *admission) submitAlone(ctx context.Context, s *single) {
	if a.accept(ctx, s) {
		s.party.submit(a.backend, s.request[:], s)
	}
}

// accept is the first half of submit. Unless it has refused the request, that must then go to the node.
func (a *admission) accept(ctx context.Context, s *single) bool {
	who, r := callerOf(ctx), &s.request[0]
	if refused := a.prepare(who, r, s.flaw, who.party.room()); refused != nil {
		s.done(s, a.refuse(r, refused))
		return false
	}
	s.service, s.party, s.conn = a, who.party, intake.FromContext(ctx)
	s.begin(s.request[:])
	return true
}

// Answer implements Answerer.
func (s *single) Answer(_ int, a *call.Answer) {
	if a.Outcome == call.Unavailable { // The edge gives every request the same answer.
		a = withRequest(*a, &s.request[0])
	}
	s.note(s.request[0].Op, a)
	s.end()
	s.done(s, a)
}

// Waits implements Answerer.
func (s *single) Waits(int) { s.setAside() }

// awaited is where an answer is left for a caller that has a goroutine of its own.
type awaited struct {
	answer  call.Answer
	arrived chan struct{}
}

// await is submit for such a caller. Any outcome after Rejected is an error.
func (a *admission) await(ctx context.Context, s *single) (*call.Answer, error) {
	w := new(awaited)
	if err := a.submitFor(ctx, s, w); err != nil {
		return nil, err
	}
	return w.collect(ctx)
}

// submitFor is the first half of await.
func (a *admission) submitFor(ctx context.Context, s *single, w *awaited) error {
	if err := a.guard.confirm(ctx); err != nil {
		return err
	}
	if w.arrived == nil {
		w.arrived = make(chan struct{}, 1)
	}
	s.awaited, s.done = w, func(s *single, given *call.Answer) {
		s.awaited.answer = *given
		s.awaited.arrived <- struct{}{}
	}
	a.submitAlone(ctx, s)
	return nil
}

// collect is the second. It returns no answer if the call is cut short, and the node then still has it.
func (w *awaited) collect(ctx context.Context) (*call.Answer, error) {
	if err := wait(ctx, w.arrived); err != nil {
		return nil, err
	}
	intake.FromContext(ctx).AwaitStint() // One sync can wake thousands of callers.
	return &w.answer, answerError(&w.answer)
}

// cutShort is the error of a call whose context has ended. A caller that still listens did not cancel it: a revocation or a stop of the server did.
func cutShort(ctx context.Context) error {
	if wasRevoked(ctx) {
		return context.Cause(ctx)
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		return reason.Unavailable.New("the call was cut short before the edge had answered, and may have taken effect")
	}
	return status.FromContextError(ctx.Err()).Err()
}

// wait returns a status error if ctx ends first.
func wait(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event:
		return nil
	case <-ctx.Done():
		return cutShort(ctx)
	}
}

// decode reads a gRPC request that has lists of messages.
func decode(arena *message.Arena, text []byte, m any) error {
	if plain := arena.ReadWire(text, m); plain {
		return nil
	}
	proto.Reset(m.(proto.Message))
	if err := message.CheckWire(text, m.(proto.Message)); err != nil {
		return reason.InvalidRequest.New(err.Error())
	}
	return rpc.Decode(text, m)
}

// quick serves a method over gRPC, and leaves the reply to whoever brings the answer.
func quick[Q, A any](a *admission, convert converter[Q], respond responder[A]) rpc.Quick {
	in := &requestReader[Q]{convert: convert, decode: decode}
	done := func(s *single, answer *call.Answer) {
		if err := answerError(answer); err != nil {
			s.from.Fail(err)
			return
		}
		r := replies.get()
		s.from.Reply(respond(r, answer))
		replies.put(r)
	}
	return func(c *rpc.Call, request []byte) {
		if err := in.gather(a, c, request, done); err != nil {
			c.Fail(err)
		}
	}
}

// blocking serves a method from a goroutine of the call's own.
func blocking[Q, A any](a *admission, convert converter[Q], respond responder[A]) func(context.Context, *Q) (*A, error) {
	return func(ctx context.Context, m *Q) (*A, error) {
		answer, err := a.await(ctx, newSingle(convert, m))
		if err != nil {
			return nil, err
		}
		return respond(new(reply), answer), nil
	}
}
