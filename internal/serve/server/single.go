package server

import (
	"context"
	"sync"

	"google.golang.org/grpc/status"

	"headroom/internal/core/call"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/rpc"
)

// single is the flight of a call that has one operation.
type single struct {
	flight
	request [1]call.Request
	answer  call.Answer
	respond func(*call.Answer) any // for the caller, if there is one
}

var singles sync.Pool

func (a *admission) newSingle(ctx context.Context) *single {
	s, ok := singles.Get().(*single)
	if !ok {
		s = new(single)
		s.landed, s.reply = make(chan struct{}, 1), s.replyToCaller
	}
	s.begin(a, excessive(ctx, intake.Single))
	s.calls = 1
	return s
}

func (s *single) start(r call.Request, flaw flaw) {
	s.request[0] = r
	requests := s.request[:]
	if refusal := s.refusal(r.Op, flaw); refusal != nil {
		s.note(refusal)
		requests = nil
	}
	s.launch(requests, s)
}

// Answer implements Answerer.
func (s *single) Answer(_ int, a *call.Answer) {
	s.note(a)
	s.arrive()
}

func (s *single) note(a *call.Answer) {
	s.answer = *a
	s.to.calls.Answered(s.request[0].Op, a.Outcome)
}

// err is nil for the outcomes OK and Rejected.
func (s *single) err() error {
	switch a := &s.answer; {
	case isShed(a):
		return errOverloaded
	case failed(a):
		return status.Error(errorCodes[a.Outcome], cause(a))
	}
	return nil
}

func (s *single) replyToCaller() {
	if err := s.err(); err != nil {
		s.caller.Fail(err)
	} else {
		s.caller.Reply(s.respond(&s.answer))
	}
	s.recycle()
}

func (s *single) recycle() {
	s.request[0], s.answer, s.caller = call.Request{}, call.Answer{}, nil
	singles.Put(s)
}

// quick serves a method over gRPC, and leaves the reply to whoever brings the answer.
func quick[Q, A any](a *admission, convert func(*Q) (call.Request, flaw), respond func(*call.Answer) *A) rpc.Quick {
	response := func(answer *call.Answer) any { return respond(answer) }
	return func(c *rpc.Call, request []byte) {
		m := new(Q)
		if err := rpc.Decode(request, m); err != nil {
			c.Fail(err)
			return
		}
		s := a.newSingle(c.Context())
		s.caller, s.respond = c, response
		s.start(convert(m))
	}
}

// waiting serves a method from a goroutine of the call's own.
func waiting[Q, A any](a *admission, convert func(*Q) (call.Request, flaw), respond func(*call.Answer) *A) func(context.Context, *Q) (*A, error) {
	return func(ctx context.Context, m *Q) (*A, error) {
		s := a.newSingle(ctx)
		s.start(convert(m))
		if err := s.wait(ctx); err != nil {
			return nil, err
		}
		defer s.recycle()
		if err := s.err(); err != nil {
			return nil, err
		}
		return respond(&s.answer), nil
	}
}
