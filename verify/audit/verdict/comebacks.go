package verdict

import (
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// These checks judge who gets the room beside the fences of the link ByHand, which carries only what a script puts on it.

// lastCalls returns the last call of some kind on each id that lies on ByHand, with the Reserve that began it.
func (j *judge) lastCalls(call history.Call) map[*history.Op]*history.Op {
	last := map[*history.Op]*history.Op{}
	for _, edge := range j.Network.Edges {
		began, latest := map[string]*history.Op{}, map[string]*history.Op{}
		for _, op := range j.byEdge[edge.ID] {
			if began[op.ID] == nil && op.Call == history.Reserve && op.Asked.Path == history.ByHand {
				began[op.ID] = op
			}
			if began[op.ID] != nil && op.Call == call {
				latest[op.ID] = op
			}
		}
		for id, op := range latest {
			last[op] = began[id]
		}
	}
	return last
}

// checkUrgentRenewals wants no urgent reservation refused its renewal after a break, while a lesser one has renewed
// after a break of its own that came while the first one's edge was down.
func (j *judge) checkUrgentRenewals() {
	renewals := j.lastCalls(history.Extend)
	for op, began := range renewals {
		if began.Tags.Class != history.Urgent {
			continue
		}
		for lesser, its := range renewals {
			lost := j.lastLoss(lesser.Edge, lesser.Sent)
			together := slices.ContainsFunc(j.losses, func(l *loss) bool {
				return l.edge == op.Edge && began.Done < l.Start && l.Began <= lost && lost < l.Ending && l.Ending <= op.Done
			})
			if !together || its.Tags.Class == history.Urgent || its.Done > lost || lesser.Outcome != history.Live || its.Asked.Kbps < began.Asked.Kbps {
				continue
			}
			if op.Outcome == history.Rejected {
				j.violate(WrongWay, "%s had no room to renew the urgent %s after a break, and %s renewed the lesser %s: %v", op.Edge, op.ID, lesser.Edge, lesser.ID, op)
			} else {
				j.Evidence[UrgentRenewals]++
			}
			break
		}
	}
}

// checkUnaskedRoom wants an edge that has not broken to find ByHand full only if that is so by its fences,
// by what has asked to go on at other edges since their breaks, and by all else that is held there.
func (j *judge) checkUnaskedRoom() {
	const sampleAge = time.Second
	for op := range j.lastCalls(history.Reserve) {
		if op.Outcome != history.Rejected || op.Reason != "REASON_LINK_FULL" || j.lastLoss(op.Edge, op.Done) != 0 {
			continue
		}
		var taken, unasked, frozen history.Kbps
		for _, h := range j.holds[history.ByHand] {
			lost := j.lastLoss(h.edge, op.Sent)
			asked := slices.ContainsFunc(h.story, func(o *history.Op) bool {
				return o.Done > lost && o.Sent < op.Done && (o.Call == history.Extend || o.Outcome == history.Live && !reads(o))
			})
			switch {
			case !overlapping(op.Sent, op.Done)(h.held):
			case h.asked < lost && !asked:
				unasked += h.kbps
			default:
				taken += h.kbps
			}
		}
		for _, seen := range j.Links {
			if seen.Link == history.ByHand && seen.Sent > op.Sent-sampleAge && seen.Sent < op.Done+sampleAge {
				frozen = max(frozen, seen.FrozenKbps)
			}
		}
		switch limit := j.Network.Limit(history.ByHand, op.Tags.Class); {
		case unasked == 0 || frozen == 0:
		case taken+frozen+op.Asked.Kbps < limit*90/100:
			j.violate(Refused, "%s found %s full with %d kbps taken and %d frozen, beside %d that nobody has asked to renew: %v", op.Edge, history.ByHand, taken, frozen, unasked, op)
		default:
			j.Evidence[UnaskedRoom]++
		}
	}
}
