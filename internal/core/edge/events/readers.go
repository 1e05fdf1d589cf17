package events

import (
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// maxReaders bounds the readers that wait. Past it a reader gets its empty page at once.
const maxReaders = 4096

// Readers is the ListEvents requests that wait for an event. One event makes them all due, so they are
// answered in slices.
type Readers struct {
	Pacer  *work.Pacer
	Answer func(call.Ticket, *call.Request) // Decides a request for the last time.

	waiting   work.Queue[*reader] // In the order of their cursors. Some may have been answered at their deadlines.
	deadlines work.Agenda[*reader]
	count     int
}

type reader struct {
	ticket   call.Ticket
	request  call.Request
	deadline work.Alarm
	answered bool
}

// Keep makes a request wait if it is a patient reader's, and would get no events.
func (rs *Readers) Keep(now unit.Mono, t call.Ticket, r *call.Request, a *call.Answer) (kept bool) {
	if r.Op != call.ListEvents || r.Wait == 0 || a.Outcome != call.OK || len(a.Page.Events)+len(a.Page.Gaps) > 0 || !a.Page.CaughtUp || rs.count == maxReaders {
		return false
	}
	w := &reader{ticket: t, request: r.Clone()}
	w.request.After, w.request.Wait = a.Page.After, 0
	rs.count++
	rs.waiting.Push(w)
	rs.deadlines.Set(&w.deadline, w, now.Add(r.Wait))
	return true
}

// AnswerDue answers some of those whose deadlines have come or whose cursors are behind the present one, and returns when to look again.
func (rs *Readers) AnswerDue(now unit.Mono, present call.EventCursor) unit.Mono {
	due := func() bool {
		return rs.waiting.Len() > 0 && (rs.waiting.First().answered || rs.waiting.First().request.After != present)
	}
	for turn := rs.Pacer.Turn(); due() && turn.Lasts(); {
		rs.answerOne(rs.waiting.Pop())
	}
	for turn := rs.Pacer.Turn(); rs.deadlines.Next() <= now; {
		if !turn.Lasts() {
			return unit.Never
		}
		rs.Pacer.Spend(work.Lookup)
		if w, late := rs.deadlines.Take(now); late {
			rs.answerOne(w)
		}
	}
	if rs.count == 0 {
		*rs = Readers{Pacer: rs.Pacer, Answer: rs.Answer} // The deadlines that are left would wake an idle edge for nothing.
	}
	return rs.deadlines.Next()
}

func (rs *Readers) answerOne(w *reader) {
	rs.Pacer.Spend(work.Glance)
	if !w.answered {
		w.answered = true
		rs.count--
		rs.Answer(w.ticket, &w.request)
	}
}

func (rs *Readers) Dismiss() {
	for rs.waiting.Len() > 0 {
		rs.answerOne(rs.waiting.Pop())
	}
}
