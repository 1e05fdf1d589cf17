package check

import (
	"maps"
	"reflect"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// eventRecord is what is known of the events in one incarnation's log. A break keeps those before the tail, with their numbers.
type eventRecord struct {
	shown   map[uint64]shownEvent           // by number
	cursors map[call.EventCursor]*unit.Mark // Each was given out when the log was synced so far.

	readings []reading

	// The events from first to next have been played in order, and live is what they leave.
	first, next uint64
	whole       bool // They begin with the edge's first admit.
	live        map[string]call.Reservation
}

type shownEvent struct {
	call.Event
	saved *unit.Mark
}

// reading says that a process has shown the events before next.
type reading struct {
	next    uint64
	process *process
	written unit.Mark // Its log ended here, but for a frame of that same step.
	settled unit.Mark // It has since confirmed this later frame, or none yet.
}

func newEventRecord() eventRecord {
	return eventRecord{shown: map[uint64]shownEvent{}, cursors: map[call.EventCursor]*unit.Mark{}, live: map[string]call.Reservation{}}
}

func (c *Checker) restoreEvents(in *incarnation, resequenced uint64) {
	v, old := &in.events, &in.parent.events
	maps.Copy(v.shown, old.shown)
	maps.DeleteFunc(v.shown, func(_ uint64, event shownEvent) bool { return !in.holds(event.saved) })
	maps.Copy(v.cursors, old.cursors)
	maps.DeleteFunc(v.cursors, func(_ call.EventCursor, saved *unit.Mark) bool { return !in.holds(saved) })
	if resequenced != 0 {
		c.resequence(in, resequenced)
	}
	if len(v.cursors) > 0 {
		v.first, v.next, v.whole = old.first, old.first, old.whole
		c.play(in)
	}
}

// resequence is for a pair's break whose sequences leap at an event that the log has. All else of those events must stay as it was.
func (c *Checker) resequence(in *incarnation, first uint64) {
	if !slices.ContainsFunc(c.plan.Nodes, func(n plan.Node) bool { return n.IsStandby() && *n.StandbyOf == in.edge.id }) {
		c.Fail(BadEvents, "n%d has never had a standby, but gives its events from %d on new sequences", in.edge.id, first)
	}
	for _, r := range in.parent.events.readings {
		if r.next > first && r.settled != (unit.Mark{}) && in.holds(&r.settled) {
			c.Fail(BadEvents, "n%d gives its events from %d on new sequences, though its log goes on after those before %d were shown", in.edge.id, first, r.next)
		}
	}
	for number, event := range in.events.shown {
		if number >= first {
			event.Sequence = uint64(in.name) + number - first
			in.events.shown[number] = event
		}
	}
	maps.DeleteFunc(in.events.cursors, func(at call.EventCursor, _ *unit.Mark) bool { return at.Next > first })
}

// settleReadings notes how far a process has confirmed its log since it showed events.
func (p *process) settleReadings() {
	readings, saved := p.incarnation.events.readings, p.view.Saved
	for i := len(readings) - 1; i >= 0 && readings[i].settled == (unit.Mark{}); i-- {
		if r := &readings[i]; r.process == p && saved.Reaches(r.written.Plus(2)) {
			r.settled = saved
		}
	}
}

// eventsListed checks that events never change once shown, that each follows from those before
// it, and that a reader who has caught up has heard of all that was acknowledged.
func (c *Checker) eventsListed(o *op, a *call.Answer) {
	v, fromStart := &o.in.events, o.After == call.EventCursor{}
	if a.Outcome == call.OutOfRange && !c.FewEvents && (fromStart || v.cursors[o.After] != nil) {
		c.Fail(BadEvents, "n%d has lost the events after %+v", o.edge.id, o.After)
	}
	if a.Outcome != call.OK {
		return
	}
	page, first := a.Page, a.Page.After.Next-uint64(len(a.Page.Events))
	v.readings = append(v.readings, reading{next: page.After.Next, process: o.process, written: o.process.view.Written})
	if len(page.Gaps) > 0 || c.FewEvents && (fromStart || o.After.Next != first) {
		c.checkThinned(o, page)
		return
	}
	if !fromStart && o.After.Next != first {
		c.Fail(BadEvents, "n%d answers the cursor %+v with %d events up to %+v", o.edge.id, o.After, len(page.Events), page.After)
		return
	}
	if whole := fromStart && !c.FewEvents; len(v.cursors) == 0 || whole && !v.whole {
		v.first, v.next, v.whole, v.live = first, first, whole, map[string]call.Reservation{}
	}
	if !fromStart {
		c.vouchForCursor(o, o.After)
	}
	for i, event := range page.Events {
		c.showEvent(o, first+uint64(i), event)
	}
	c.vouchForCursor(o, page.After)
	c.play(o.in)
	if len(page.Events) != o.Limit && page.After.Next == v.next && v.whole {
		c.compareEvents(o)
	}
}

// vouchForCursor takes an edge's word that a reader who has a cursor, from whichever incarnation, has read only events that its log has.
func (c *Checker) vouchForCursor(o *op, cursor call.EventCursor) {
	if o.in.events.cursors[cursor] != nil {
		return
	}
	for _, other := range o.edge.incarnations {
		if other.events.cursors[cursor] == nil {
			continue
		}
		for _, number := range slices.Sorted(maps.Keys(other.events.shown)) {
			if number < cursor.Next {
				c.showEvent(o, number, other.events.shown[number].Event)
			}
		}
	}
	o.in.events.cursors[cursor] = o.saved
}

// checkThinned checks a page that may lack some of the events between its cursors. Each of those must be a renewal, or lie in a gap that it tells of.
func (c *Checker) checkThinned(o *op, page *call.Page) {
	given := map[uint64]bool{}
	var passed unit.Time
	for i, event := range page.Events {
		c.noteSequence(o, event)
		given[event.Sequence] = true
		if i > 0 && (event.Sequence <= page.Events[i-1].Sequence || event.At < passed) {
			c.Fail(BadEvents, "n%d shows %+v after %+v", o.edge.id, event, page.Events[i-1])
		}
		if !o.edge.mayLieAhead(event) {
			passed = event.At
		}
	}
	for _, event := range o.knownWithin(page) {
		switch told := slices.ContainsFunc(page.Gaps, func(g call.Gap) bool { return g.Has(&event) }); {
		case given[event.Sequence] && told:
			c.Fail(BadEvents, "n%d gives %+v, and tells of the gaps %v", o.edge.id, event, page.Gaps)
		case given[event.Sequence], told, !o.Sees(event.Reservation.Tenant):
		case !o.edge.mayBeRenewal(event):
			c.Fail(BadEvents, "n%d leaves out %+v, which is no renewal", o.edge.id, event)
		}
	}
}

// knownWithin lists the events that readers have had from between a page's cursors, as far as their numbers or their sequences show that.
func (o *op) knownWithin(page *call.Page) (known []call.Event) {
	atOldest := o.After == call.EventCursor{} && !o.PastGaps
	for number := o.After.Next; number < page.After.Next && !atOldest; number++ {
		if shown, ok := o.in.events.shown[number]; ok {
			known = append(known, shown.Event)
		}
	}
	for i := 1; i < len(page.Events); i++ {
		from, to := page.Events[i-1].Sequence, page.Events[i].Sequence
		leapt := to-from > page.After.Next
		for sequence := from + 1; sequence < to && !leapt; sequence++ {
			if event, ok := o.edge.sequences[sequence]; ok {
				known = append(known, event)
			}
		}
	}
	return known
}

// mayBeRenewal reports whether an event is a change, and is not known to have moved its reservation's revision.
func (e *edge) mayBeRenewal(event call.Event) bool {
	for sequence := event.Sequence - 1; event.Kind == call.Changed; sequence-- {
		if before, known := e.sequences[sequence]; !known || before.Reservation.ID == event.Reservation.ID {
			return !known || before.Reservation.Revision == event.Reservation.Revision
		}
	}
	return false
}

func (c *Checker) showEvent(o *op, number uint64, event call.Event) {
	c.noteSequence(o, event)
	if before, again := o.in.events.shown[number]; !again {
		o.in.events.shown[number] = shownEvent{event, o.saved}
	} else if !c.sameEvent(before.Event, event) {
		c.Fail(BadEvents, "event %d of n%d was %+v, and is now %+v", number, o.edge.id, before.Event, event)
	}
}

func (c *Checker) noteSequence(o *op, event call.Event) {
	if before, again := o.edge.sequences[event.Sequence]; again && !c.sameEvent(before, event) {
		c.Fail(BadEvents, "n%d gives one sequence to %+v and to %+v", o.edge.id, before, event)
	}
	o.edge.sequences[event.Sequence] = event
}

func (c *Checker) sameEvent(a, b call.Event) bool {
	// A link may have been renamed since, and a reservation's flags depend on when it is shown.
	for _, r := range []*call.Reservation{&a.Reservation, &b.Reservation} {
		r.Links, r.Unconfirmed, r.Stranded = nil, false, false
	}
	if c.sameClass(a.Reservation.Class, b.Reservation.Class) {
		a.Reservation.Class = b.Reservation.Class
	}
	return reflect.DeepEqual(a, b)
}

// followsInSequence reports whether an event's sequence is one above the last, or has leapt to the time of a break.
func (in *incarnation) followsInSequence(number uint64) bool {
	previous, known := in.events.shown[number-1]
	event := in.events.shown[number]
	if !known || event.Sequence == previous.Sequence+1 {
		return true
	}
	for ; in != nil && event.Sequence > previous.Sequence; in = in.parent {
		if in.broke && event.Sequence == uint64(in.name) {
			return true
		}
	}
	return false
}

// MayBeginAt reports whether an edge's events can begin at a sequence that is far from zero, with none missing before it.
// An edge that has a retired one's id counts from the time of its first start. Each break counts on from its own time, which is later.
func (c *Checker) MayBeginAt(id unit.NodeID, sequence uint64) bool {
	precedes := func(in *incarnation) bool { return in.broke && uint64(in.name) <= sequence }
	return c.plan.ReusesID(id) && !slices.ContainsFunc(c.edge(id).incarnations, precedes)
}

// mayLieAhead reports whether an event may be dated after later ones. Only a guess from a wrong wall clock may.
func (e *edge) mayLieAhead(event call.Event) bool { return event.TimeUnsure && e.wrongWall }

// passedBefore is the time that an event may not be dated before.
func (in *incarnation) passedBefore(number uint64) unit.Time {
	for number--; in.edge.mayLieAhead(in.events.shown[number].Event); number-- {
	}
	return in.events.shown[number].At
}

// play goes through the events that have been shown, as far as they have no gap.
func (c *Checker) play(in *incarnation) {
	v := &in.events
	for ; v.shown[v.next].Kind != 0; v.next++ {
		c.Counts.Events++
		event := v.shown[v.next].Event
		id := event.Reservation.ID
		switch _, live := v.live[id]; {
		case event.At < in.passedBefore(v.next):
			c.Fail(BadEvents, "event %d of n%d is dated before the one that it follows", v.next, in.edge.id)
		case !in.followsInSequence(v.next):
			c.Fail(BadEvents, "event %d of n%d has the sequence %d, after %d", v.next, in.edge.id, event.Sequence, v.shown[v.next-1].Sequence)
		case event.Kind == call.Admitted && live, event.Kind != call.Admitted && !live && v.whole:
			c.Fail(BadEvents, "event %d of n%d, %+v, does not follow from those before it", v.next, in.edge.id, event)
		case event.Kind.Ends():
			delete(v.live, id)
		default:
			v.live[id] = event.Reservation
		}
	}
}

// compareEvents holds what the events leave against what was acknowledged before they were asked for.
func (c *Checker) compareEvents(o *op) {
	v := &o.in.events
	for _, r := range o.in.order {
		got, live := v.live[r.id]
		switch k := r.claim; {
		case k == nil && live && len(r.changes) == 0 && r.ended == nil:
			c.Fail(BadEvents, "the events of n%d leave %s live, which its log cannot have", o.edge.id, r.id)
		case k == nil || k.latest > o.order:
		case r.released && r.ended.order < o.order && live && got.Expires > o.decided.Add(Allowance) && !r.mayBe(call.Reserve, anyTurn):
			c.Fail(BadEvents, "the events of n%d lack the release of %s", o.edge.id, r.id)
		case r.ended != nil || len(r.open) > 0 || o.decided.Add(Allowance) >= k.expires || !live && r.mayBeForfeit():
		case !live || got.Rate != k.rate || got.Expires != k.expires || got.Group != k.group:
			c.Fail(BadEvents, "the events of n%d leave %s as %+v, but it was acknowledged as %+v", o.edge.id, r.id, got, *k)
		}
	}
}
