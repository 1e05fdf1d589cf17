package server

import (
	"headroom/internal/core/call"
	"headroom/internal/serve/message"
	"headroom/internal/serve/rpc"
)

// gathering is single calls that arrived together on one connection. They share a turn of the node, with its readings of
// the clocks, and their entries are fetched from memory at once. See journal/crowds-at-the-door.md.
type gathering struct {
	calls      [pieceRequests]*single
	unanswered int
}

// submission is a gathering that has yet to go to the node.
type submission struct {
	backend  Backend
	party    *party
	effort   effort
	arena    *message.Arena
	requests []call.Request
	calls    []*single
}

// gather is submit for a quick call, unless decoding fails.
func (in *requestReader[Q]) gather(a *admission, c *rpc.Call, text []byte, done func(*single, *call.Answer)) error {
	group := a.submissionFor(c, callerOf(c.Context()).party)
	s, err := in.read(group.arena, text)
	if err != nil {
		return err
	}
	if s.from, s.done = c, done; !a.accept(c.Context(), s) {
		s.recycle()
		return nil
	}
	group.requests, group.calls = append(group.requests, s.request[0]), append(group.calls, s)
	if group.effort += s.party.effortOf(&s.request[0], group.backend.Plan()); group.effort >= pieceEffort {
		conn := s.conn
		c.FinishGathering()
		conn.AwaitStint()
	}
	return nil
}

func (a *admission) submissionFor(c *rpc.Call, p *party) *submission {
	group, _ := c.Gathering().(*submission)
	if group == nil || group.party != p {
		group = submissions.get()
		group.backend, group.party, group.arena = a.backend, p, message.NewArena()
		c.Gather(group)
	}
	return group
}

// Finish implements rpc.Gathering.
func (s *submission) Finish() {
	if len(s.calls) > 0 {
		g := gatherings.get()
		g.unanswered = copy(g.calls[:], s.calls)
		s.party.submit(s.backend, s.requests, g)
	}
	for _, submitted := range s.calls {
		submitted.release()
	}
	s.arena.Free()
	*s = submission{requests: emptied(s.requests), calls: emptied(s.calls)}
	submissions.put(s)
}

// Answer implements Answerer.
func (g *gathering) Answer(i int, a *call.Answer) {
	s := g.calls[i]
	g.calls[i] = nil
	s.Answer(0, a)
	s.release()
	if g.unanswered--; g.unanswered == 0 {
		gatherings.put(g)
	}
}

// Waits implements Answerer.
func (g *gathering) Waits(i int) { g.calls[i].Waits(0) }
