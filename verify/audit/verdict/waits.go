package verdict

import (
	"slices"
	"time"

	"headroom/verify/audit/history"
)

const (
	reasonOnItsWay = "REASON_QUOTA_ON_ITS_WAY"
	// wordLasts is how long an edge may go by its steward's word that a link is past 95%, after others have emptied it.
	wordLasts = time.Second
)

// checkWait wants a call that may wait to be answered soon after its time is up. It leaves to checkHaste
// one that is told sooner that quota is on its way, or that is sooner given its second choice.
func (j *judge) checkWait(s story, op *history.Op) {
	fellBack := op.Outcome == history.Live && op.Fallback != 0 && op.Got.Kbps == op.Fallback
	if fellBack {
		j.Evidence[Fallbacks]++
	}
	if op.Wait == 0 {
		return
	}
	j.Evidence[Waits]++
	switch took := op.Done - op.Sent; {
	case !j.settled(op):
	case took > op.Wait+refillLimit:
		j.violate(SlowWait, "%s %s waited %v, and had allowed %v", op.Edge, op.ID, took, op.Wait)
	case took < op.Wait-j.Skew && !op.Repeated && (op.Reason == reasonOnItsWay || fellBack && op == s[0]):
		j.hasty = append(j.hasty, op)
	}
}

// checkHaste lets a call go without its wait only if that is the topology's, and a link of its route has just been past 95%.
// A second choice may also be taken at once if the first cannot fit.
func (j *judge) checkHaste() {
	held := map[string]level{}
	for id := range j.Network.Links {
		held[id] = sum(j.holds[id], whenHeld)
	}
	for _, op := range j.hasty {
		route := j.routeAt(op)
		wasPast := slices.ContainsFunc(route, func(id string) bool {
			return pastPromise(held[id].peak(span{op.Sent - wordLasts, op.Done}).kbps, j.Network.Limit(id, op.Tags.Class))
		})
		switch {
		case op.Wait == j.Network.Wait && wasPast: // The load states no wait that equals the topology's.
			j.Evidence[SkippedWaits]++
		case op.Outcome == history.Rejected:
			j.violate(WrongAnswer, "%s %s did not wait for quota that was on its way: %v", op.Edge, op.ID, op)
		case !j.crossesThin(route) && !j.owedAhead(op) && j.failedBesideRoom(op, route, held):
			j.violate(FalseRejects, "%s %s did not wait for its first choice, which had room: %v", op.Edge, op.ID, op)
		}
	}
}
