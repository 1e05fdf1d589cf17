package verdict

import (
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// This file judges the room that is kept ahead of an announced change of routes.

const (
	reasonKept = "REASON_KEPT"
	// Edges learn of each other's promises a moment late, so together they may pass a link's room by this many hundredths.
	overshoot = 3
	// Room stays kept for this long after the change, while the reservations move.
	lingers = 3*time.Second + recovery
)

// forecast is what was promised past an announced change, on the link that it fills.
type forecast struct {
	history.Fault
	held level
}

// checkForecasts wants nothing new admitted past an announced change while the link that it will have is full for then,
// and nothing refused for it otherwise.
func (j *judge) checkForecasts() {
	for _, f := range j.Faults {
		if f.Announced == 0 {
			continue
		}
		holds := j.outlasting(f)
		j.forecasts = append(j.forecasts, forecast{f, sum(holds, whenHeld)})
		ordinary, limit := sum(ordinaryOnes(holds), whenLive), j.Network.Limit(f.Link, history.Ordinary)
		j.figure("%v: at most %.1f%% of its room was promised beforehand", f, 100*float64(ordinary.peak(span{0, f.Start}).kbps)/float64(limit))
		j.checkAdmitsAhead(f, ordinary, limit, func(class string) bool { return class != history.Urgent })
		j.checkAdmitsAhead(f, sum(holds, whenLive), j.Network.Links[f.Link].Capacity, func(string) bool { return true })
	}
	for _, k := range j.keptAhead {
		if !j.owes(k) {
			j.violate(Refused, "%s %s was refused for a planned outage that has room for it: %v", k.op.Edge, k.op.ID, k.op)
		}
	}
}

// checkAdmitsAhead holds the new reservations of some classes to the room that they will have.
func (j *judge) checkAdmitsAhead(f history.Fault, live level, room history.Kbps, binds func(class string) bool) {
	for i := range j.Ops {
		op := &j.Ops[i]
		isNew := op.First && op.Outcome == history.Live && op.Got.Group == "" && binds(op.Got.Class) && op.Got.Expires > f.Began+j.Skew
		if !isNew || op.Done > f.Start || op.Sent < f.Announced+time.Second || !slices.Contains(f.Plan.Route(op.Edge, op.Got.Path), f.Link) || j.disturbed(op) {
			continue
		}
		if promised := live.peak(span{op.Sent, op.Sent}).kbps; promised*100 > room*(100+overshoot) {
			j.violate(WrongWay, "%v: %d kbps were promised past it, where %d fit, and yet: %v", f, promised, room, op)
			return
		}
	}
}

// disturbed reports whether a node was down or out of reach around a call, so that its edge may not have heard the others' promises.
func (j *judge) disturbed(op *history.Op) bool {
	return slices.ContainsFunc(j.Faults, func(f history.Fault) bool { return f.Silences() && f.Overlaps(op.Sent-recovery, op.Done) })
}

// outlasting gives the holds whose paths will cross a change's link, from when each was promised past it. They are taken from their edges' own links.
func (j *judge) outlasting(f history.Fault) (holds []hold) {
	for _, edge := range j.Network.Edges {
		for path := range edge.Paths {
			route := f.Plan.Route(edge.ID, path)
			if !slices.Contains(route, f.Link) {
				continue
			}
			for _, h := range j.holds[route[0]] {
				past := func(by time.Duration) int {
					return slices.IndexFunc(h.story, func(op *history.Op) bool { return op.Outcome == history.Live && op.Got.Expires > f.Began+by })
				}
				maybe, surely := past(-j.Skew), past(j.Skew)
				if maybe < 0 || h.path != path {
					continue
				}
				h.held.from = max(h.held.from, h.story[max(maybe-1, 0)].Sent) // The answer that extended it may have been lost.
				if h.live.from = max(h.live.from, h.story[max(surely, 0)].Done); surely < 0 || slices.ContainsFunc(h.story, isModify) {
					h.live = span{} // While its path is being changed, it is sure only of its edge's own link.
				}
				holds = append(holds, h)
			}
		}
	}
	return holds
}

func isModify(op *history.Op) bool { return op.Call == history.Modify }

// keptAhead is a refusal that only an announced change can justify, with the terms that it is about.
type keptAhead struct {
	op          *history.Op
	path, class string
	kbps        history.Kbps
	until       time.Duration
}

func askedBy(op *history.Op) keptAhead {
	return keptAhead{op, op.Asked.Path, op.Tags.Class, op.Asked.Kbps, max(op.Until, op.Done+op.TTL)}
}

// deferKept leaves a refusal to checkForecasts, if it says that the link of an announced change is kept. An urgent call's renewal is never refused so.
func (j *judge) deferKept(s story, op *history.Op) (deferred bool) {
	k := askedBy(op)
	if last := s.lastShown(op); op.Call == history.Extend && last != nil {
		k.path, k.class, k.kbps = last.Got.Path, last.Got.Class, last.Got.Kbps
	}
	announced := func(f history.Fault) bool { return f.Announced != 0 && f.Link == op.Link }
	deferred = op.Reason == reasonKept && slices.ContainsFunc(j.Faults, announced) && (op.Call != history.Extend || k.class != history.Urgent)
	if deferred {
		j.keptAhead = append(j.keptAhead, k)
	}
	return deferred
}

// owes reports whether some terms would outlast a change for which a link of their path is 95% promised.
func (j *judge) owes(k keptAhead) bool {
	return slices.ContainsFunc(j.forecasts, func(f forecast) bool {
		op := k.op
		pending := f.Announced < op.Done && op.Sent < f.Began+lingers && slices.Contains(f.Plan.Route(op.Edge, k.path), f.Link)
		promised := f.held.peak(span{op.Sent - time.Second, op.Done}).kbps + k.kbps
		named := op.Outcome != history.Rejected || op.Link == f.Link
		return pending && named && k.until+j.Skew > f.Began && promised*100 >= j.Network.Limit(f.Link, k.class)*95
	})
}

// owedAhead reports whether a first Reserve was rightly refused, or given a lesser option, for an announced change.
func (j *judge) owedAhead(op *history.Op) bool {
	fellBack := op.Outcome == history.Live && op.Got.Kbps < op.Asked.Kbps
	return (op.Reason == reasonKept || fellBack) && j.owes(askedBy(op))
}
