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
	done    func(*call.Answer)
}

func newSingle[Q any](convert converter[Q], m *Q) *single {
	s := new(single)
	s.flaw = convert(&s.request[0], m)
	return s
}

func singleOf(r *call.Request) *single {
	return &single{request: [1]call.Request{*r}}
}

// submit completes a request, and calls done once with its answer, now or later. The rules of Answerer hold for done.
func (a *admission) submit(ctx context.Context, s *single, done func(*call.Answer)) {
	if a.accept(ctx, s, done) {
		s.party.submit(a.backend, s.request[:], s)
	}
}

// accept is the first half of submit. Unless it has refused the request, that must then go to the node.
func (a *admission) accept(ctx context.Context, s *single, done func(*call.Answer)) bool {
	who, r := callerOf(ctx), &s.request[0]
	if refused := a.prepare(who, r, s.flaw, who.party.room()); refused != nil {
		done(a.refuse(r, refused))
		return false
	}
	s.service, s.party, s.conn, s.done = a, who.party, intake.FromContext(ctx), done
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
	s.done(a)
}

// Waits implements Answerer.
func (s *single) Waits(int) { s.setAside() }

// await is submit for a caller that has a goroutine of its own. Any outcome after Rejected is an error.
func (a *admission) await(ctx context.Context, s *single) (*call.Answer, error) {
	if err := a.guard.confirm(ctx); err != nil {
		return nil, err
	}
	answer, answered := new(call.Answer), make(chan struct{})
	a.submit(ctx, s, func(given *call.Answer) {
		*answer = *given
		close(answered)
	})
	if err := wait(ctx, answered); err != nil {
		return nil, err
	}
	intake.FromContext(ctx).AwaitStint() // One sync can wake thousands of callers.
	return answer, answerError(answer)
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
func decode(text []byte, m any) error {
	if err := message.CheckWire(text, m.(proto.Message)); err != nil {
		return reason.InvalidRequest.New(err.Error())
	}
	return rpc.Decode(text, m)
}

// quick serves a method over gRPC, and leaves the reply to whoever brings the answer.
func quick[Q, A any](a *admission, convert converter[Q], respond func(*call.Answer) *A) rpc.Quick {
	method := newGatherer(a, convert)
	return func(c *rpc.Call, request []byte) {
		err := method.serve(c, request, decode, func(answer *call.Answer) {
			if err := answerError(answer); err != nil {
				c.Fail(err)
			} else {
				c.Reply(respond(answer))
			}
		})
		if err != nil {
			c.Fail(err)
		}
	}
}

// blocking serves a method from a goroutine of the call's own.
func blocking[Q, A any](a *admission, convert converter[Q], respond func(*call.Answer) *A) func(context.Context, *Q) (*A, error) {
	return func(ctx context.Context, m *Q) (*A, error) {
		answer, err := a.await(ctx, newSingle(convert, m))
		if err != nil {
			return nil, err
		}
		return respond(answer), nil
	}
}
