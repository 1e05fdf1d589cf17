package verdict

import (
	"fmt"
	"slices"
	"strings"

	"headroom/verify/audit/history"
)

// checkFeeds matches an edge's events with the calls on each id that lived wholly within a feed.
func (j *judge) checkFeeds(edge string, stories map[string]story) {
	for _, feed := range j.Feeds {
		if feed.Edge != edge {
			continue
		}
		until, intact := feed.To, feed.To
		for _, l := range j.losses {
			if l.edge == edge && l.Ended+recovery > feed.From {
				until = min(until, l.Start)
			}
			if l.edge == edge && l.Began > feed.From {
				intact = min(intact, l.Start)
			}
		}
		if feed.Broken != 0 && !slices.ContainsFunc(j.losses, func(l loss) bool { return l.edge == edge && l.Overlaps(feed.From-recovery, feed.Broken) }) {
			j.violate(WrongEvents, "%s lost no disk, yet its cursor was out of range at %.2f", edge, feed.Broken.Seconds())
		}
		byID := map[string][]history.Event{}
		for _, e := range feed.Events {
			byID[e.Got.ID] = append(byID[e.Got.ID], e)
			if stories[e.Got.ID] == nil {
				j.violate(WrongEvents, "%s gave %s for %q, which nobody asked for", edge, e.Kind, e.Got.ID)
			}
		}
		for id, s := range stories {
			if why := j.checkFenceEvents(s, byID[id], span{feed.From, intact}); why != "" {
				j.violate(WrongEvents, "%s %s %s%v\n        %v", edge, id, why, s, byID[id])
			}
			if s[0].Sent < feed.From || s[0].Sent > until || s[len(s)-1].Sent > s[0].Sent+staysDead {
				continue
			}
			events := slices.DeleteFunc(byID[id], func(e history.Event) bool { return e.At > until+j.Skew && until < feed.To })
			if why := j.checkEvents(s, events, span{feed.From, until}); why != "" {
				var text strings.Builder
				for _, e := range events {
					fmt.Fprintf(&text, "\n        %.3f %s %v", e.At.Seconds(), e.Kind, e.Got)
				}
				j.violate(WrongEvents, "%s %s %s%v%s", edge, id, why, s, text.String())
			}
		}
	}
}

func ends(e history.Event) bool {
	return e.Kind == history.WasReleased || e.Kind == history.Expired || e.Kind == history.Dropped
}

// checkFenceEvents wants an event when the end of a fence drops or keeps a restored reservation, and no other drop.
func (j *judge) checkFenceEvents(s story, events []history.Event, read span) (why string) {
	has := func(kinds ...string) bool {
		return slices.ContainsFunc(events, func(e history.Event) bool {
			return slices.Contains(kinds, e.Kind) && (e.Kind == history.Dropped || !e.Got.Unconfirmed)
		})
	}
	explained := false
	for _, f := range j.Faults {
		if !f.EndsFence() || !f.Hits(s[0].Edge) {
			continue
		}
		explained = explained || f.Kind == history.FenceEnded && s[0].Sent < f.Start
		restored := slices.ContainsFunc(s, func(op *history.Op) bool {
			return op.Outcome == history.Live && op.Got.Unconfirmed && read.from < op.Sent && op.Done < f.Start && f.Ended+j.Skew < op.Got.Expires
		})
		touched := slices.ContainsFunc(s, func(op *history.Op) bool {
			return (changes(op) || op.Call == history.Release && op.Reason != dropped) && mayHaveApplied(op) && op.Sent < f.Ended && j.lastLoss(op.Edge, f.Start) < op.Done
		})
		switch {
		case !restored || touched || f.Ended+recovery > read.to || j.lastLoss(s[0].Edge, f.Start) < s[0].Sent:
		case f.Kind == history.FenceEnded && (!has(history.Dropped) || events[len(events)-1].Kind != history.Dropped):
			return "was dropped with a fence, and that is not its last event"
		case f.Kind == history.FenceEnded:
			j.Evidence[DropEvents]++
		case !has(history.Changed):
			return "was kept without an event"
		default:
			j.Evidence[KeepEvents]++
		}
	}
	if has(history.Dropped) && !explained {
		return "was dropped, though no operator ended its fence"
	}
	return ""
}

// checkEvents wants one life, which passes in order through every state that an answer showed.
func (j *judge) checkEvents(s story, events []history.Event, read span) (why string) {
	called := func(call history.Call) bool {
		return slices.ContainsFunc(s, func(op *history.Op) bool { return op.Call == call && op.Reason != dropped && mayHaveApplied(op) })
	}
	for i, e := range events {
		switch {
		case (e.Kind == history.Admitted) != (i == 0):
			return "is not admitted once, and first"
		case e.Kind == history.Admitted && !called(history.Reserve), e.Kind == history.WasReleased && !called(history.Release):
			return "has an event that no call explains"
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
		return op.Outcome == history.Released && op.Reason != dropped && op.Done < min(read.to, last.Got.Expires-j.Skew)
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
