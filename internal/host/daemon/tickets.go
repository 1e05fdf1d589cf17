package daemon

import (
	"headroom/internal/core/call"
	"headroom/internal/serve/server"
)

// tickets remembers who waits for each answer. A ticket is an index, so none of this allocates
// once the table has grown; the node bounds its size by shedding load.
type tickets struct {
	waiters []waiter
	free    []call.Ticket
}

type waiter struct {
	to    server.Answerer
	index int
}

func (t *tickets) issue(to server.Answerer, index int) call.Ticket {
	if n := len(t.free); n > 0 {
		ticket := t.free[n-1]
		t.free, t.waiters[ticket] = t.free[:n-1], waiter{to, index}
		return ticket
	}
	t.waiters = append(t.waiters, waiter{to, index})
	return call.Ticket(len(t.waiters) - 1)
}

func (t *tickets) answer(ticket call.Ticket, a *call.Answer) {
	w := t.waiters[ticket]
	t.waiters[ticket] = waiter{}
	t.free = append(t.free, ticket)
	w.to.Answer(w.index, a)
}

func (t *tickets) answerAll(a *call.Answer) {
	for ticket, w := range t.waiters {
		if w.to != nil {
			t.answer(call.Ticket(ticket), a)
		}
	}
}
