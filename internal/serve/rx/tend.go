package rx

import (
	"context"
	"slices"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"headroom/internal/serve/diameter"
)

// retryDebts is how often a session tries again to reach its edge or its peer.
const retryDebts = 5 * time.Second

// cause is why a call is aborted.
type cause string

const (
	stranded    cause = "stranded"    // A link under it is cut, and there is no room on another route.
	expired     cause = "expired"     // Its lifetime is over.
	released    cause = "released"    // Somebody other than its peer released it.
	lost        cause = "lost"        // Its edge has lost it, a change to it, or the quota for it.
	unconfirmed cause = "unconfirmed" // Its edge did not answer a request that may have taken effect.
	notRaised   cause = "refused"     // Its peer hangs up at a refused raise, and would leave the old rates reserved.
	enforced    cause = "enforced"    // It was let through on advice, and now its rejection is enforced.
)

// abort is an Abort-Session-Request that has not been answered.
type abort struct {
	id      uint32
	cause   cause
	counted bool
	sentOn  []life // It is sent once on each connection.
	bounces int    // So many before it got an error for an answer.
}

func (s *Server) newAbort(why cause) *abort { return &abort{id: s.lastID.Add(1), cause: why} }

// abort ends a session, and owes its peer the news. It needs the table's lock.
//
// What is left of the reservations stays until the peer has answered. So a gateway that starts meanwhile sees the cause too.
func (s *Server) abort(call *session, why cause) {
	if !call.ended {
		s.table.end(call, debts{abort: s.newAbort(why)})
	}
}

// tend pays what it can of a session's debts.
func (s *Server) tend(call *session) {
	var known state
	s.table.locked(func() {
		if !time.Now().Before(call.ends()) {
			call.suspect(0)
		}
		known = call.state
		call.owed.check, call.due = false, time.Now().Add(retryDebts)
	})
	if known.owed.check {
		known.edge.chore(func(ctx context.Context) { s.check(ctx, call, known) })
	}
	s.table.locked(func() { s.sendAbort(call) })
	if known = s.table.stateOf(call); known.owed.release && known.edge != nil {
		known.edge.chore(func(ctx context.Context) { s.release(ctx, time.Time{}, known.edge, call) })
	}
}

// chore runs work that no peer waits for, in its turn. If that does not come in time, it runs with a context that has ended.
func (e *edge) chore(work func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if e.chores.Acquire(ctx, 1) == nil {
		defer e.chores.Release(1)
	}
	work(ctx)
}

// sendAbort needs the table's lock.
func (s *Server) sendAbort(call *session) {
	a := call.owed.abort
	if a == nil {
		return
	}
	peer, _ := call.key.split()
	c, realm := s.peers.route(peer, a.bounces, a.sentOn)
	if c == nil || c.out.isCrowded() {
		return
	}
	const bearerReleased = 0
	request := c.sessionRequest(diameter.AbortSession, a.id, call.key, realm, diameter.Number(tgpp|avp.AbortCause, bearerReleased))
	if a.sentOn != nil {
		request.Flags |= diameter.Retransmitted
	}
	if !a.counted {
		s.metrics.aborts.WithLabelValues(string(a.cause)).Inc()
		s.aborts.Warn("aborted an Rx session", "session", call.key, "cause", a.cause)
	}
	a.counted, a.sentOn = true, append(slices.DeleteFunc(a.sentOn, func(l life) bool { return !l.goesOn() }), c.life)
	c.out.send(request)
}

func (s *Server) abortAnswered(on life, id uint32, code diameter.Result) {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	switch call := s.table.aborting[id]; {
	case call == nil, !slices.Contains(call.owed.abort.sentOn, on):
	case code == diameter.Success, code == diameter.UnknownSessionID:
		s.table.end(call, debts{release: true})
		s.table.schedule(call)
	case code.IsProtocolError(), code.IsTransient():
		// An agent could not pass it on, or the peer is busy. With the same identifier, the next would get the same answer.
		next := s.newAbort(call.owed.abort.cause)
		next.counted, next.bounces = true, call.owed.abort.bounces+1
		s.table.end(call, debts{abort: next, release: call.owed.release})
		call.due = time.Now().Add(retryDebts)
	default: // The peer will not end the call, so whatever it still has stays reserved.
	}
}
