package verdict

import (
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// checkForecasts wants all that was promised past an announced change to fit the link that it will have, and none of it stranded then.
// It judges neither if something may have been admitted before the announcement.
func (j *judge) checkForecasts() {
	j.forecasts = map[time.Duration]level{}
	for _, f := range j.Faults {
		if f.Announced == 0 {
			continue
		}
		holds := j.outlasting(f)
		j.forecasts[f.Began] = sum(holds, whenHeld)
		if f.Announced+recovery+j.Network.MaxTTL > f.Start {
			continue
		}
		top, limit := sum(ordinaryOnes(holds), whenLive).peak(span{0, f.Start}), j.Network.Limit(f.Link, history.Ordinary)
		j.figure("%v: %.2f%% of its room was promised beforehand", f, 100*float64(top.kbps)/float64(limit))
		if top.kbps > limit {
			j.violate(NoRoomKept, "%v: %d kbps were promised past it at %v, where %d fit", f, top.kbps, top.at, limit)
		}
		for _, op := range j.stranded {
			if now, sure := j.sureEra(op); sure && now.from == f.Start {
				j.violate(SlowMove, "%v stranded %s %s: %v", f, op.Edge, op.ID, op)
			}
		}
	}
}

// outlasting gives the holds that will come to a change's link, from when each was granted past it. They are taken from their edges' own links.
func (j *judge) outlasting(f history.Fault) (holds []hold) {
	for _, edge := range j.Network.Edges {
		for _, h := range j.holds[edge.Paths["wide"][0]] {
			i := slices.IndexFunc(h.story, func(op *history.Op) bool { return op.Outcome == history.Live && op.Got.Expires > f.Began+rounding })
			if i >= 0 && slices.Contains(f.Plan.Route(edge.ID, h.path), f.Link) {
				h.live.from, h.held.from = max(h.live.from, h.story[i].Done), max(h.held.from, h.story[i].Sent)
				for _, op := range h.story { // While its path is being changed, it is sure only of its edge's own link.
					if op.Call == history.Modify && mayHaveApplied(op) && op.Sent >= h.live.from {
						h.live.to = min(h.live.to, op.Sent)
					}
				}
				holds = append(holds, h)
			}
		}
	}
	return holds
}

// ahead gives the announced change of a path that a call asks to outlast, if there is one.
func (j *judge) ahead(op *history.Op, path string) (_ history.Fault, binds bool) {
	for _, f := range j.Faults {
		pending := f.Announced != 0 && f.Announced < op.Done && op.Sent < f.Began
		if pending && max(op.Until, op.Done+op.TTL)+j.Skew > f.Began && slices.Contains(f.Plan.Route(op.Edge, path), f.Link) {
			return f, true
		}
	}
	return history.Fault{}, false
}

// owedAhead reports whether a Reserve would outlast a change whose link is 95% promised.
func (j *judge) owedAhead(op *history.Op) bool {
	f, binds := j.ahead(op, op.Asked.Path)
	return binds && j.forecasts[f.Began].peak(span{op.Sent, op.Done}).kbps*100 >= j.Network.Limit(f.Link, op.Tags.Class)*95
}
