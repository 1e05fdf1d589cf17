package check

import (
	"reflect"

	"headroom/internal/core/call"
)

// eventRecord is what an edge has shown of one stream of events. A new stream begins whenever
// reservations change without events, as they do in and after a doubt.
type eventRecord struct {
	in    *incarnation          // It was first read from this one.
	shown map[uint64]call.Event // by number
	// The events up to next have been played in order, and live is what they leave.
	next  uint64
	whole bool // they began with the edge's first admit
	live  map[string]call.Reservation

	ends map[*incarnation]streamEnd // Later incarnations have ended the stream here.
}

// streamEnd is where a short page stopped, and when it was asked for.
type streamEnd struct {
	next  uint64
	order turn
}

// oneStream reports whether nothing has happened after which the edge may begin a new stream.
func (e *edge) oneStream() bool { return !e.excused && !e.forfeited && !e.stewardless }

// eventsListed checks that events never change once shown, that each follows from those before
// it, and that a reader who has caught up has heard of all that was acknowledged.
func (c *Checker) eventsListed(o *op, a *call.Answer) {
	if a.Outcome == call.OutOfRange && o.edge.oneStream() && !c.FewEvents {
		c.Fail(BadEvents, "n%d has lost the events after %+v", o.edge.id, o.After)
	}
	if a.Outcome != call.OK || o.unsure || o.process.incarnation != o.in {
		return
	}
	page, first := a.Page, a.Page.After.Next-uint64(len(a.Page.Events))
	stream := page.After.Stream
	v := o.edge.streams[stream]
	if v == nil {
		v = &eventRecord{in: o.in, shown: map[uint64]call.Event{}, next: first, live: map[string]call.Reservation{}, ends: map[*incarnation]streamEnd{}}
		v.whole = !o.edge.excused && !c.FewEvents && o.After == call.EventCursor{}
		o.edge.streams[stream] = v
	}
	if len(o.edge.streams) > 1 && o.edge.oneStream() || o.After != (call.EventCursor{}) && o.After != (call.EventCursor{Stream: stream, Next: first}) {
		c.Fail(BadEvents, "n%d answers the cursor %+v with %d events up to %+v", o.edge.id, o.After, len(page.Events), page.After)
		return
	}
	if end, ended := v.ends[o.in]; ended && end.order < o.order && (first >= end.next || page.After.Next > end.next) {
		c.Fail(BadEvents, "n%d has ended an earlier incarnation's events at %d, but goes on to %+v and does not say out_of_range", o.edge.id, end.next, page.After)
	}
	for i, event := range page.Events {
		number := first + uint64(i)
		// A link may have been renamed since, and a reservation's flags depend on when it is shown.
		event.Reservation.Links, event.Reservation.Unconfirmed, event.Reservation.Stranded = nil, false, false
		before, again := v.shown[number]
		if c.sameClass(before.Reservation.Class, event.Reservation.Class) {
			before.Reservation.Class = event.Reservation.Class
		}
		if again && !reflect.DeepEqual(before, event) {
			c.Fail(BadEvents, "event %d of n%d was %+v, and is now %+v", number, o.edge.id, before, event)
		}
		if v.shown[number] = event; number == v.next {
			c.play(o, v, &event)
		}
	}
	withheld := len(page.Events) > 0 && o.checkingIn // The run's own events wait for every steward.
	if len(page.Events) == o.Limit || page.After.Next != v.next || withheld || !v.whole || o.edge.forfeited {
		return
	}
	if v.in == o.in {
		c.compareEvents(o, v)
		return
	}
	if len(page.Events) == 0 {
		c.Fail(BadEvents, "n%d lets a reader of an earlier incarnation's events believe that it has caught up", o.edge.id)
	}
	v.ends[o.in] = streamEnd{v.next, o.order}
	c.compareFormerEvents(o, v)
}

func (c *Checker) play(o *op, v *eventRecord, event *call.Event) {
	c.Counts.Events++
	id := event.Reservation.ID
	_, live := v.live[id]
	switch previous := v.shown[v.next-1]; {
	case event.At < previous.At:
		c.Fail(BadEvents, "event %d of n%d is dated before the one that it follows", v.next, o.edge.id)
	case event.Kind == call.Admitted && live, event.Kind != call.Admitted && !live && v.whole:
		c.Fail(BadEvents, "event %d of n%d, %+v, does not follow from those before it", v.next, o.edge.id, *event)
	case event.Kind.Ends():
		delete(v.live, id)
	default:
		v.live[id] = event.Reservation
	}
	v.next++
}

// compareEvents holds what the events leave against what was acknowledged before they were asked for.
func (c *Checker) compareEvents(o *op, v *eventRecord) {
	for _, r := range o.in.order {
		got, live := v.live[r.id]
		switch k := r.claim; {
		case k == nil || k.latest > o.order:
		case r.released && r.ended.order < o.order && live && got.Expires > o.decided.Add(Allowance) && !r.mayBe(call.Reserve, anyTurn):
			c.Fail(BadEvents, "the events of n%d lack the release of %s", o.edge.id, r.id)
		case r.ended != nil || len(r.open) > 0 || o.decided.Add(Allowance) >= k.expires:
		case !live || got.Rate != k.rate || got.Expires != k.expires || got.Group != k.group:
			c.Fail(BadEvents, "the events of n%d leave %s as %+v, but it was acknowledged as %+v", o.edge.id, r.id, got, *k)
		}
	}
}

// compareFormerEvents holds what an earlier incarnation's events leave against what that had acknowledged before the last of them.
// Its later events may be lost with its disk, but a power loss takes only those of a run that was never confirmed.
func (c *Checker) compareFormerEvents(o *op, v *eventRecord) {
	reach := v.shown[v.next-1].At
	for _, r := range v.in.order {
		got, live := v.live[r.id]
		switch k := r.claim; {
		case k == nil || r.changed == nil || *r.changed >= reach && (o.edge.damagedAt != 0 || r.changedBy > v.in.confirmedTo):
		case r.released && r.ended.Op == call.Release && live && !r.mayBe(call.Reserve, anyTurn):
			c.Fail(BadEvents, "the earlier events of n%d lack the release of %s", o.edge.id, r.id)
		case r.released || len(r.open) > 0 || reach.Add(Allowance) >= k.expires:
		case !live || got.Rate != k.rate || got.Expires != k.expires || got.Group != k.group:
			c.Fail(BadEvents, "the earlier events of n%d leave %s as %+v, but it was acknowledged as %+v", o.edge.id, r.id, got, *k)
		}
	}
}
