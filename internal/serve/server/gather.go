package server

import (
	"sync"

	"headroom/internal/core/call"
	"headroom/internal/serve/rpc"
)

// gathering is single calls that arrived together on one connection. They share a turn of the node, with its readings of
// the clocks, and their entries are fetched from memory at once. See journal/crowds-at-the-door.md.
type gathering struct {
	backend  Backend
	party    *party
	effort   effort
	requests *[]call.Request
	calls    []*single
	room     [16]*single // It spares calls an allocation.
}

var singles = sync.Pool{New: func() any { return new(single) }}

// gatherer serves one method for quick calls.
type gatherer[Q any] struct {
	service  *admission
	convert  converter[Q]
	messages sync.Pool
}

func newGatherer[Q any](a *admission, convert converter[Q]) *gatherer[Q] {
	return &gatherer[Q]{service: a, convert: convert, messages: sync.Pool{New: func() any { return new(Q) }}}
}

// serve is submit for a quick call, unless decode fails.
func (g *gatherer[Q]) serve(c *rpc.Call, text []byte, decode func([]byte, any) error, done func(*call.Answer)) error {
	m := g.messages.Get().(*Q)
	if err := decode(text, m); err != nil {
		return err
	}
	s := singles.Get().(*single)
	s.flaw = g.convert(&s.request[0], m)
	*m = *new(Q) // Its lists are the request's now.
	g.messages.Put(m)
	if g.service.accept(c.Context(), s, done) {
		g.service.gather(c, s)
	}
	return nil
}

func (a *admission) gather(c *rpc.Call, s *single) {
	g, _ := c.Gathering().(*gathering)
	if g == nil || g.party != s.party {
		g = &gathering{backend: a.backend, party: s.party, requests: requestLists.Get().(*[]call.Request)}
		g.calls = g.room[:0]
		c.Gather(g)
	}
	*g.requests, g.calls = append(*g.requests, s.request[0]), append(g.calls, s)
	if g.effort += s.party.effortOf(&s.request[0], a.backend.Plan()); g.effort >= pieceEffort {
		conn := s.conn
		c.FinishGathering()
		conn.AwaitStint()
	}
}

// Finish implements rpc.Gathering.
func (g *gathering) Finish() {
	requests := g.requests
	g.requests = nil
	g.party.submit(g.backend, *requests, g)
	recycleList(requests)
}

// Answer implements Answerer.
func (g *gathering) Answer(i int, a *call.Answer) {
	s := g.calls[i]
	g.calls[i] = nil
	s.Answer(0, a)
	*s = single{}
	singles.Put(s)
}

// Waits implements Answerer.
func (g *gathering) Waits(i int) { g.calls[i].Waits(0) }
