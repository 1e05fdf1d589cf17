package verdict

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"headroom/verify/audit/history"
)

// keptEvents is how many of its latest events an edge keeps.
const keptEvents = 100_000

// checkFeeds matches an edge's events with the calls on each id that lived wholly within a feed.
func (j *judge) checkFeeds(edge string, stories map[string]story) {
	for _, feed := range j.Feeds {
		if feed.Edge != edge {
			continue
		}
		j.checkSequence(feed)
		j.checkCursor(feed)
		if feed.Whole {
			for _, scope := range j.Network.Scopes() {
				j.checkReread(feed, scope)
			}
		}
		if feed.Whole && len(feed.Events) >= keptEvents {
			feed.From = feed.Events[0].At + j.Skew
		}
		byID := map[string][]history.Event{}
		for _, e := range feed.Events {
			byID[e.Got.ID] = append(byID[e.Got.ID], e)
			if stories[e.Got.ID] == nil && !j.isGateways(edge, e.Got.ID) {
				j.violate(WrongEvents, "%s gave %s for %q, which nobody asked for", edge, e.Kind, e.Got.ID)
			}
		}
		for id, s := range stories {
			undone := slices.ContainsFunc(s, func(op *history.Op) bool { return op.Decided() && j.mayForget(op, &history.Op{Done: feed.To}) })
			if !feed.Scope.Has(id) || s[0].Sent < feed.From || s[0].Sent > feed.To || s[len(s)-1].Sent > s[0].Sent+staysDead || undone {
				continue
			}
			events := byID[id]
			if why := j.checkEvents(s, events, span{feed.From, feed.To}); why != "" {
				var text strings.Builder
				for _, e := range events {
					fmt.Fprintf(&text, "\n        %.3f %s %v", e.At.Seconds(), e.Kind, e.Got)
				}
				j.violate(WrongEvents, "%s %s %s%v%s", edge, id, why, s, text.String())
			}
		}
	}
}

// mayLose reports whether a break between two times may have taken an event of the first.
func (j *judge) mayLose(edge string, made, read time.Duration) bool {
	return j.mayForget(&history.Op{Edge: edge, Sent: made - j.Skew, Done: made + j.Skew}, &history.Op{Done: read})
}

// checkSequence wants each event's number to be one more than the last, and to leap across a break. A tenant sees it skip the others' too.
func (j *judge) checkSequence(feed history.Feed) {
	for i := 1; i < len(feed.Events); i++ {
		a, b := feed.Events[i-1], feed.Events[i]
		across := func(matches func(history.Fault) bool) bool {
			return slices.ContainsFunc(j.losses, func(l *loss) bool {
				return l.edge == feed.Edge && matches(l.Fault) && a.At < l.Ending && l.Ending < b.At
			})
		}
		leaps, mayLeap := b.Sequence > a.Sequence+1, feed.Scope != history.Everybody || across(losesDisk)
		if b.Sequence <= a.Sequence || leaps && !mayLeap || !leaps && across(fences) {
			j.violate(WrongEvents, "%s gave event %d of %.3f after %d of %.3f", feed.Edge, b.Sequence, b.At.Seconds(), a.Sequence, a.At.Seconds())
			return
		}
	}
}

// checkCursor wants a cursor to go on, unless it follows an event of a tail.
func (j *judge) checkCursor(feed history.Feed) {
	if feed.Broken == 0 {
		return
	}
	last := feed.From
	if len(feed.Events) > 0 {
		last = feed.Events[len(feed.Events)-1].At
	}
	if feed.Scope != history.Everybody { // Its cursor has passed others' events since.
		last = max(last, j.lastLoss(feed.Edge, feed.Broken))
	}
	j.Evidence[LostCursors]++
	if !j.mayLose(feed.Edge, last, feed.Broken) {
		j.violate(WrongEvents, "%s must have its events up to %.3f, yet that cursor was out of range at %.2f", feed.Edge, last.Seconds(), feed.Broken.Seconds())
	}
}

// checkReread wants an edge to end with every event that its follower was given, under the same number, but for those of
// a tail. The follower must have had each that survived once, and must have been told if it had one that did not.
func (j *judge) checkReread(whole history.Feed, scope history.Scope) {
	trimmed := len(whole.Events) >= keptEvents
	whole.Events = slices.DeleteFunc(slices.Clone(whole.Events), func(e history.Event) bool { return !scope.Has(e.Got.ID) })
	place := map[uint64]int{}
	for i, e := range whole.Events {
		place[e.Sequence] = i
	}
	last := -1
	for _, feed := range j.Feeds {
		if feed.Edge != whole.Edge || feed.Scope != scope || feed.Whole {
			continue
		}
		// The next break may take a whole incarnation. Its reader must then begin again, and tell repeats by their sequence.
		if len(feed.Events) > 0 && place[feed.Events[0].Sequence] == 0 && slices.ContainsFunc(j.losses, func(l *loss) bool {
			return l.edge == feed.Edge && l.Ending < feed.From && l.safe < j.lastLoss(l.edge, l.Start)
		}) {
			last = -1
		}
		lost := false
		for _, e := range feed.Events {
			i, kept := place[e.Sequence]
			why := ""
			switch {
			case !kept && e.At > whole.To-j.Skew:
				return
			case trimmed && e.Sequence < whole.Events[0].Sequence:
				continue
			case !kept && !j.mayLose(feed.Edge, e.At, whole.To):
				why = "no longer has"
			case !kept:
				lost = true
				continue
			case whole.Events[i] != e:
				why = "has another under the number of"
			case lost:
				why = "let a cursor from a tail go on to"
			case last >= 0 && i != last+1:
				why = "skipped or repeated events before"
			}
			if why != "" {
				j.violate(WrongEvents, "%s %s %v", feed.Edge, why, e)
				return
			}
			last = i
			if e.At < j.lastLoss(feed.Edge, whole.To) {
				j.Evidence[RestoredEvents]++
			}
		}
	}
}

func ends(e history.Event) bool {
	return e.Kind == history.WasReleased || e.Kind == history.Expired
}

// checkEvents wants one life, which passes in order through every state that an answer showed.
func (j *judge) checkEvents(s story, events []history.Event, read span) (why string) {
	called := func(call history.Call) bool {
		return slices.ContainsFunc(s, func(op *history.Op) bool { return op.Call == call && op.Reason != abandoned && mayHaveApplied(op) })
	}
	for i, e := range events {
		switch {
		case (e.Kind == history.Admitted) != (i == 0):
			return "is not admitted once, and first"
		case e.Kind == history.Admitted && !called(history.Reserve), e.Kind == history.WasReleased && !called(history.Release):
			return "has an event that no call explains"
		case e.Kind == history.Dropped:
			return "was dropped on a running edge"
		case ends(e) && i < len(events)-1:
			return "has an event after its end"
		case e.Kind == history.Expired && e.At < e.Got.Expires-rounding:
			return "expired before its time"
		case ends(e) && (e.Got.Terms != events[i-1].Got.Terms || e.Got.Expires != events[i-1].Got.Expires):
			return "ended in a state that no event gave it"
		}
	}
	place := map[*history.Op]int{}
	for _, op := range s {
		if op.Outcome != history.Live || op.Done > read.to {
			continue
		}
		from := 0
		for o, i := range place {
			if precedes(o, op) {
				from = max(from, i)
			}
		}
		i := slices.IndexFunc(events[from:], func(e history.Event) bool {
			e.Got.Unconfirmed = op.Got.Unconfirmed
			if _, sure := j.sureEra(op); !sure { // it may read as stranded for the moment before it moves
				e.Got.Stranded = op.Got.Stranded
			}
			return !ends(e) && e.Got == op.Got
		})
		if i < 0 {
			return fmt.Sprintf("has no event, in its order, for the answer at %.3f", op.Sent.Seconds())
		}
		place[op] = from + i
	}
	if len(place) == 0 {
		return ""
	}
	last := events[len(events)-1]
	released := slices.ContainsFunc(s, func(op *history.Op) bool {
		return op.Outcome == history.Released && op.Done < min(read.to, last.Got.Expires-j.Skew)
	})
	switch {
	case released && last.Kind != history.WasReleased:
		return "was released without an event"
	case !ends(last) && last.Got.Expires+recovery < read.to && j.settled(&history.Op{Sent: read.to, Done: read.to}):
		return "expired without an event"
	}
	j.Evidence[EventLives]++
	return ""
}
