package verdict

import (
	"fmt"
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// slackLimit is how soon after a clean stop the edge's slack is due back.
const slackLimit = 10 * time.Second

// renewed is when an answer first showed the id ordinary again after a fault that fenced it.
func (s story) renewed(f history.Fault) time.Duration {
	for _, op := range s {
		if fences(f) && changes(op) && op.Outcome == history.Live && !op.Got.Unconfirmed && !op.Original && op.Sent > f.Ending {
			return op.Done
		}
	}
	return history.Never
}

// checkRestored judges an answer that shows a reservation from before a start in doubt. It is
// unconfirmed and unchanged until it is renewed or an operator keeps it, and ordinary from then on.
func (j *judge) checkRestored(s story, op *history.Op, k known) (why string) {
	if k.kept == nil || s[0].Original {
		return ""
	}
	for _, l := range slices.Backward(j.losses) {
		// A call that was sent before the kill may have been answered before it too, however late that was read.
		answeredAfter := l.Ending < op.Done && (op.Got.Unconfirmed || op.Sent > l.Began)
		if l.edge != op.Edge || !answeredAfter {
			continue
		}
		if !fences(l.Fault) || !slices.ContainsFunc(s, func(o *history.Op) bool {
			return o.Outcome == history.Live && o.Sent < l.Began && l.Began < o.Got.Expires && !j.mayForget(o, op)
		}) {
			continue
		}
		end, ended := j.endOfFence(l.Fault, l.edge)
		kept := ended && end.Kind == history.FenceKept
		mayBeOrdinary := kept && end.Start < op.Done || slices.ContainsFunc(s, func(o *history.Op) bool {
			return changes(o) && !precedes(op, o) && l.Began < o.Done && (o.Outcome == history.Uncertain || o.Outcome == history.Live && !o.Got.Unconfirmed)
		})
		// An edge that is catching up again may mark anything as unconfirmed. So may one that waits for a refounded steward's first answer.
		catchingUp := slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
			if f.Kind == history.Refounded {
				return f.Start < op.Done && op.Sent < j.heardBy(f.Ended, op.Edge)
			}
			return f.Kills() && f.Hits(op.Edge) && l.Start < f.Start && f.Start < op.Done && !j.settled(op)
		})
		switch {
		case !op.Got.Unconfirmed && !mayBeOrdinary:
			return "vouches for what it has only from a backup"
		case !op.Got.Unconfirmed && kept && end.Ended < op.Sent:
			j.Evidence[KeptReads]++
		case !op.Got.Unconfirmed && changes(op):
			j.Evidence[Renewals]++
		case !op.Got.Unconfirmed:
		case op.Got.Expires > k.ceiling+rounding || !slices.Contains(k.terms, op.Got.Terms):
			return "changed a restored reservation, and left it unconfirmed"
		case !catchingUp && (kept && end.Ended < op.Sent || s.renewed(l.Fault) < op.Sent):
			return "shows it unconfirmed after it became ordinary"
		}
		break
	}
	return ""
}

// checkDoubt finds an edge in doubt although every start of its had proof.
func (j *judge) checkDoubt() {
	excused := func(edge string, at time.Duration, byEndedFences bool) bool {
		return slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
			end, ended := j.endOfFence(f, edge)
			over := ended && end.Ended+recovery < at && !byEndedFences
			return f.Start < at && (f.Kind == history.Refounded || f.Hits(edge) && (losesDisk(f) && !over || f.Kind == history.Replanned))
		})
	}
	for _, edge := range j.Network.Edges {
		if i := slices.IndexFunc(j.byEdge[edge.ID], func(op *history.Op) bool {
			return op.Outcome == history.DataLoss && !excused(edge.ID, op.Done, true)
		}); i >= 0 {
			j.violate(NeedlessDoubt, "%s lost no disk, yet answered %v", edge.ID, j.byEdge[edge.ID][i])
		} else if i := slices.IndexFunc(j.Edges, func(seen history.EdgeStatus) bool {
			return seen.Edge == edge.ID && seen.Fenced && !excused(edge.ID, seen.Done, false)
		}); i >= 0 {
			j.violate(NeedlessDoubt, "%s was fenced at %.2f, though it had proof of its disk", edge.ID, j.Edges[i].Done.Seconds())
		}
	}
}

// checkRenewalsFirst wants an edge in doubt to renew its restored reservations on a link that carries nothing
// else, if it found room there for as much that is new. None of them ends unrenewed, so all the room is to be kept.
func (j *judge) checkRenewalsFirst(edge string, stories map[string]story) {
	for _, s := range stories {
		var last *history.Op
		for _, op := range s {
			if op.Call == history.Extend && s[0].Asked.Path == history.ByHand {
				last = op
			}
		}
		if last == nil || !j.between(s[0], last, losesDisk) {
			continue
		}
		lost := j.lastLoss(edge, last.Sent)
		overtaken := slices.ContainsFunc(j.byEdge[edge], func(op *history.Op) bool {
			fresh := op.Call == history.Reserve && op.Outcome == history.Live && !op.Got.Unconfirmed && op.Got.Path == history.ByHand
			return fresh && lost < op.Sent && op.Done < last.Sent && last.Done < op.Got.Expires && op.Got.Kbps >= s[0].Asked.Kbps
		})
		switch {
		case overtaken && last.Outcome == history.Live:
			j.Evidence[RenewalsFirst]++
		case overtaken && last.Outcome == history.Rejected:
			j.violate(Refused, "%s admitted new ids, and then had no room to renew %s: %v", edge, last.ID, last)
		}
	}
}

// crashedOutOfReach reports whether f is the crash of one process, well within its horizon, while
// it was cut off or other edges were dead, and with no other trouble about.
func (j *judge) crashedOutOfReach(f history.Fault) bool {
	if f.Label != history.Kill || len(f.Edges) != 1 || j.lastStatus(f.Edges[0], f.Began).Horizons["wide"] < f.Ended+2*j.Network.Lease+recovery {
		return false
	}
	around := 0
	for _, o := range j.Faults {
		switch {
		case o.Start == f.Start || o.Start > f.Ended+recovery || j.fenceEnds(o) < f.Start-recovery:
		case o.Began < f.Start && f.Ended+restartLimit < o.Ending && (o.Kind == history.Cut || o.Kind == history.Crash):
			around++
		default:
			return false
		}
	}
	return around > 0
}

// checkSlack wants a steward to hold no more of the link with room for a cleanly stopped edge than its reservations use.
func (j *judge) checkSlack(f history.Fault) {
	if f.Ending-f.Start <= slackLimit {
		return
	}
	last, stopping := f.Start, span{f.Start - refillLimit, f.Began}
	for _, edge := range f.Edges {
		var unanswered history.Kbps
		for _, op := range j.byEdge[edge] {
			if op.Outcome == history.Uncertain && stopping.has(op.Sent) && slices.Contains(j.linksOf(op), "wide") {
				unanswered += op.Asked.Kbps
			}
		}
		theirs := slices.DeleteFunc(slices.Clone(j.holds["wide"]), func(h hold) bool { return h.edge != edge })
		used := sum(theirs, whenHeld).peak(stopping).kbps + unanswered
		for _, seen := range j.Links {
			if seen.Link == "wide" && f.Start < seen.Sent && seen.Done < f.Ending && seen.Quota[edge] > used {
				last = max(last, seen.Sent)
			}
		}
	}
	j.Evidence[CleanStops]++
	j.within(QuotaStuck, last-f.Start, slackLimit, fmt.Sprintf("%v: its slack was last seen held after", f))
}

// checkRest wants no steward to hold anything for a cleanly stopped edge once its last reservation has expired.
func (j *judge) checkRest(f history.Fault) {
	due := f.Start + slackLimit - recovery
	for _, edge := range f.Edges {
		for _, op := range j.byEdge[edge] {
			switch {
			case op.Sent > f.Began:
			case op.Outcome == history.Live:
				due = max(due, op.Got.Expires)
			case op.Outcome == history.Uncertain:
				due = max(due, op.Until, min(op.Done, f.Began)+op.TTL)
			}
		}
	}
	last, watched := due, false
	for _, seen := range j.Links {
		if due < seen.Sent && seen.Done < f.Ending {
			watched = watched || seen.Sent > due+recovery
			if slices.ContainsFunc(f.Edges, func(edge string) bool { return seen.Quota[edge] > 0 }) {
				last = max(last, seen.Sent)
			}
		}
	}
	if watched {
		j.Evidence[LastExpiries]++
		j.within(QuotaStuck, last-due, recovery, fmt.Sprintf("%v: quota last seen held past its last expiry", f))
	}
}

// checkFork wants the original of a cloned edge to have admitted while unheard, and to stop once it is heard.
func (j *judge) checkFork(f history.Fault) {
	last := f.Ended
	for _, op := range j.byEdge[f.Edges[0]] {
		if op.Original && op.Call == history.Reserve && op.Outcome == history.Live {
			j.Evidence[OriginalAdmits]++
			last = max(last, op.Sent)
		}
	}
	j.within(SlowPlan, last-f.Ended, recovery, fmt.Sprintf("%v: the original's last admit after it could be heard", f))
}
