package verdict

import (
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// checkTails wants each break to have cut an edge's history at one point: nothing survives that was
// sent after the answer to something that is undone.
func (j *judge) checkTails(edge string, stories map[string]story) {
	for _, l := range j.losses {
		if l.edge != edge {
			continue
		}
		// Only one run is judged, by the next, so that no other break comes between.
		runs := span{0, history.Never}
		for _, o := range j.losses {
			if o.edge == edge && o.Start < l.Start {
				runs.from = o.Began
			} else if o.edge == edge && o.Start > l.Start {
				runs.to = min(runs.to, o.Ending)
			}
		}
		var reach time.Duration
		var kept, lost story
		for _, s := range stories {
			if s[0].Original || s[0].Sent < runs.from {
				continue
			}
			before, after := s.around(l, runs.to)
			for _, seen := range after {
				if at := j.undone(before, seen); at < l.cut {
					l.cut, lost = at, s
				}
				if at := before.lastKept(seen); at > reach {
					reach, kept = at, s
				}
			}
		}
		if l.cut < reach {
			j.violate(TornTail, "%v undid an answer of %.3f, and kept a call of %.3f:\n      %s%v\n      %s%v", l.Fault, l.cut.Seconds(), reach.Seconds(), lost[0].ID, lost, kept[0].ID, kept)
		} else if lost != nil && kept != nil {
			j.Evidence[Tails]++
			j.figure("%v: the log of %s ends %v before the loss, give or take %v", l.Fault, edge, rounded(l.crash-(l.cut+reach)/2), rounded((l.cut-reach)/2))
		}
	}
}

// around gives the calls before a loss, and the answers after it which no later call can have affected.
func (s story) around(l *loss, until time.Duration) (before, after story) {
	for _, op := range s {
		if !reads(op) && mayHaveApplied(op) && op.Done > l.Ending && op.Reason != abandoned {
			until = min(until, op.Sent)
		}
	}
	for _, op := range s {
		if op.Sent <= l.Began {
			before = append(before, op)
		} else if op.Done < until && (op.Outcome == history.Live || op.Call == history.Get && op.Outcome == history.DataLoss) {
			after = append(after, op)
		}
	}
	return before, after
}

// undone is the time of the first answer that a later one shows to be lost.
func (j *judge) undone(before story, seen *history.Op) time.Duration {
	first := history.Never
	releasing := slices.ContainsFunc(before, func(op *history.Op) bool { return op.Call == history.Release && mayHaveApplied(op) })
	admit := slices.IndexFunc(before, func(op *history.Op) bool { return op.Outcome == history.Live })
	for i, op := range before {
		var lost bool
		switch {
		case seen.Outcome != history.Live:
			lost = i == admit && !releasing && seen.Done < op.Got.Expires-j.Skew
		case op.Outcome == history.Live:
			lost = seen.Got.Expires < op.Got.Expires || seen.Got.Revision < op.Got.Revision
		default:
			lost = op.Outcome == history.Released
		}
		if lost {
			first = min(first, op.Done)
		}
	}
	return first
}

// lastKept is the earliest that the call can have been sent which gave the terms that an answer shows.
func (s story) lastKept(seen *history.Op) time.Duration {
	for _, op := range s {
		if seen.Outcome == history.Live && mayHaveApplied(op) && slices.Contains(op.Choices(), seen.Got.Terms) {
			return op.Sent
		}
	}
	return 0
}

// source is the first answer that showed the revision which a call names, or nil.
func (s story) source(op *history.Op) *history.Op {
	for _, o := range s {
		if op.Revision != 0 && o.Outcome == history.Live && !reads(o) && o.Got.Revision == op.Revision {
			return o
		}
	}
	return nil
}

func (j *judge) mayNameLost(s story, op *history.Op) bool {
	source := s.source(op)
	return source != nil && j.mayForget(source, op)
}

// checkRevision wants a caller who names a revision to be told if a tail took it, and to be let in again if that took its admit.
func (j *judge) checkRevision(s story, op *history.Op, k known) (Name, string) {
	source := s.source(op)
	if source == nil {
		return "", ""
	}
	tookAllFrom := func(sent time.Duration) bool {
		return slices.ContainsFunc(j.losses, func(l *loss) bool {
			return l.edge == op.Edge && l.cut < sent && source.Sent < l.Began && l.Began < op.Sent
		})
	}
	readmits := op.Call == history.Reserve && tookAllFrom(s.firstTry().Sent)
	switch {
	case changes(op) && op.Outcome != history.DataLoss && tookAllFrom(s.lastKept(source)):
		return HiddenLoss, "names a revision that is undone, and is not told so"
	case op.Outcome == history.Aborted && !j.between(source, op, losesDisk):
		return WrongAnswer, "named the reservation's revision"
	case readmits && op.Outcome == history.DataLoss && !k.releasing && op.Done < source.Got.Expires-j.Skew && source.Call == history.Reserve:
		return Refused, "asks again for an admit that is undone, and is turned away for good"
	case readmits && op.Outcome == history.Live:
		j.Evidence[Readmits]++
	}
	return "", ""
}
