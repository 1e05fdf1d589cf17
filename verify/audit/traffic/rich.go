package traffic

import (
	"context"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "headroom/api/headroomv1"
	"headroom/verify/audit/history"
)

// Working is the link under every edge's protected path. Its protection has room for about two thirds of its load.
const Working = "working"

// Guarded is that path.
const Guarded = "guarded"

// UsualWait is the wait of the load's calls that have one. They leave it out if it is the topology's.
const UsualWait = 200 * time.Millisecond

const (
	channels = 30
	callKbps = 64
)

var owners = []string{"home 1", "home 10", "Home 1", "häus/2", "home 1 ", ""}

// Enriched adds two classes and a protected path to a network, and makes its full links smaller by what groups save.
// A load on it uses every optional field, and follows each edge's events.
func Enriched(n history.Network) history.Network {
	n.UpTo, n.Protect = 90, map[string][]string{Guarded: {"protection"}}
	n.Links["tight"] = history.Link{Capacity: 14 * gbps}
	n.Links[Working], n.Links["protection"] = history.Link{Capacity: 12 * gbps}, history.Link{Capacity: 3 * gbps, Thin: true}
	for _, edge := range n.Edges {
		edge.Paths[Guarded] = []string{Working}
	}
	return n
}

// enrich gives a session's Reserve an owner, and some of the other optional fields.
func (s *session) enrich() {
	s.reserve.Tags.Owner = owners[s.random.IntN(len(owners))]
	if s.chance(12) || s.network.Circuits != nil && s.chance(25) {
		s.reserve.Asked.Path = Guarded
	}
	if s.chance(2) && s.reserve.Asked.Path != "thin" {
		s.reserve.Tags.Class, s.reserve.Asked.Kbps = history.Urgent, callKbps
		return
	}
	if s.chance(5) { // on a stream it would hold up the answers behind it
		s.send, s.reserve.Wait = (*conn).unary, UsualWait
	}
	s.vary(&s.reserve)
}

// vary may put a request in a group, mostly at that channel's usual rate, or give it a second choice.
func (s *session) vary(op *history.Op) {
	switch {
	case s.chance(30):
		channel := s.random.IntN(channels)
		op.Asked.Group = history.Qualified(s.conn.tenant, fmt.Sprint("channel-", channel))
		if s.chance(90) {
			op.Asked.Kbps = 2000 + history.Kbps(channel)*750
		}
	case s.chance(20):
		op.Fallback = op.Asked.Kbps / 3
	}
}

// followEvents reads an edge's events until the load ends, by watching or by polling. After
// out_of_range it begins another feed, from the cursor that a listing gives for the old one.
func (l *Load) followEvents(c *conn, scope history.Scope, watches bool) {
	request := &pb.ListEventsRequest{PageSize: 500}
	for l.ctx.Err() == nil {
		page, err := c.leading().admission.List(l.ctx, &pb.ListRequest{PageSize: 1, After: request.GetAfter()})
		if err != nil || page.GetIncomplete() && page.GetEventCursor() == "" {
			l.sleep(50 * time.Millisecond)
			continue
		}
		feed := history.Feed{Edge: c.edge, Scope: scope, From: l.Now()}
		request.After = page.GetEventCursor()
		for feed.Broken == 0 && l.sleep(50*time.Millisecond) {
			if status.Code(l.readEvents(c, &feed, request, watches)) == codes.OutOfRange {
				feed.Broken = l.Now()
			}
		}
		l.note(func(r *history.Record) { r.Feeds = append(r.Feeds, feed) })
	}
}

// rereadEvents reads all the events that each edge still has. One that is down gives no feed.
func (l *Load) rereadEvents() {
	for _, c := range l.conns {
		feed := history.Feed{Edge: c.edge, Whole: true}
		if l.readEvents(c, &feed, &pb.ListEventsRequest{PageSize: 1000}, false) == nil {
			l.note(func(r *history.Record) { r.Feeds = append(r.Feeds, feed) })
		}
	}
}

// Event is an edge's event as a record has it.
func (l *Load) Event(edge string, e *pb.Event) history.Event {
	kind := strings.TrimPrefix(e.GetKind().String(), "KIND_")
	return history.Event{Sequence: e.GetSequence(), Kind: kind, At: l.offset(e.GetAt()), Got: l.reservation(edge, e.GetReservation())}
}

// readEvents watches for a second if it is to, and then polls until it has caught up.
func (l *Load) readEvents(c *conn, feed *history.Feed, request *pb.ListEventsRequest, watches bool) error {
	take := func(page *pb.ListEventsResponse) {
		for _, e := range page.GetEvents() {
			feed.Events = append(feed.Events, l.Event(c.edge, e))
		}
		request.After = page.GetNext()
	}
	if watches {
		ctx, cancel := context.WithTimeout(l.ctx, time.Second)
		stream, err := c.leading().admission.WatchEvents(ctx, request)
		for err == nil {
			var page *pb.ListEventsResponse
			if page, err = stream.Recv(); err == nil {
				take(page)
			}
		}
		cancel()
	}
	ctx, cancel := context.WithTimeout(l.ctx, 2*time.Second)
	defer cancel()
	for {
		sent := l.Now()
		page, err := c.leading().admission.ListEvents(ctx, request)
		if err != nil {
			return err
		}
		stands := page.GetNext() == request.GetAfter() // The previous release never says that a reader has caught up.
		take(page)
		if page.GetCaughtUp() || stands {
			feed.To = sent
			return nil
		}
	}
}
