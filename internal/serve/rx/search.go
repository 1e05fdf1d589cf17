package rx

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "headroom/api/headroomv1"
	"headroom/internal/serve/diameter"
)

// Rounds begin this far apart for each edge, so searches ask no more than 5,000 edges a second.
const roundTimePerEdge = 200 * time.Microsecond

// search looks for the sessions that the table lacks, in the events that the followers have yet to read.
// So its cost does not grow with the number of sessions that are sought.
type search struct {
	mu        sync.Mutex
	gathering *round
	lastBegan time.Time
}

// round asks each edge once. It waits for no earlier round, so a dead edge delays only the verdict that a session is gone.
type round struct {
	done chan struct{}
	sure bool
}

// locate returns the session's edge as soon as anything shows it.
func (s *Server) locate(ctx context.Context, call *session) (*edge, *result) {
	s.metrics.searches.Inc()
	located, gone := make(chan struct{}), false
	s.table.locked(func() { call.located = located })
	if known := s.table.stateOf(call); !known.holds() {
		r := s.nextRound()
		select {
		case <-located:
		case <-ctx.Done():
		case <-r.done:
			gone = r.sure
		}
	}
	switch known := s.table.stateOf(call); {
	case known.holds():
		return known.edge, nil
	case gone:
		return nil, sessionUnknown
	default:
		return nil, refusal(diameter.UnableToComply, "the session was not found, but not every edge has answered")
	}
}

// nextRound returns one that has not begun.
func (s *Server) nextRound() *round {
	q := &s.search
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.gathering == nil {
		nodes, _ := s.config.Fleet.Edges()
		begin := q.lastBegan.Add(time.Duration(len(nodes)) * roundTimePerEdge)
		q.gathering = &round{done: make(chan struct{})}
		s.table.running.Go(func() {
			time.Sleep(time.Until(begin))
			s.runRound()
		})
	}
	return q.gathering
}

func (s *Server) runRound() {
	q := &s.search
	q.mu.Lock()
	r := q.gathering
	q.gathering, q.lastBegan = nil, time.Now()
	q.mu.Unlock()

	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var asking errgroup.Group
	nodes, _ := s.config.Fleet.Edges()
	for _, n := range nodes {
		asking.Go(func() error { return s.readAhead(ctx, s.edges.get(n.ID)) })
	}
	r.sure = asking.Wait() == nil
	close(r.done)
}

// readAhead returns nil once the table has every session of the edge that is sought.
func (s *Server) readAhead(ctx context.Context, e *edge) error {
	isSought := func(event *v1.Event) bool {
		return event.Kind == v1.Kind_KIND_ADMITTED && s.table.has(event.Reservation.GetId(), func(call *session) bool { return call.located != nil })
	}
	for ; ctx.Err() == nil; sleep(ctx, retryPause) {
		if cursor := e.whole.Load(); cursor != nil && s.readEvents(ctx, e, &v1.ListEventsRequest{After: *cursor}, isSought) == nil {
			return nil
		}
	}
	return ctx.Err()
}
