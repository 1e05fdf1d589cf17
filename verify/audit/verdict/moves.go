package verdict

import (
	"slices"
	"strings"
	"time"

	"headroom/verify/audit/history"
)

// sighting is an answer that shows where a reservation lies, with the earliest era that its edge can have followed then.
type sighting struct {
	*history.Op
	links []string
	era   int
	after *sighting // the last that is sure to be earlier, and not forgotten
	wrong Name
	why   string
}

// sightings follows an id through the eras. It must be stranded just when it is off its path's current links.
func (j *judge) sightings(s story) (seen []*sighting) {
	eras := j.eras[s[0].Edge]
	for _, op := range s {
		if op.Outcome != history.Live {
			continue
		}
		now, least := &sighting{Op: op, links: j.linksOf(op)}, 0
		for _, o := range seen {
			if precedes(o.Op, op) && !j.mayForget(o.Op, op) {
				now.after, least = o, max(least, o.era)
			}
		}
		find := func(from int, matches func(route []string) bool) int {
			for i := from; i < len(eras) && eras[i].from <= op.Done; i++ {
				if matches(eras[i].route(op.Edge, op.Got.Path)) {
					return i
				}
			}
			return -1
		}
		explains := func(route []string) bool { return route == nil || slices.Equal(route, now.links) != op.Got.Stranded }
		due := j.firstDue(op)
		if op.Got.Unconfirmed && due == 0 { // it stays where it was while its edge catches up
			now.era, seen = least, append(seen, now)
			continue
		}
		now.era = find(max(least, due), explains)
		switch ever := find(least, explains); {
		case now.era < 0 && op.Got.Stranded:
			now.wrong, now.why = WrongMove, "shows it stranded on its path's current links"
		case ever < 0:
			now.wrong, now.why = WrongMove, "shows it on links that its path had left, or did not have yet"
		case now.era < 0:
			now.wrong, now.why = SlowMove, "shows it off its path's current links, and not stranded"
		case now.moved() && find(least, sameAs(now.links)) < 0:
			now.wrong, now.why = WrongMove, "shows it moved back"
		case now.moved() && op.Got.Stranded: // it moved, and was stranded by a later change
			now.era = max(now.era, find(find(least, sameAs(now.links)), explains))
		}
		now.era, seen = max(now.era, least), append(seen, now)
	}
	return seen
}

func (s *sighting) moved() bool {
	return s.after != nil && s.after.Got.Path == s.Got.Path && !slices.Equal(s.after.links, s.links)
}

// stays gives when an id with the path is sure to have lain on one of its changing links, and when it may have.
func (j *judge) stays(s story, path, link string) (sure, possible []span) {
	edge := s[0].Edge
	eras, seen := j.eras[edge], j.sightings(s)
	// next is the first era, from one on, in which the id may come to the link or leave it.
	next := func(from int, comes bool) int {
		for from < len(eras) {
			if route := eras[from].route(edge, path); route != nil && slices.Contains(route, link) == comes {
				break
			}
			from++
		}
		return from
	}
	begin := func(i int) (at span) {
		if i == len(eras) {
			return span{history.Never, history.Never}
		}
		return span{eras[i].from, history.Never}
	}
	modified := func(during span) bool {
		return slices.ContainsFunc(s, func(op *history.Op) bool {
			return op.Call == history.Modify && mayHaveApplied(op) && op.Sent < during.to && (during.from < op.Done || op.Outcome == history.Uncertain)
		})
	}
	var absent []span
	for i, a := range seen {
		on := a.Got.Path == path && slices.Contains(a.links, link)
		changes := next(a.era, !on)
		stay := span{a.Done, begin(changes).from}
		// One that is seen the same before it can have been moved there and back has not been moved at all.
		for _, b := range seen[i+1:] {
			if changes < len(eras) && b.Got.Path == a.Got.Path && slices.Equal(a.links, b.links) && b.Done < begin(next(changes, on)).from && !modified(span{a.Done, b.Sent}) {
				stay.to = max(stay.to, b.Sent)
			}
		}
		switch {
		case on && a.Got.Unconfirmed && (a.after == nil || a.moved()): // a lost move is undone
		case on:
			sure = append(sure, stay)
		default:
			absent = append(absent, stay)
		}
	}
	from := begin(next(j.firstDue(s[0]), true)).from
	for _, gap := range merged(absent) {
		possible, from = append(possible, span{from, gap.from}), max(from, gap.to)
	}
	return merged(sure), append(possible, span{from, history.Never})
}

// merged gives the same times as spans that do not overlap, in order.
func merged(spans []span) (whole []span) {
	slices.SortFunc(spans, func(a, b span) int { return int(a.from - b.from) })
	for _, s := range spans {
		switch last := len(whole) - 1; {
		case s.from >= s.to:
		case last >= 0 && s.from <= whole[last].to:
			whole[last].to = max(whole[last].to, s.to)
		default:
			whole = append(whole, s)
		}
	}
	return whole
}

// checkRoutes judges where each answer shows a reservation, and by which name.
func (j *judge) checkRoutes(s story) {
	for _, seen := range j.sightings(s) {
		op := seen.Op
		now, sure := j.sureEra(op)
		extended := op.Call == history.Extend && seen.after != nil && op.Got.Stranded && op.Got.Expires > j.know(s, op).ceiling+rounding
		switch {
		case seen.wrong != "":
		case extended && (j.awaitsRoom(op) || j.lostRace(op)):
		case op.Got.Stranded && (op.First || extended):
			seen.wrong, seen.why = WrongMove, "was granted on a link that the edge knows it must leave"
		case sure && op.Got.Renamed != slices.Contains(seen.links, now.plan.Renamed):
			seen.wrong, seen.why = SlowPlan, "shows a link by a name that it does not have"
		}
		if seen.wrong != "" {
			j.violate(seen.wrong, "%s %s: the %s at %.3f %s%v", op.Edge, op.ID, op.Call, op.Sent.Seconds(), seen.why, s)
			return
		}
		if op.Got.Renamed {
			j.Evidence[RenamedReads]++
		}
		if seen.moved() && op.Got.Astray {
			j.Evidence[Moved]++
		} else if seen.moved() {
			j.Evidence[MovesBack]++
		}
		if op.Got.Stranded {
			j.Evidence[Stranded]++
			j.stranded = append(j.stranded, op)
		}
	}
}

// awaitsRoom reports whether a lesser class may still be giving way for a stranded reservation. Such a session must have been
// live on the protection a moment ago, and two of its ttls must not have passed since the cut.
func (j *judge) awaitsRoom(op *history.Op) bool {
	return op.Got.Class == history.Middle && slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
		return f.Kind == history.LinkDown && f.Start < op.Done && slices.Contains(j.linksOf(op), f.Link) && slices.ContainsFunc(j.lesserOn(j.Network.Protect[op.Got.Path]), func(o *history.Op) bool {
			return o.Sent < op.Done && op.Sent < o.Got.Expires+recovery && op.Sent < j.heardBy(f.Began, op.Edge)+2*o.TTL
		})
	})
}

// lostRace reports whether a plan has only just sent an urgent reservation to a link on which its edge finds no room for the class Ordinary.
// Edges do not wait for each other, so others may have moved that class there first.
func (j *judge) lostRace(op *history.Op) bool {
	return op.Got.Class == history.Urgent && slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
		if f.Kind != history.Replanned || f.Start > op.Done || op.Sent > f.Ended+recovery {
			return false
		}
		return slices.ContainsFunc(j.byEdge[op.Edge], func(o *history.Op) bool {
			isFull := o.Reason == "REASON_LINK_FULL" && o.Done > f.Start && o.Sent < op.Done
			return isFull && slices.Contains(f.Plan.Route(op.Edge, op.Got.Path), o.Link) && !slices.Contains(j.linksOf(op), o.Link) && j.sendsLesser(f, o.Link, op.Done)
		})
	})
}

// sendsLesser reports whether a new plan routes over a link any reservation of the class Ordinary that was live between its start and some time.
func (j *judge) sendsLesser(f history.Fault, link string, by time.Duration) bool {
	return slices.ContainsFunc(j.Ops, func(o history.Op) bool {
		isLive := o.Outcome == history.Live && o.Sent < by && o.Got.Expires > f.Start
		return isLive && o.Got.Class == history.Ordinary && slices.Contains(f.Plan.Route(o.Edge, o.Got.Path), link)
	})
}

// lesserOn gives the admits and renewals of the class Ordinary on any of the links.
func (j *judge) lesserOn(links []string) []*history.Op {
	key := strings.Join(links, ",")
	if _, known := j.lesser[key]; !known {
		j.lesser[key] = nil
		for i := range j.Ops {
			o := &j.Ops[i]
			if o.Outcome == history.Live && o.TTL > 0 && o.Got.Class == history.Ordinary && slices.ContainsFunc(j.linksOf(o), func(l string) bool { return slices.Contains(links, l) }) {
				j.lesser[key] = append(j.lesser[key], o)
			}
		}
	}
	return j.lesser[key]
}

// checkMoves finds a reservation left stranded although it is urgent, or its path's current links have long had room,
// or its edge admitted as much there anew.
func (j *judge) checkMoves() {
	held := map[string]level{}
	strandedSince := map[[2]string]*history.Op{}
	for _, op := range j.stranded {
		now, sure := j.sureEra(op)
		route := now.route(op.Edge, op.Got.Path)
		if op.Got.Unconfirmed || !sure || route == nil {
			continue
		}
		roomy := !slices.ContainsFunc(route, func(link string) bool {
			if held[link] == nil {
				held[link] = sum(j.holds[link], whenHeld)
			}
			return !slices.Contains(j.linksOf(op), link) && 2*held[link].peak(span{op.Sent - recovery, op.Done}).kbps > j.Network.Links[link].Capacity
		})
		troubled := slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
			return (f.Silences() || f.Label == history.Slow || f.Kind == history.Refounded) && f.Start < op.Done && op.Sent < j.fenceEnds(f)+recovery
		})
		if !troubled && (roomy || op.Got.Class == history.Urgent) {
			j.violate(SlowMove, "%s %s was left stranded, with room for it: %v", op.Edge, op.ID, op)
		}
		key := [2]string{op.Edge, op.ID}
		since := strandedSince[key]
		strandedSince[key] = op
		// What a fence's end has just confirmed has only now begun the second in which it is to find room.
		justKept := since != nil && slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
			return f.EndsFence() && f.Hits(op.Edge) && f.Overlaps(since.Sent-time.Second, since.Done)
		})
		if since == nil || justKept || since.Sent < now.from || since.Got.Terms != op.Got.Terms {
			continue
		}
		for _, o := range j.byEdge[op.Edge] {
			overtakes := o.First && o.Outcome == history.Live && o.Got.Path == op.Got.Path && o.Got.Group == "" && o.Got.Class == op.Got.Class && o.Got.Kbps >= op.Got.Kbps
			if overtakes && precedes(since, o) && precedes(o, op) {
				j.violate(WrongMove, "%s admitted %s on a path's current links while %s was stranded: %v, then %v, then %v", op.Edge, o.ID, op.ID, since, o, op)
			}
		}
	}
}
