package verdict

import (
	"fmt"
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// abandoned is the Reason of a Release that nobody sent. It stands for the end of a lost reservation's traffic.
const abandoned = "abandoned"

func abandon(s story, at time.Duration) *history.Op {
	return &history.Op{Call: history.Release, Edge: s[0].Edge, ID: s[0].ID, Sent: at, Done: at, Outcome: history.Uncertain, Reason: abandoned}
}

// endOfFence finds the operator's end to the fence that a lost disk began on an edge.
func (j *judge) endOfFence(lost history.Fault, edge string) (end history.Fault, ok bool) {
	for _, f := range j.Faults {
		stays := f.Label == history.KeepLatest && j.lastLoss(edge, f.Start) > lost.Began
		if f.EndsFence() && f.Start > lost.Ended && f.Hits(edge) && !stays {
			return f, f.Start < lost.Ended+j.Network.Reach()
		}
	}
	return end, false
}

func makesFence(f history.Fault) bool { return losesDisk(f) || f.Kind == history.Refounded }

// fenceEnds is when the fault is over, with any fence that it made.
func (j *judge) fenceEnds(f history.Fault) time.Duration {
	if !makesFence(f) {
		return f.Ended
	}
	if f.Kind == history.Refounded {
		return f.Ended + j.Network.Reach()
	}
	last := f.Ended
	for _, edge := range f.Edges {
		end, ok := j.endOfFence(f, edge)
		if !ok {
			return f.Ended + j.Network.Reach()
		}
		last = max(last, end.Ended)
	}
	return last
}

// withAbandons ends the traffic of what a tail may have admitted or changed, when an operator attests that by ending its fence.
// That leaves all that the edge must have restored, or has shown since.
func (j *judge) withAbandons(s story) story {
	for _, l := range j.losses {
		inTail := slices.ContainsFunc(s, func(op *history.Op) bool { return op.Outcome == history.Live && !reads(op) && l.mayTake(op) })
		if !inTail {
			continue
		}
		end, ok := j.endOfFence(l.Fault, l.edge)
		if ok && !slices.ContainsFunc(s, func(op *history.Op) bool {
			return op.Outcome == history.Live && l.Began < op.Sent && op.Sent < end.Start
		}) {
			s = append(s, abandon(s, end.Start))
		}
	}
	return s
}

// checkUnfenced times how long stewards show a fence after an operator has ended it.
func (j *judge) checkUnfenced(f history.Fault) {
	if j.checkEarlierStays(f) {
		return
	}
	until, last, fenced := history.Never, f.Ended, false
	for _, o := range j.Faults {
		if o.Start > f.Start && o.Silences() {
			until = min(until, o.Start)
		}
	}
	for _, seen := range j.Links {
		if slices.ContainsFunc(seen.Fenced, f.Hits) && seen.Done < until {
			last, fenced = max(last, seen.Sent), fenced || seen.Sent > f.Start-refillLimit
		}
	}
	if !fenced {
		j.violate(Empty, "%v: no steward showed a fence", f)
	}
	j.within(QuotaStuck, last-f.Ended, recovery, fmt.Sprintf("%v: quota last seen frozen after it", f))
}

// checkRefounded wants a baton of the new steward passed on soon after its fence is due to end, and both of its edges take new ids.
// If it is refounded again before then, the later fence is the one to time.
func (j *judge) checkRefounded(f history.Fault) {
	if j.Network.Links[f.Link].Baton == nil || slices.ContainsFunc(j.Faults, func(o history.Fault) bool {
		return o.Kind == history.Refounded && o.Link == f.Link && f.Ended < o.Start && o.Start < j.fenceEnds(f)
	}) {
		return
	}
	first := j.Length
	for _, at := range j.handovers(f.Link) {
		if at > f.Ended {
			first = min(first, at)
		}
	}
	if first < j.Length {
		j.Evidence[Refoundings]++
	}
	j.within(QuotaStuck, first-f.Ended, j.fenceEnds(f)-f.Ended+recovery, fmt.Sprintf("%v: first transfer after it", f))
}

// checkEarlierStays reports whether the command had to leave a fence of an earlier start, and wants the stewards to go on showing that.
func (j *judge) checkEarlierStays(f history.Fault) (left bool) {
	for _, l := range j.losses {
		stands := span{f.Ended, l.Start + j.Network.MaxTTL}
		if end, ok := j.endOfFence(l.Fault, l.edge); ok {
			stands.to = min(stands.to, end.Start)
		}
		if !f.Hits(l.edge) || l.Start > f.Start || stands.from >= stands.to {
			continue
		}
		left = true
		for _, seen := range j.Links {
			if seen.Link != "wide" || !stands.has(seen.Sent) || !stands.has(seen.Done) {
				continue
			}
			if !slices.Contains(seen.Fenced, l.edge) {
				j.violate(EarlyReclaim, "%v: the fence of %v was gone at %.2f", f, l.Fault, seen.Sent.Seconds())
				break
			}
			j.Evidence[EarlierFences]++
		}
	}
	return left
}

// checkUnknown wants a link to grant nothing while its steward does not know what an edge holds. One transfer
// of a baton may use quota that was granted before, but a second needs a grant.
func (j *judge) checkUnknown() {
	for id, link := range j.Network.Links {
		handovers, since := j.handovers(id), history.Never
		for _, seen := range j.Links {
			switch {
			case seen.Link != id || link.Baton == nil:
			case seen.Unknown == nil:
				since = history.Never
			default:
				since = min(since, seen.Done)
				j.Evidence[UnknownWindows]++
				unknown := span{since, seen.Sent}
				if i := slices.IndexFunc(handovers, unknown.has); i >= 0 && i+1 < len(handovers) && unknown.has(handovers[i+1]) {
					j.violate(EarlyReclaim, "%s was granted at %.2f, while the holdings of %v were unknown", id, handovers[i+1].Seconds(), seen.Unknown)
					since = history.Never
				}
			}
		}
	}
}
