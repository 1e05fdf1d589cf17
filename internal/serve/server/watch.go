package server

import (
	"context"
	"errors"
	"net/http"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/serve/rpc"
)

const (
	// watchPoll is how long the node holds a request for events when there are none.
	watchPoll = time.Second
	// watchGather is how long a watcher that has caught up lets events gather. Without it each watcher
	// would cost the edge a page for every sync.
	watchGather = 20 * time.Millisecond
	// watchHeartbeat is the longest between two pages, so that proxies do not take the stream for dead.
	watchHeartbeat = 20 * time.Second
)

// watchEvents sends a page at once, and then whenever there are events.
//
// The edge keeps nothing for a watcher, who is only a cursor. One that reads slowly blocks here in send, and
// gets out_of_range once it has fallen behind the oldest event that is kept.
func (a *admission) watchEvents(ctx context.Context, header http.Header, m *v1.ListEventsRequest, send func(*rpc.Encoded) error) error {
	end, err := openStream(ctx)
	if err != nil {
		return err
	}
	defer end()
	defer callerOf(ctx).party.feed.join()()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(a.stopping, func() { cancel(errStopping) })()

	var r call.Request
	flaw := listEventsRequest(&r, m)
	if m.PageSize == 0 { // Each page waits for a sync, so only large ones keep up with a fibre cut.
		r.Limit = call.MaxPageSize
	}
	if refused := a.prepare(callerOf(ctx), &r, flaw, roomForAll); refused != nil {
		return answerError(a.refuse(&r, refused))
	}
	for sent := (time.Time{}); ; {
		p, err := a.watchedPage(ctx, r, header)
		if err == nil {
			err = a.guard.recheck(ctx, v1.AdmissionService_WatchEvents_FullMethodName, header.Get("Authorization"))
		}
		if err == nil && (p.hasNews || time.Since(sent) >= watchHeartbeat) {
			err, sent = sendPage(ctx, p.response, header, send), time.Now()
		}
		switch cause := context.Cause(ctx); {
		case errors.Is(cause, errStopping), wasRevoked(ctx):
			return cause
		case err != nil:
			return err
		}
		if r.After, r.Wait = p.to, watchPoll; p.events == p.limit { // More are likely to follow.
			r.Wait = 0
		}
		time.Sleep(time.Until(p.nextAt))
	}
}

// watchedPage gives a watcher that is behind a place until its page is encoded. Pages are encoded in turns, so hundreds
// would otherwise be half done at once, and the collector would have to scan them all.
func (a *admission) watchedPage(ctx context.Context, r call.Request, header http.Header) (*eventPage, error) {
	if r.Wait > 0 {
		return a.nextEvents(ctx, r)
	}
	places := callerOf(ctx).party.places[watchReads]
	if err := places.Await(ctx, 1); err != nil {
		return nil, cutShort(ctx)
	}
	defer places.Add(-1)
	p, err := a.nextEvents(ctx, r)
	if err == nil {
		_, err = p.encodedFor(header) // The page keeps it.
	}
	return p, err
}

func sendPage(ctx context.Context, p *response, header http.Header, send func(*rpc.Encoded) error) error {
	text, err := p.encodedFor(header)
	if err != nil {
		return err
	}
	callerOf(ctx).party.readers.pause()
	return send(text)
}

func (a *admission) grpcWatch(s *rpc.Stream) error {
	m := new(v1.ListEventsRequest)
	if err := s.ReceiveOnly(m); err != nil {
		return err
	}
	return a.watchEvents(s.Context(), http.Header{"Authorization": {s.Authorization()}}, m, func(text *rpc.Encoded) error { return s.SendMsg(text) })
}
