package bench

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// follower reads one edge's events, which is how clients learn what a fibre cut has moved.
type follower struct {
	after  string // the cursor
	missed bool   // some were no longer kept
}

// follow watches an edge's events until the context ends.
func (b *Bench) follow(ctx context.Context, e *edge) {
	for len(e.requests) > 0 {
		stream, err := e.client.Admission.WatchEvents(ctx, &v1.ListEventsRequest{After: e.after, PageSize: call.MaxPageSize})
		for err == nil {
			var page *v1.ListEventsResponse
			if page, err = stream.Recv(); err == nil {
				b.hear(e, page.Events, page.Next)
			}
		}
		if status.Code(err) == codes.OutOfRange {
			e.follower = follower{missed: true}
		}
		if !sleep(ctx, repeatAfter) {
			return
		}
	}
}

// catchUp reads an edge's events up to the present.
func (b *Bench) catchUp(ctx context.Context, e *edge) {
	ctx, cancel := context.WithTimeout(ctx, giveUp)
	defer cancel()
	for len(e.requests) > 0 {
		page, err := e.client.Admission.ListEvents(ctx, &v1.ListEventsRequest{After: e.after, PageSize: call.MaxPageSize})
		if err != nil {
			e.missed = true
			return
		}
		if b.hear(e, page.Events, page.Next); len(page.Events) == 0 {
			return
		}
	}
}

func (b *Bench) hear(e *edge, events []*v1.Event, next string) {
	now := time.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, ev := range events {
		if i, ok := b.ids.request(ev.GetReservation().GetId()); ok && int(i) < len(b.rec.Requests) {
			b.rec.Hear(i, now.Sub(b.zero), &call.Event{
				Kind: call.EventKind(ev.Kind), At: unit.TimeOf(ev.At.AsTime()), Reservation: reservationOf(ev.Reservation),
			})
		}
	}
	e.after = next
}

// finishFollowing reads the last events, and says in the record whose events were all read.
func (b *Bench) finishFollowing(ctx context.Context) {
	b.eachEdge(func(e *edge) { b.catchUp(ctx, e) })
	for _, e := range b.mine {
		if !e.missed {
			b.rec.Parts[0].Followed = append(b.rec.Parts[0].Followed, e.id)
		}
	}
}
