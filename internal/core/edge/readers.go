package edge

import (
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// maxReaders bounds the readers that wait. Past it a reader gets its empty page at once.
const maxReaders = 4096

// readers is the ListEvents requests that wait for an event. One event makes them all due, so they are
// answered in slices.
type readers struct {
	waiting   work.Queue[*reader] // They are in the order of their cursors. Some may have been answered at their deadlines.
	deadlines work.Agenda[*reader]
	count     int
}

type reader struct {
	ticket   call.Ticket
	request  call.Request
	deadline work.Alarm
	answered bool
}

// keepReader makes a request wait if it is a patient reader's, and would get no events.
func (e *Edge) keepReader(t call.Ticket, r *call.Request, a *call.Answer) (kept bool) {
	rs := &e.readers
	if r.Op != call.ListEvents || r.Wait == 0 || a.Outcome != call.OK || len(a.Page.Events) > 0 || rs.count == maxReaders {
		return false
	}
	w := &reader{ticket: t, request: call.Request{Op: call.ListEvents, After: a.Page.After, Limit: r.Limit}}
	rs.count++
	rs.waiting.Push(w)
	rs.deadlines.Set(&w.deadline, w, e.clock.Mono().Add(r.Wait))
	return true
}

// answerReaders answers some of those that are due, and returns when to look again.
func (e *Edge) answerReaders(now unit.Mono) unit.Mono {
	rs, present := &e.readers, e.eventCursor(e.history.next)
	due := func() bool {
		return rs.waiting.Len() > 0 && (rs.waiting.First().answered || rs.waiting.First().request.After != present)
	}
	for turn := e.pacer.Turn(); due() && turn.Lasts(); {
		e.answerReader(rs.waiting.Pop())
	}
	for turn := e.pacer.Turn(); rs.deadlines.Next() <= now; {
		if !turn.Lasts() {
			return unit.Never
		}
		e.pacer.Spend(work.Lookup)
		if w, late := rs.deadlines.Take(now); late {
			e.answerReader(w)
		}
	}
	if rs.count == 0 {
		*rs = readers{} // The deadlines that are left would wake an idle edge for nothing.
	}
	return rs.deadlines.Next()
}

func (e *Edge) answerReader(w *reader) {
	e.pacer.Spend(work.Glance)
	if !w.answered {
		w.answered = true
		e.readers.count--
		e.conclude(w.ticket, &w.request, e.decide(&w.request, false))
	}
}

func (e *Edge) dismissReaders() {
	for e.readers.waiting.Len() > 0 {
		e.answerReader(e.readers.waiting.Pop())
	}
}
