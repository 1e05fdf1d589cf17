package rx

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
)

const (
	keysPerRound = 100
	// Rounds begin this far apart for each edge, so searches never make more than 10,000 calls a second.
	roundTimePerEdge = 100 * time.Microsecond
)

// search asks every edge for the sessions that the table lacks. The table lags, so only that can show one to be gone.
type search struct {
	mu        sync.Mutex
	gathering *round
	next      time.Time // No round that is not planned yet may begin before this.
}

// round is one call to each edge. It waits for no earlier round, so a dead edge delays only the verdict that a session is gone.
type round struct {
	keys   []key
	unsure atomic.Bool
	done   chan struct{}
}

// locate returns the session's edge as soon as anything shows it.
func (s *Server) locate(ctx context.Context, call *session) (*edge, *result) {
	located := make(chan struct{})
	s.table.locked(func() { call.located = located })
	gone := false
	if r := s.join(call.key); r != nil {
		select {
		case <-located:
		case <-ctx.Done():
		case <-r.done:
			gone = !r.unsure.Load()
		}
	}
	switch known := s.table.stateOf(call); {
	case known.holds():
		return known.edge, nil
	case gone:
		return nil, sessionUnknown
	default:
		return nil, refusal(diam.UnableToComply, "the session was not found, but not every edge has answered")
	}
}

// join returns nil if no round would begin in time.
func (s *Server) join(k key) *round {
	q := &s.search
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.gathering == nil || len(q.gathering.keys) == keysPerRound {
		delay := max(0, time.Until(q.next))
		if delay >= patience {
			return nil
		}
		nodes, _ := s.config.Fleet.Edges()
		r := &round{done: make(chan struct{})}
		q.gathering, q.next = r, time.Now().Add(delay+time.Duration(len(nodes))*roundTimePerEdge)
		s.table.running.Go(func() {
			time.Sleep(delay)
			s.run(r)
		})
	}
	s.metrics.searches.Inc()
	q.gathering.keys = append(q.gathering.keys, k)
	return q.gathering
}

func (s *Server) run(r *round) {
	defer close(r.done)
	s.search.mu.Lock()
	if s.search.gathering == r {
		s.search.gathering = nil
	}
	s.search.mu.Unlock()

	request := new(v1.BatchRequest)
	for _, k := range r.keys {
		request.Operations = append(request.Operations, k.get(up))
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var asking sync.WaitGroup
	nodes, _ := s.config.Fleet.Edges()
	for _, n := range nodes {
		asking.Go(func() {
			if sure := s.ask(ctx, s.edges.get(n.ID), request); !sure {
				r.unsure.Store(true)
			}
		})
	}
	asking.Wait()
}

func (s *Server) ask(ctx context.Context, e *edge, request *v1.BatchRequest) (sure bool) {
	results, err := e.batch(ctx, request)
	sure = err == nil
	for _, r := range results {
		switch found := r.GetReservation(); {
		case found != nil:
			s.note(e, found, listed)
		case codes.Code(r.GetError().GetCode()) != codes.NotFound:
			sure = false
		}
	}
	return sure
}
