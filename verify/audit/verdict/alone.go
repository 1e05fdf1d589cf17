package verdict

import (
	"fmt"
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// Kinds of evidence about edges that go on alone.
const (
	AloneStarts      = "starts that had to go on alone"
	UnmeasuredStarts = "starts that had to reject and release"
	LapsedLeases     = "calls refused past a lease"
	StoppedAlone     = "clean reboots that had to go on alone"
)

const (
	// witnessWait is how long a trusted edge waits for other nodes after a reboot, and aloneLimit by when it must answer without them.
	witnessWait = 2 * time.Second
	aloneLimit  = 3 * time.Second
)

// mayGoOnAlone reports whether a fault has left an edge with the open log of a trusted disk.
// A clean stop does so only if it reaches nobody. A pair always waits for its home.
func (j *judge) mayGoOnAlone(f, cut history.Fault, edge string) bool {
	open := !f.Stops() || len(cut.Nodes()) == 1 && cut.Began < f.Start
	return f.Kind == history.Crash && open && j.edgeNamed(edge).TrustDisk && j.edgeNamed(edge).Standby == nil
}

// checkLapse wants an edge that has rebooted in a cut to confirm nothing once its lease is over.
func (j *judge) checkLapse(f, cut history.Fault, edge string) {
	if len(cut.Nodes()) > 1 {
		return // It may still reach a steward.
	}
	lapsed := span{max(f.Ending, cut.Began+j.planAt(cut.Start).Lease+j.Skew), cut.Ending}
	calls := slices.Clone(j.byEdge[edge])
	for i := range j.Wishes {
		calls = append(calls, &j.Wishes[i].Op)
	}
	for _, op := range calls {
		switch {
		case op.Edge != edge || !lapsed.has(op.Sent) || !lapsed.has(op.Done):
		case op.Outcome == history.Live && !op.Got.Unconfirmed:
			j.violate(StaleAnswer, "%v: its lease was over by %.3f, yet %s got %v", f, lapsed.from.Seconds(), op.ID, op)
			return
		case op.Reason == history.CatchingUp:
			j.Evidence[LapsedLeases]++
		}
	}
}

func (j *judge) edgeNamed(id string) history.Edge {
	return j.Network.Edges[slices.IndexFunc(j.Network.Edges, func(e history.Edge) bool { return e.ID == id })]
}

// checkAlone judges a trusted edge from its start until its cut ends, if that is well within its lease and no other fault strikes it.
func (j *judge) checkAlone(f, cut history.Fault, edge string) {
	alone := span{f.Ending + aloneLimit, cut.Ending}
	disturbed := slices.ContainsFunc(j.Faults, func(o history.Fault) bool {
		return o.Start != f.Start && o.Start != cut.Start && o.Overlaps(cut.Start-recovery, cut.Ending) && (o.Hits(edge) || o.Kills())
	})
	if disturbed || len(cut.Edges) > 1 || alone.to-alone.from < time.Second || cut.Ending-cut.Start > j.Network.Lease/2 {
		return
	}
	first := func(call history.Call, outcome history.Outcome) time.Duration {
		for _, op := range j.byEdge[edge] {
			if op.Sent > f.Ending && op.Call == call && op.Outcome == outcome && (call != history.Reserve || op.First) {
				return op.Done - f.Ending
			}
		}
		return j.Length
	}
	during := func(op *history.Op) bool { return op.Edge == edge && alone.has(op.Sent) && op.Done < alone.to }
	j.within(SlowRestart, first(history.Release, history.Released), aloneLimit, fmt.Sprintf("%v: first release while cut off", f))
	j.limitP99(fmt.Sprintf("%v: answers alone", f), during)
	if !j.edgeNamed(edge).TrustRTC {
		j.Evidence[UnmeasuredStarts]++
		for _, op := range j.firsts(during) {
			if op.Outcome != history.Rejected || op.Reason != history.CatchingUp {
				j.violate(WrongAnswer, "%v: nothing has measured the downtime, but %s answers %v", f, edge, op)
			}
		}
		return
	}
	j.Evidence[AloneStarts]++
	if f.Stops() {
		j.Evidence[StoppedAlone]++
	}
	j.within(SlowRestart, first(history.Reserve, history.Live), aloneLimit, fmt.Sprintf("%v: first admit while cut off", f))
	j.within(SlowRestart, first(history.Extend, history.Live), aloneLimit, fmt.Sprintf("%v: first renewal while cut off", f))
	var renewals int
	for _, op := range j.byEdge[edge] {
		if during(op) && op.Call == history.Extend && op.Outcome == history.Live {
			renewals++
		} else if during(op) && (op.Outcome == history.Uncertain || op.Reason == history.CatchingUp || op.Got.Unconfirmed || op.Call == history.Extend && op.Outcome == history.Rejected) {
			j.violate(Refused, "%v: %s should have gone on alone, but answers %v", f, edge, op)
		}
	}
	wide := func(op *history.Op) bool { return during(op) && op.Asked.Path == "wide" }
	tries, admits := len(j.firsts(wide)), len(j.firsts(func(op *history.Op) bool { return wide(op) && op.Outcome == history.Live }))
	j.figure("%v: alone, it renewed %d, and admitted %d of %d on a link with room", f, renewals, admits, tries)
	if 2*admits < tries {
		j.violate(StopsCutOff, "%v: alone, it admitted only %d of %d on a link with room", f, admits, tries)
	}
}

// mayBeStarting reports whether a fault had ended or may have restarted a call's edge by the time of its answer.
func (j *judge) mayBeStarting(op *history.Op) bool {
	return slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
		return f.Start < op.Done && (f.Kills() && f.Hits(op.Edge) || f.Kind == history.Refounded || f.Kind == history.Replanned)
	})
}
