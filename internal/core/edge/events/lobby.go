package events

import (
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/fair"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

const (
	// maxSeated bounds the readers that wait. Past it a reader gets its answer at once.
	maxSeated = 4096
	// A reader waits this long for the disk, or for the search through other tenants' events.
	lagPatience = 5 * time.Second
	// One that has been woken by other tenants' events is left alone for this long.
	vainRest = 20 * time.Millisecond
)

// Loading is the answer to a reader that must ask again, once the disk has been read.
var Loading = call.Answer{Outcome: call.Unavailable, Cause: "the edge's disk has yet to give the events after this cursor"}

// Lobby is the ListEvents requests that wait, for an event or for the disk. One event can make them all due, so they are answered in slices.
type Lobby struct {
	Archive  *Archive
	Decide   func(*call.Request) *call.Answer
	Conclude func(call.Ticket, *call.Request, *call.Answer)

	seats    fair.Seats
	caughtUp work.Queue[*seated] // In the order of their cursors. Some may have left at their deadlines.
	lagging  work.Queue[*seated]
	alarms   work.Agenda[*seated]
}

// seated is a reader that waits.
type seated struct {
	ticket              call.Ticket
	request             call.Request
	waitUntil, lagUntil unit.Mono // It waits so long for a new event, and so long for older ones.
	alarm               work.Alarm
	caughtUp            bool
	progress            *call.Answer // This empty page ends where its search has got to. It is given in place of an error, which is about that cursor.
}

func isEmpty(a *call.Answer) bool {
	return a.Outcome == call.OK && len(a.Page.Events) == 0 && len(a.Page.Gaps) == 0
}

func lags(a *call.Answer) bool { return a == &Loading || isEmpty(a) && !a.Page.CaughtUp }

// Keep makes a request wait, if it is a reader's and a later answer would be better than this one.
func (l *Lobby) Keep(now unit.Mono, t call.Ticket, r *call.Request, a *call.Answer) (kept bool) {
	if r.Op != call.ListEvents {
		return false
	}
	worthWaiting := lags(a) || isEmpty(a) && r.Wait > 0
	if !worthWaiting || !l.seats.Fit(r.Tenant, 1, maxSeated, len(l.Archive.shelf.Plan().Tenants) > 0) {
		return false
	}
	s := &seated{ticket: t, request: r.Clone(), waitUntil: now.Add(r.Wait), lagUntil: now.Add(max(r.Wait, lagPatience))}
	l.seats.Add(s.request.Tenant, 1)
	l.place(now, s, a)
	return true
}

// place gives a reader an answer, or has it wait for what that lacks.
func (l *Lobby) place(now unit.Mono, s *seated, a *call.Answer) {
	passed := isEmpty(a) && a.Page.After != s.request.After
	if passed {
		s.request.After = a.Page.After
	}
	if passed && lags(a) {
		s.progress = a
	}
	alarm := unit.Never
	switch s.caughtUp = false; {
	case lags(a) && now < s.lagUntil:
		l.lagging.Push(s)
	case !isEmpty(a) || now >= s.waitUntil:
		if a.Outcome != call.OK && s.progress != nil {
			a = s.progress
		}
		l.seats.Add(s.request.Tenant, -1)
		l.Conclude(s.ticket, &s.request, a)
	case passed:
		alarm = min(now.Add(vainRest), s.waitUntil)
	default:
		alarm, s.caughtUp = s.waitUntil, true
		l.caughtUp.Push(s)
	}
	l.alarms.Set(&s.alarm, s, alarm)
}

func (l *Lobby) look(now unit.Mono, s *seated) { l.place(now, s, l.Decide(&s.request)) }

// Flush looks again for some of those that are due, and returns when to call it again.
func (l *Lobby) Flush(now unit.Mono) unit.Mono {
	h, pacer := l.Archive.history, l.Archive.pacer
	due := func(s *seated) bool { return !s.caughtUp || s.request.After.Next != h.Next }
	for turn := pacer.Turn(); l.caughtUp.Len() > 0 && due(l.caughtUp.First()) && turn.Lasts(); {
		pacer.Spend(work.Glance)
		if s := l.caughtUp.Pop(); s.caughtUp {
			l.look(now, s)
		}
	}
	for turn := pacer.Turn(); l.alarms.Next() <= now && turn.Lasts(); {
		pacer.Spend(work.Lookup)
		if s, rings := l.alarms.Take(now); rings {
			l.look(now, s)
		}
	}
	wake := l.serveLagging(now)
	if l.seats.Fit(unit.DefaultTenant, maxSeated, maxSeated, false) {
		l.alarms = work.Agenda[*seated]{} // All seats are free, and the alarms that are left would wake an idle edge for nothing.
	}
	if next := l.alarms.Next(); next > now { // Otherwise the pacer wakes the edge.
		return min(wake, next)
	}
	return wake
}

// serveLagging takes them in turn. Those behind one that waits for the disk wait too, so that its volume stays in memory.
func (l *Lobby) serveLagging(now unit.Mono) unit.Mono {
	for turn := l.Archive.pacer.Turn(); l.lagging.Len() > 0 && turn.Lasts(); {
		s := l.lagging.First()
		a := l.Decide(&s.request)
		if a == &Loading && now < s.lagUntil {
			return s.lagUntil
		}
		l.place(now, l.lagging.Pop(), a)
	}
	return unit.Never
}

// Dismiss gives every reader its last answer.
func (l *Lobby) Dismiss() {
	for l.lagging.Len() > 0 {
		l.place(unit.Never, l.lagging.Pop(), &Loading)
	}
	for l.alarms.Next() != unit.Never {
		if s, rings := l.alarms.Take(l.alarms.Next()); rings {
			l.look(unit.Never, s)
		}
	}
}
