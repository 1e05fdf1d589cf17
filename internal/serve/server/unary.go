package server

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"

	"headroom/internal/core/call"
	"headroom/internal/serve/http1"
	"headroom/internal/serve/message"
	"headroom/internal/serve/rpc"
)

// unaryMethod is a method that has one operation, by each way in.
type unaryMethod[Q, A any] struct {
	service *admission
	name    string
	convert converter[Q]
	respond func(*call.Answer) *A
	calls   sync.Pool
}

// unaryCall is reused, since it would be most of a call's garbage.
type unaryCall[Q, A any] struct {
	method *unaryMethod[Q, A]
	take   func(*call.Answer) // This is takeAnswer, bound once.

	// The goroutine that submits it and the one that brings the answer each let go, in either order.
	holders atomic.Int32

	message  Q
	single   single
	response *A
	err      error

	to       *rpc.Call // If it is set, whoever brings the answer replies. Otherwise a goroutine waits for answered.
	asJSON   bool
	text     []byte
	answered chan struct{}
}

func newUnaryMethod[Q, A any](a *admission, name string, convert converter[Q], respond func(*call.Answer) *A) *unaryMethod[Q, A] {
	u := &unaryMethod[Q, A]{service: a, name: name, convert: convert, respond: respond}
	u.calls.New = func() any {
		c := &unaryCall[Q, A]{method: u, answered: make(chan struct{}, 1)}
		c.take = c.takeAnswer
		return c
	}
	return u
}

// newCall returns an empty call. One that is dropped before its answer is left to the collector.
func (u *unaryMethod[Q, A]) newCall() *unaryCall[Q, A] { return u.calls.Get().(*unaryCall[Q, A]) }

func (u *unaryMethod[Q, A]) serveGRPC(to *rpc.Call, request []byte) {
	c := u.newCall()
	if err := decode(request, &c.message); err != nil {
		to.Fail(err)
		return
	}
	c.to = to
	c.submit(to.Context(), &c.message)
	c.letGo()
}

func (u *unaryMethod[Q, A]) serveHTTP2(to *rpc.Call, body []byte) (taken bool) {
	c := u.newCall()
	if err := message.JSON("").Unmarshal(body, &c.message); err != nil {
		return false
	}
	c.to, c.asJSON = to, true
	c.submit(to.Context(), &c.message)
	c.letGo()
	return true
}

func (u *unaryMethod[Q, A]) serveHTTP1(ctx context.Context, x *http1.Exchange) (taken bool) {
	body, ok := x.SmallBody()
	if !ok {
		return false
	}
	awaitTurn(ctx, u.name)
	c := u.newCall()
	if err := message.JSON("").Unmarshal(body, &c.message); err != nil {
		return false
	}
	response, err := c.await(ctx, &c.message)
	if err == nil {
		body, err = message.JSON("").MarshalAppend(body[:0], response)
	}
	if err != nil {
		refuse(x.Writer(), plainCall, err)
	} else {
		x.Reply(http.StatusOK, x.Header("Content-Type"), body)
	}
	return true
}

func (u *unaryMethod[Q, A]) serveConnect(ctx context.Context, m *Q) (*A, error) {
	return u.newCall().await(ctx, m)
}

// plainCall tells the error writer which protocol to answer in.
var plainCall = &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {jsonType}}}

// submit must be followed by letGo.
func (c *unaryCall[Q, A]) submit(ctx context.Context, m *Q) {
	c.holders.Store(2)
	c.single.flaw = c.method.convert(&c.single.request[0], m)
	c.method.service.submit(ctx, &c.single, c.take)
}

func (c *unaryCall[Q, A]) await(ctx context.Context, m *Q) (*A, error) {
	c.submit(ctx, m)
	if err := awaitAnswer(ctx, c.answered); err != nil {
		return nil, err
	}
	defer c.letGo()
	return c.response, c.err
}

func (c *unaryCall[Q, A]) takeAnswer(a *call.Answer) {
	defer c.letGo()
	if c.err = answerError(a); c.err == nil {
		c.response = c.method.respond(a)
	}
	switch {
	case c.to == nil:
		c.answered <- struct{}{}
	case c.asJSON:
		c.replyInJSON()
	case c.err != nil:
		c.to.Fail(c.err)
	default:
		c.to.Reply(c.response)
	}
}

func (c *unaryCall[Q, A]) replyInJSON() {
	if c.err == nil {
		c.text, c.err = message.JSON("").MarshalAppend(c.text[:0], c.response)
	}
	if c.err != nil {
		c.to.Respond(func(w http.ResponseWriter) { refuse(w, plainCall, c.err) })
	} else {
		c.to.RespondOK(c.text)
	}
}

func (c *unaryCall[Q, A]) letGo() {
	if left := c.holders.Add(-1); left == 0 {
		*c = unaryCall[Q, A]{method: c.method, take: c.take, text: c.text, answered: c.answered}
		c.method.calls.Put(c)
	}
}
