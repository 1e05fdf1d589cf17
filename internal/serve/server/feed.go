package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// A watcher may be this far behind the others, and still be sent their pages.
const (
	sharedPages  = 16
	sharedEvents = 4 * call.MaxPageSize
)

// feed lets a party's watchers share their pages of events, so that each is read and encoded once. A watcher is still
// only a cursor. One whose cursor begins no known page reads a page of its own, which ends where a known one
// begins or ends, and so it falls into step with the others. Only watchers with one page size share: each
// page waits for a sync, so another's small pages would hold a watcher back until it lost events.
type feed struct {
	mu       sync.Mutex
	pages    []*eventPage // The oldest is first.
	watchers int
}

// watched is what watchers must have in common to share pages.
type watched struct {
	size                 int // They ask for this many events.
	tenant               unit.Tenant
	allTenants, pastGaps bool
}

// eventPage is one read of events. Its other fields are set before ready is closed.
type eventPage struct {
	from call.EventCursor
	watched
	limit int  // It may be cut shorter.
	waits bool // The node holds the read until there are events.
	ready chan struct{}

	*response
	err     error
	to      call.EventCursor
	events  int
	hasNews bool      // It has events or gaps.
	nextAt  time.Time // Events gather until then, if this page took all that there were.
}

// answers needs the feed's lock.
func (p *eventPage) answers(r call.Request) bool {
	switch {
	case p.from != r.After:
		return false
	case p.from == call.EventCursor{}: // The oldest event is another one from moment to moment.
		return false
	}
	return p.events > 0 || r.Wait > 0 || !p.waits // A first page is owed at once.
}

// join counts a watcher until leave is called. No page is kept without one.
func (f *feed) join() (leave func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.watchers++
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.watchers--
		if f.watchers == 0 {
			f.pages = nil
		}
	}
}

// find returns the page that answers a request, and whether it is new, so that the caller must read it.
func (f *feed) find(r call.Request) (_ *eventPage, isNew bool) {
	own := &eventPage{from: r.After, watched: watched{r.Limit, r.Tenant, r.AllTenants, r.PastGaps}, limit: r.Limit, waits: r.Wait > 0, ready: make(chan struct{})}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range f.pages {
		if p.watched != own.watched {
			continue
		}
		if p.answers(r) {
			return p, false
		}
		for _, bound := range []call.EventCursor{p.from, p.to} {
			if bound.Stream == r.After.Stream && bound.Next > r.After.Next {
				own.limit = int(min(uint64(own.limit), bound.Next-r.After.Next))
			}
		}
	}
	f.pages = append(slices.Delete(f.pages, 0, max(0, len(f.pages)+1-sharedPages)), own)
	return own, true
}

// finish publishes a page. Only one that has events stays true, and is kept.
func (f *feed) finish(p *eventPage, r *readers, given *call.Answer, room *call.Room, oneTenant *bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer close(p.ready)
	p.err = answerError(given)
	if p.err == nil {
		answer := *given
		p.response, p.to, p.events = newResponse(r, &answer, room, oneTenant, listEventsResponse), answer.Page.After, len(answer.Page.Events)
		p.hasNews = p.events > 0 || len(answer.Page.Gaps) > 0
	}
	if p.events < p.limit {
		p.nextAt = time.Now().Add(watchGather)
	}
	if p.events == 0 {
		f.pages = slices.DeleteFunc(f.pages, func(other *eventPage) bool { return other == p })
	}
	for i, kept := len(f.pages)-1, 0; i >= 0; i-- {
		kept += f.pages[i].events
		if kept > sharedEvents {
			f.pages = slices.Delete(f.pages, 0, i+1)
			break
		}
	}
}

// nextEvents waits for a page. The read goes on if its first watcher leaves, since others may be waiting for it.
func (a *admission) nextEvents(ctx context.Context, r call.Request) (*eventPage, error) {
	party := callerOf(ctx).party
	p, isNew := party.feed.find(r)
	if isNew {
		if r.Limit = p.limit; !p.waits {
			r.Room = rooms.get()
		}
		party.readers.pause()
		s := singleOf(&r)
		a.submit(ctx, s, func(answer *call.Answer) {
			party.feed.finish(p, party.readers, answer, r.Room, a.oneTenant(&s.request[0]))
		})
	}
	if err := wait(ctx, p.ready); err != nil {
		return nil, err
	}
	return p, p.err
}
