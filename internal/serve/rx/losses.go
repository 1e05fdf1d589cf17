package rx

import (
	"context"
	"sync"
	"time"
)

// While there are calls, the stewards are asked this often. A dark edge's watch takes far longer to fail, and dead nodes make the answer slow.
const forfeitTime, forfeitPatience = 5 * time.Second, 20 * time.Second

// followLosses aborts the calls of a silent edge once their bandwidth has been given to others, which only the stewards can tell.
func (s *Server) followLosses(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for ; ctx.Err() == nil; sleep(ctx, forfeitTime) {
		if s.table.hasCalls() {
			asking.Go(func() { s.askStewards(ctx) })
		}
	}
}

func (s *Server) askStewards(ctx context.Context) {
	asking, cancel := context.WithTimeout(ctx, forfeitPatience)
	defer cancel()
	asked := time.Now()
	losses, err := s.config.Fleet.Losses(asking, s.edges.unfollowed())
	if err != nil {
		if ctx.Err() == nil {
			s.edges.lost.Warn("Rx cannot tell whether a dead edge's quota has been freed", "cause", err)
		}
		return
	}
	s.losses.Store(losses)
	asOf := asked.Add(-losses.GetAge().AsDuration())
	abort := func(edges []string, why cause) {
		for _, id := range edges {
			s.eachSession(s.edges.get(id), func(call *session) {
				// The edge may have come back since, and admitted the call then.
				if call.since.Before(asOf) && (why == lost || call.expires.Before(asOf)) {
					s.abort(call, why)
				}
			})
		}
	}
	abort(losses.GetForfeitedEdges(), lost)
	abort(losses.GetLapsedEdges(), expired)
}
