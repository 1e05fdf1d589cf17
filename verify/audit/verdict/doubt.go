package verdict

import (
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// confirmed is when an answer first vouched for the id again after a fault that fenced it.
func (s story) confirmed(f history.Fault) time.Duration {
	first := history.Never
	for _, op := range s {
		if fences(f) && vouchesAfter(op, f.Began) {
			first = min(first, op.Done)
		}
	}
	return first
}

func vouchesAfter(op *history.Op, lost time.Duration) bool {
	return op.Outcome == history.Live && !op.Got.Unconfirmed && !op.Original && op.Sent > lost
}

// surelyInDoubt reports whether a call came after a break, and before its fence can have ended.
func (j *judge) surelyInDoubt(op *history.Op) bool {
	return slices.ContainsFunc(j.losses, func(l *loss) bool {
		if l.edge != op.Edge || !fences(l.Fault) || op.Sent < l.Began || op.Done > l.Start+j.planAt(l.Start).MaxTTL {
			return false
		}
		end, ended := j.endOfFence(l.Fault, l.edge)
		return (!ended || op.Done < end.Start) && op.Done < j.lastStatus(l.edge, l.Began).Horizons["wide"]-j.Skew
	})
}

// doubts gives the times in which an edge may have a fence. A steward's outage may lengthen one, as LimitLateQuota says.
func (j *judge) doubts(edge string) (doubts []span) {
	for _, f := range j.Faults {
		end, ended := j.endOfFence(f, edge)
		switch {
		case f.Kind == history.Refounded, f.Hits(edge) && (losesDisk(f) && !ended || f.Kind == history.Replanned):
			doubts = append(doubts, span{f.Start, j.heardBy(j.heardBy(f.Ended, edge)+j.Network.Reach()+j.outage(span{f.Start, j.Length}), edge)})
		case f.Hits(edge) && losesDisk(f):
			doubts = append(doubts, span{f.Start, j.heardBy(end.Ended, edge)})
		}
	}
	return doubts
}

func overlapping(from, to time.Duration) func(span) bool {
	return func(s span) bool { return s.from < to && from < s.to }
}

// checkDoubt finds an edge in doubt with no break to explain it, or after the fence of that has ended.
func (j *judge) checkDoubt() {
	for _, edge := range j.Network.Edges {
		doubts := j.doubts(edge.ID)
		if i := slices.IndexFunc(j.byEdge[edge.ID], func(op *history.Op) bool {
			since := op.Sent
			if op.Revision != 0 { // It stays lost.
				since = 0
			}
			return op.Outcome == history.DataLoss && !slices.ContainsFunc(doubts, overlapping(since, op.Done))
		}); i >= 0 {
			j.violate(NeedlessDoubt, "%s had no fence to bear, yet answered %v", edge.ID, j.byEdge[edge.ID][i])
		} else if i := slices.IndexFunc(j.Edges, func(seen history.EdgeStatus) bool {
			return seen.Edge == edge.ID && seen.Fenced && !slices.ContainsFunc(doubts, overlapping(seen.Done, seen.Done))
		}); i >= 0 {
			j.violate(NeedlessDoubt, "%s was fenced at %.2f, which no fault calls for", edge.ID, j.Edges[i].Done.Seconds())
		}
	}
}

// checkIncarnations wants an edge's answers to name a new incarnation after each break, and at no other time.
func (j *judge) checkIncarnations(edge string) {
	var last *history.Op
	for _, op := range j.byEdge[edge] {
		if op.Outcome != history.Live || op.Original || last != nil && !precedes(last, op) {
			continue
		}
		switch {
		case last == nil:
		case last.Incarnation != op.Incarnation && !j.between(last, op, func(f history.Fault) bool { return losesDisk(f) || f.Kind == history.Replanned }):
			j.violate(NeedlessDoubt, "%s broke between %.3f and %.3f, which no fault calls for", edge, last.Sent.Seconds(), op.Done.Seconds())
		case last.Incarnation == op.Incarnation && slices.ContainsFunc(j.losses, func(l *loss) bool {
			return l.edge == edge && fences(l.Fault) && last.Done < l.Ending && l.Began < op.Sent
		}):
			j.violate(HiddenLoss, "%s named the same incarnation at %.3f as before its break", edge, op.Done.Seconds())
		}
		last = op
	}
}

// withheld is an answer that does not vouch for a live reservation, with the last one that showed it.
type withheld struct {
	op, shown *history.Op
	story     story
}

// checkUnconfirmed lets an edge withhold its word only until it has checked in after a start or a refounding,
// or after a break, on a link that lacks room for what it has restored. Under a fence it may also wait to be asked.
func (j *judge) checkUnconfirmed() {
	held, fenced, starting := map[string]level{}, map[string][]span{}, map[string][]span{}
	for link := range j.Network.Links {
		held[link] = sum(j.holds[link], whenHeld)
	}
	for _, edge := range j.Network.Edges {
		fenced[edge.ID], starting[edge.ID] = j.doubts(edge.ID), j.checkIns(edge.ID)
	}
	for _, w := range j.unconfirmed {
		op := w.op
		during := overlapping(op.Sent, op.Done)
		full := func(link string) bool {
			return j.lacksRoom(link, held[link], span{op.Sent - recovery, op.Done + sampling})
		}
		overdrawn := j.lastLoss(op.Edge, op.Done) != 0 && slices.ContainsFunc(j.linksOf(w.shown), full)
		switch {
		case slices.ContainsFunc(starting[op.Edge], during), j.awaitsNewLink(w):
		case (overdrawn || j.isUnasked(w)) && slices.ContainsFunc(fenced[op.Edge], during):
		case overdrawn && slices.ContainsFunc(j.losses, func(l *loss) bool { return l.edge == op.Edge && l.Label != history.Reboot && l.Start < op.Done }):
			j.Evidence[Overdrafts]++ // A tail may have released what is restored, and returned its quota.
		default:
			j.violate(Unconfirmed, "%s did not vouch for %s: %v", op.Edge, op.ID, op)
		}
	}
}

// isUnasked reports whether a read shows what a break has restored, and no answer has vouched for since.
func (j *judge) isUnasked(w withheld) bool {
	lost := j.lastLoss(w.op.Edge, w.op.Done)
	isNew := w.story[0].Call == history.Reserve && w.story[0].Sent > lost
	return reads(w.op) && lost != 0 && !isNew && !slices.ContainsFunc(w.story, func(earlier *history.Op) bool {
		return vouchesAfter(earlier, lost) && earlier.Done <= w.op.Sent
	})
}

// awaitsNewLink reports whether a renewal was put off for a link that a new plan has just put on its path. The reservation does not lie there yet,
// so the answer casts no doubt on it.
func (j *judge) awaitsNewLink(w withheld) bool {
	op, eras := w.op, j.eras[w.op.Edge]
	for i, now := range eras[1:] {
		if was := eras[i]; now.down == was.down && now.from <= op.Done && op.Sent <= was.to && now.adds(was, op.Edge, op.Link) {
			return op.Call == history.Extend && !slices.Contains(j.linksOf(w.shown), op.Link)
		}
	}
	return false
}

// lacksRoom reports whether a link's reservations and frozen quota took 95% of it at some time, or may have.
func (j *judge) lacksRoom(link string, held level, during span) bool {
	room := j.Network.Limit(link, history.Ordinary)*95/100 - held.peak(during).kbps
	return room <= 0 || slices.ContainsFunc(j.Links, func(seen history.LinkStatus) bool {
		return during.has(seen.Sent) && seen.Link == link && (seen.FrozenKbps >= room || seen.Unknown != nil)
	}) || slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
		return f.Kind == history.Lowered && (f.Link == link || f.UpTo != 0) && f.Overlaps(during.from, during.to)
	})
}

// checkIns gives the times in which some steward may have yet to check an edge in.
func (j *judge) checkIns(edge string) (spans []span) {
	for _, f := range j.Faults {
		switch {
		case f.Kind == history.Refounded:
			spans = append(spans, span{f.Start, j.heardBy(f.Ended, edge)})
		case j.Network.PairOf(f.Half) == edge:
			if from, to := j.lastOfSparedRun(f), j.heardBy(f.Began+takeoverLimit, edge); from < to {
				spans = append(spans, span{from, to})
			}
		case f.Kills() && f.Hits(edge):
			spans = append(spans, span{f.Start, j.heardBy(j.firstAnswer(f, edge), edge)})
		}
	}
	return spans
}
