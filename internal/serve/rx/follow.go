package rx

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	v1 "headroom/api/headroomv1"
)

const (
	pageSize = 500

	shortestBackoff, longestBackoff = 100 * time.Millisecond, 5 * time.Second
	// An edge restores reservations with no event, so one whose listing was incomplete is listed again after this long.
	relistTime = 30 * time.Second

	// An edge takes up to a second to move a reservation. Two releases of one batch are seen well within that too.
	settlingTime = 2 * time.Second

	// listed stands in for the kind of event, for a reservation that was listed or found.
	listed = v1.Kind_KIND_UNSPECIFIED
)

// followFleet keeps one follower for each edge, until ctx ends.
func (s *Server) followFleet(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	followers := map[string]context.CancelFunc{}
	for ctx.Err() == nil {
		edition := s.config.Fleet.Edition()
		nodes, replaced := s.config.Fleet.Edges()
		retired := followers
		followers = make(map[string]context.CancelFunc, len(nodes))
		for _, n := range nodes {
			id := n.ID
			followers[id] = retired[id]
			delete(retired, id)
			if followers[id] == nil {
				ctx, stop := context.WithCancel(ctx)
				followers[id] = stop
				running.Go(func() { s.follow(ctx, s.edges.get(id)) })
			}
		}
		for _, stop := range retired {
			stop()
		}
		for _, e := range s.edges.known() { // Some are from the notebook.
			if retired[e.id] != nil || followers[e.id] == nil && e.listedBy <= edition {
				s.abortAll(e)
			}
		}
		select {
		case <-replaced:
		case <-ctx.Done():
		}
	}
}

func (s *Server) abortAll(e *edge) { s.eachSession(e, func(call *session) { s.abort(call, lost) }) }

// eachSession changes an edge's active sessions.
func (s *Server) eachSession(e *edge, change func(*session)) {
	s.table.locked(func() {
		for call := range e.sessions {
			if call.isActive() {
				change(call)
				s.table.schedule(call)
			}
		}
	})
}

// follow lists the edge anew after every break. A cursor would not show that the edge has lost an admit whose event was never read.
func (s *Server) follow(ctx context.Context, e *edge) {
	for backoff := shortestBackoff; ctx.Err() == nil; backoff = min(2*backoff, longestBackoff) {
		began := time.Now()
		if err := s.listAndWatch(ctx, e); err != nil && ctx.Err() == nil {
			e.followed.Store(false)
			s.edges.lost.Warn("Rx cannot follow an edge", "edge", e.id, "cause", err)
		}
		if time.Since(began) > longestBackoff {
			backoff = shortestBackoff
		}
		sleep(ctx, backoff/2+rand.N(backoff/2))
	}
}

func (s *Server) listAndWatch(ctx context.Context, e *edge) error {
	admission, err := s.config.Fleet.Admission(e.id)
	if err != nil {
		return err
	}
	cursor, complete, err := s.list(ctx, e, admission)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer e.whole.Store(nil)
	listLater := sync.OnceFunc(func() { time.AfterFunc(relistTime, cancel) })
	pages, err := admission.WatchEvents(ctx, &v1.ListEventsRequest{After: cursor})
	for err == nil {
		e.followed.Store(true)
		s.table.locked(func() { e.cursor = cursor })
		if complete {
			e.whole.Store(new(cursor))
		} else {
			e.whole.Store(nil)
			listLater()
		}
		var page *v1.ListEventsResponse
		page, err = pages.Recv()
		for _, event := range page.GetEvents() {
			complete = s.note(e, page, event) && complete
		}
		cursor = page.GetNext()
	}
	if ctx.Err() != nil {
		err = nil
	}
	return err
}

func (s *Server) list(ctx context.Context, e *edge, admission v1.AdmissionServiceClient) (cursor string, complete bool, err error) {
	s.table.locked(func() { e.listings++ })
	request, complete := &v1.ListRequest{PageSize: pageSize}, true
	for more, timed := true, false; more; more = request.PageToken != "" {
		page, err := admission.List(ctx, request)
		if err != nil {
			return "", false, err
		}
		if request.PageToken == "" {
			cursor = page.EventCursor
		}
		timed = timed || e.askTime(ctx, page.Reservations)
		for _, r := range page.Reservations {
			complete = s.note(e, page, &v1.Event{Kind: listed, Reservation: r}) && complete
		}
		request.PageToken, complete = page.NextPageToken, complete && !page.Incomplete
	}
	isMissing := func(call *session) bool {
		return call.legs[up].listing != e.listings || call.legs[down].listing != e.listings
	}
	missedAfter := ""
	s.eachSession(e, func(call *session) {
		if isMissing(call) {
			missedAfter = e.cursor
		}
	})
	if missedAfter != "" {
		// If these cannot be read, a call that its peer has ended meanwhile is aborted as well, which does no harm.
		_ = s.readEvents(ctx, e, &v1.ListEventsRequest{After: missedAfter, PastGaps: true}, func(event *v1.Event) bool {
			return event.Kind >= v1.Kind_KIND_RELEASED && s.table.has(event.Reservation.GetId(), isMissing)
		})
	}
	s.eachSession(e, func(call *session) {
		if isMissing(call) {
			call.suspect(0)
		}
	})
	return cursor, complete, nil
}

// readEvents notes those that are wanted, from a cursor up to the present.
func (s *Server) readEvents(ctx context.Context, e *edge, request *v1.ListEventsRequest, wanted func(*v1.Event) bool) error {
	admission, err := s.config.Fleet.Admission(e.id)
	if err != nil {
		return err
	}
	for request.PageSize = pageSize; ; {
		page, err := admission.ListEvents(ctx, request)
		for _, event := range page.GetEvents() {
			if wanted(event) {
				s.note(e, page, event)
			}
		}
		if err != nil || page.GetCaughtUp() {
			return err
		}
		request.After = page.Next
	}
}

// edgePage is a page of reservations or events.
type edgePage interface{ GetOneTenant() bool }

// isOurs allows for a token that sees every tenant, which reserves for the default one.
func isOurs(page edgePage, r *v1.Reservation) bool { return page.GetOneTenant() || r.GetTenant() == "" }

// note takes in what an edge has shown of a reservation. It reports false if the table has no room for that.
func (s *Server) note(e *edge, page edgePage, event *v1.Event) (fitted bool) {
	r, kind := event.Reservation, event.Kind
	if event.At != nil && !event.GetTimeUnsure() { // A guess can lie hours ahead.
		e.clock.hasPassed(event.At.AsTime())
	}
	k, d, ok := keyIn(r.GetId())
	if peer, _ := k.split(); !ok || !isOurs(page, r) || !s.peers.listed.hasName(peer) {
		return true
	}
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	call := s.table.open(k)
	switch {
	case call == nil:
		return false
	case call.edge != e && call.holds():
		return true // The subscriber has changed edges, and the session was opened on both. This copy runs out.
	}
	call.place(e)
	switch kind {
	case v1.Kind_KIND_RELEASED:
		s.noteRelease(call, d, event)
	case v1.Kind_KIND_EXPIRED:
		if !s.outlivesBooking(call, d, r) {
			call.legs[d].live = false
			s.abort(call, expired)
		}
	case v1.Kind_KIND_DROPPED:
		call.legs[d].live = false
		s.abort(call, lost)
	default:
		s.noteLive(call, d, r, kind)
	}
	s.table.schedule(call)
	return true
}

func (s *Server) noteLive(call *session, d direction, r *v1.Reservation, kind v1.Kind) {
	if seen := call.legs[d].sighting; kind == listed && !call.ended && seen.Revision != 0 && seen.Revision != r.Revision {
		call.doubts = append(call.doubts, seen)
	}
	late := kind == v1.Kind_KIND_ADMITTED && d == up && s.isBookedAfterItsEnd(call, r)
	call.saw(d, r)
	switch {
	case late:
		s.table.end(call, debts{release: true})
	case kind == listed && call.ended: // The edge may have lost the release with its disk.
		call.owed.release = call.owed.release || call.owed.abort == nil
	case kind == listed && d == up && s.table.graves.cover(call.key, r.Revision):
		s.table.end(call, debts{release: true})
	case kind == v1.Kind_KIND_STRANDED, len(call.doubts) > 0, len(call.strays) > 0:
		call.suspect(0)
	case r.Stranded:
		call.suspect(settlingTime)
	}
}
