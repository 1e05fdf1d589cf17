package server

import (
	"context"
	"errors"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/rpc"
)

const (
	// watchPoll is how long the node holds a request for events when there are none. It bounds how long a
	// watcher outlives its token.
	watchPoll = time.Second
	// watchGather is how long a watcher that has caught up lets events gather. Without it each watcher
	// would cost the edge a page for every sync.
	watchGather = 20 * time.Millisecond
	// watchHeartbeat is the longest between two pages, so that proxies do not take the stream for dead.
	watchHeartbeat = 20 * time.Second
	// watchPage keeps the encoding of one page to about a millisecond in JSON.
	watchPage = 250
)

// watchEvents sends a page at once, and then whenever there are events.
//
// The edge keeps nothing for a watcher, who is only a cursor. One that reads slowly blocks here in send, and
// gets out_of_range once it has fallen behind the oldest event that is kept.
func (a *admission) watchEvents(ctx context.Context, authorization string, m *v1.ListEventsRequest, send func(*v1.ListEventsResponse) error) error {
	end, err := a.openStream(ctx)
	if err != nil {
		return err
	}
	defer end()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(a.stopping, func() { cancel(errStopping) })()

	r, flaw := listEventsRequest(m)
	r.Limit = min(r.Limit, watchPage)
	for sent := (time.Time{}); ; r.Wait = watchPoll {
		answer, err := a.await(ctx, r, flaw)
		if err == nil {
			err = a.guard.check(ctx, v1.AdmissionService_WatchEvents_FullMethodName, authorization)
		}
		if err == nil && (len(answer.Page.Events) > 0 || time.Since(sent) >= watchHeartbeat) {
			err, sent = send(listEventsResponse(answer)), time.Now()
		}
		switch {
		case errors.Is(context.Cause(ctx), errStopping):
			return errStopping
		case err != nil:
			return err
		case len(answer.Page.Events) < r.Limit:
			time.Sleep(watchGather)
		default:
			intake.FromContext(ctx).YieldTurn()
		}
		r.After = answer.Page.After
	}
}

func (a *admission) grpcWatch(s *rpc.Stream) error {
	m := new(v1.ListEventsRequest)
	if err := s.ReceiveOnly(m); err != nil {
		return err
	}
	return a.watchEvents(s.Context(), s.Authorization(), m, func(page *v1.ListEventsResponse) error { return s.SendMsg(page) })
}
