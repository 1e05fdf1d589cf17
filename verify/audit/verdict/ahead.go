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
)

// forecast is what was promised past an announced change, on the link that it fills.
type forecast struct {
	history.Fault
	held level
}

// checkForecasts wants nothing new admitted past an announced change while the link that it will have is full for then.
func (j *judge) checkForecasts() {
	for _, f := range j.Faults {
		if f.Announced == 0 {
			continue
		}
		holds := j.outlasting(f)
		j.forecasts = append(j.forecasts, forecast{f, sum(holds, whenHeld)})
		live, capacity := sum(holds, whenLive), j.Network.Links[f.Link].Capacity
		j.figure("%v: at most %.1f%% of its room was promised beforehand", f, 100*float64(live.peak(span{0, f.Start}).kbps)/float64(capacity))
		for i := range j.Ops {
			op := &j.Ops[i]
			isNew := op.First && op.Outcome == history.Live && op.Got.Group == "" && op.Got.Expires > f.Began+j.Skew
			if !isNew || op.Done > f.Start || op.Sent < f.Announced+time.Second || !slices.Contains(f.Plan.Route(op.Edge, op.Got.Path), f.Link) || j.disturbed(op) {
				continue
			}
			if promised := live.peak(span{op.Sent, op.Sent}).kbps; promised*100 > capacity*(100+overshoot) {
				j.violate(WrongWay, "%v: %d kbps were promised past it, where %d fit, and yet: %v", f, promised, capacity, op)
				break
			}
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

// owedAhead reports whether a request was told that a link is kept, and would outlast a change for which that link is 95% promised.
func (j *judge) owedAhead(op *history.Op) bool {
	return op.Reason == reasonKept && slices.ContainsFunc(j.forecasts, func(f forecast) bool {
		pending := op.Link == f.Link && f.Announced < op.Done && op.Sent < f.Began+recovery
		promised := f.held.peak(span{op.Sent - time.Second, op.Done}).kbps + op.Asked.Kbps
		return pending && max(op.Until, op.Done+op.TTL)+j.Skew > f.Began && promised*100 >= j.Network.Limit(f.Link, op.Tags.Class)*95
	})
}
