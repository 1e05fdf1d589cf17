package verdict

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"headroom/verify/audit/history"
)

const (
	answerLimit  = 5 * time.Millisecond
	refillLimit  = time.Second
	stallLimit   = time.Second
	restartLimit = time.Second
	// On steward machines refills resume within 300 ms. A baton is held for 100 ms, and asked for every 25 ms.
	machineRefillLimit = (300 + 125) * time.Millisecond
	// quickSync is the slowest p99 of the disk under which promise 3 is held to apply.
	quickSync = 2500 * time.Microsecond
)

func percentile(times []time.Duration, p int) time.Duration {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[(len(times)-1)*p/100]
}

// firsts are the chosen first requests.
func (j *judge) firsts(chosen func(*history.Op) bool) (ops []*history.Op) {
	for i := range j.Ops {
		if op := &j.Ops[i]; op.First && chosen(op) {
			ops = append(ops, op)
		}
	}
	return ops
}

// latencies are those of the chosen first requests, from when each was due.
func (j *judge) latencies(chosen func(*history.Op) bool) (times []time.Duration) {
	for _, op := range j.firsts(chosen) {
		times = append(times, op.Done-op.Due)
	}
	return times
}

func (j *judge) limitP99(what string, chosen func(*history.Op) bool) {
	j.limitTimes(what, j.latencies(chosen))
	j.compareWithMachine(j.firsts(chosen))
}

// limitTimes holds answers to 5 ms, unless the disk was measured to be slower than the promise assumes.
func (j *judge) limitTimes(what string, times []time.Duration) {
	what = fmt.Sprintf("%s: p50 %v, p99", what, rounded(percentile(times, 50)))
	if sync := percentile(j.Syncs, 99); sync > quickSync {
		j.figure("%s: %v (NOT JUDGED: the disk's own p99 was %v)", what, rounded(percentile(times, 99)), rounded(sync))
		return
	}
	j.Evidence[LatenciesJudged]++
	j.within(SlowAnswers, percentile(times, 99), answerLimit, what)
}

func (j *judge) checkLatency() {
	j.limitP99("settled answers", j.settled)
	var delays []time.Duration
	for _, op := range j.firsts(j.settled) {
		delays = append(delays, op.Sent-op.Due)
	}
	j.figure("of which the load's own delay in sending: p99 %v", rounded(percentile(delays, 99)))
}

// checkStalls wants an edge that runs unharmed to go on answering, whatever has befallen the others.
func (j *judge) checkStalls() {
	for _, edge := range j.Network.Edges {
		if i := slices.IndexFunc(j.byEdge[edge.ID], func(op *history.Op) bool {
			return op.First && op.Done-op.Sent > stallLimit && !slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
				harms := f.Kills() || f.Kind == history.Pause || f.Kind == history.Degrade && f.Label != history.Slow
				if j.mayHoldUp(f, op) {
					return true
				}
				if f.Kills() && f.Hits(edge.ID) && edge.Standby != nil { // A call waits for either half to lead, which takes a check-in.
					f.Ended = max(f.Ended, min(j.firstAnswer(f, edge.ID), j.heardBy(f.Ended, edge.ID)))
				}
				return (harms && f.Hits(edge.ID) || f.Kind == history.GatewayDown && f.Gateway == op.Gateway) && f.Overlaps(op.Sent, op.Done)
			})
		}); i >= 0 {
			j.violate(Stalled, "%s had no fault of its own, yet took this long: %v", edge.ID, j.byEdge[edge.ID][i])
		}
	}
}

// checkAnswered wants an answer to every call in settled time. Every other check excuses a call that has none.
func (j *judge) checkAnswered() {
	for i := range j.Ops {
		switch op := &j.Ops[i]; {
		case op.Outcome != history.Uncertain && (op.Outcome != history.NotLeader || op.Stray) || op.Original || op.Done > j.Length || !j.settled(op):
		case op.Garbled:
			j.violate(WrongAnswer, "%s %s had a broken answer, with no fault about: %v", op.Edge, op.ID, op)
		case !op.First: // That is a false reject.
			j.violate(Stalled, "%s %s had no answer, with no fault about: %v", op.Edge, op.ID, op)
		}
	}
}

// alone reports whether no other fault was in force with f, or just before or after it.
func (j *judge) alone(f history.Fault) bool {
	return !slices.ContainsFunc(j.Faults, func(o history.Fault) bool {
		o.Ended = j.fenceEnds(o)
		return o.Start != f.Start && o.Overlaps(f.Start-recovery, f.Ended+recovery)
	})
}

// regionOutageAround finds the dead region during which f, a restart, came with no other trouble
// about. The core's steward then has a majority, and every edge a backup.
func (j *judge) regionOutageAround(f history.Fault) (outage history.Fault, ok bool) {
	dead := 0
	for _, o := range j.Faults {
		switch {
		case !o.Overlaps(f.Start-recovery, f.Ended+recovery):
		case o.Kind != history.Crash || len(o.Edges) != 3:
			return outage, false
		case o.Began < f.Start && f.Ended+recovery < o.Ending:
			outage = o
			dead++
		case (o.Ended - f.Ended).Abs() > refillLimit:
			return outage, false
		}
	}
	return outage, dead == 1
}

// mixedAt reports whether the edges had last shown two releases.
func (j *judge) mixedAt(at time.Duration) bool {
	first := j.lastStatus(j.Network.Edges[0].ID, at).Release
	return slices.ContainsFunc(j.Network.Edges, func(e history.Edge) bool { return j.lastStatus(e.ID, at).Release != first })
}

// checkFault shows that a fault landed, and holds one that came alone to the targets of time.
func (j *judge) checkFault(f history.Fault) {
	j.Evidence["fault "+f.Label]++
	if f.Silences() && !f.Stops() && j.mixedAt(f.Start) {
		j.Evidence[MixedFaults]++
	}
	switch {
	case f.Half != "":
		j.checkTakeover(f)
		return
	case f.Kind == history.GatewayDown:
		j.checkGatewayDown(f)
		return
	case f.Kind == history.StaleMajority:
		j.checkVotes(f)
		return
	case f.Kind == history.BareMajority:
		j.checkElection(f)
		return
	case f.Kind == history.Lowered:
		j.checkDrain(f)
		return
	case f.Kind == history.Replanned:
		j.checkDepartures(f)
		return
	case f.Kind == history.Refounded:
		j.checkRefounded(f)
		return
	case f.Kind == history.LinkDown:
		return
	case f.Kind == history.Forked:
		j.checkFork(f)
		return
	case f.Kind == history.GaveUp:
		j.checkResumes(f, "wide")
		return
	case f.EndsFence():
		j.checkUnfenced(f)
		return
	case f.Kills() || f.Kind == history.Pause:
		for _, edge := range f.Edges {
			if slices.ContainsFunc(j.byEdge[edge], func(op *history.Op) bool {
				return op.Outcome == history.Live && !op.Original && f.Began+backupLag < op.Sent && op.Done < f.Ending
			}) {
				j.violate(Empty, "%v did not land: %s answered meanwhile", f, edge)
			}
		}
	}
	if f.Stops() && f.Edges != nil {
		j.checkRest(f)
	}
	j.checkDarkRoom(f)
	if outage, ok := j.regionOutageAround(f); ok {
		j.Evidence[RestartsInOutage]++
		j.checkResumes(f, "local")
		j.checkResumes(f, "wide")
		f.Ending, f.Ended = outage.Ending, outage.Ended
		j.checkResumes(f, "wide")
		return
	}
	if j.crashedOutOfReach(f) {
		j.Evidence[CrashesOutOfReach]++
		j.checkResumes(f, "wide")
		return
	}
	if f.Kind == history.Shift || !j.alone(f) {
		return
	}
	if f.Edges != nil {
		j.checkResumes(f, "wide")
	}
	if !f.Silences() {
		return
	}
	if f.Edges == nil {
		j.checkRefills(f)
		return
	}
	if len(f.Edges) < len(j.Network.Edges) {
		if f.Stops() {
			j.checkSlack(f)
		} else {
			j.checkReturn(f)
		}
		j.checkRefills(f)
	}
	if f.Kind == history.Cut {
		j.checkCutOff(f)
	}
}

// resumed is how long after the repair the last of a fault's edges first admitted a new id on a path.
func (j *judge) resumed(f history.Fault, path string) (slowest time.Duration) {
	for _, edge := range f.Edges {
		admitted := j.Length
		for _, op := range j.byEdge[edge] {
			if op.Sent > f.Ending && op.Outcome == history.Live && op.First && op.Got.Path == path {
				admitted = min(admitted, op.Done)
			}
		}
		slowest = max(slowest, admitted-f.Ending)
	}
	return slowest
}

// crowdedByFences reports whether a break left a link too little beside its fences for all that was live on it.
func (j *judge) crowdedByFences(f history.Fault, link string) bool {
	if !losesDisk(f) {
		return false
	}
	live := sum(j.holds[link], whenLive).peak(span{f.Start, f.Start}).kbps
	return slices.ContainsFunc(j.Links, func(seen history.LinkStatus) bool {
		return seen.Link == link && span{f.Ended, f.Ended + recovery}.has(seen.Sent) && seen.FrozenKbps+live > j.Network.Links[link].Capacity
	})
}

// checkResumes times each edge's first admit on a path after the repair, or after a fence that left it no room.
func (j *judge) checkResumes(f history.Fault, path string) {
	for _, edge := range f.Edges {
		standing := map[string]bool{}
		for _, op := range j.byEdge[edge] {
			if op.Outcome == history.Live && op.Done < f.Start && op.Got.Expires > f.Ended+recovery {
				standing[op.ID] = true
			}
		}
		if f.Kind == history.Crash && len(standing) >= 15_000 {
			j.Evidence[BigRestarts]++
		}
	}
	if j.crowdedByFences(f, path) {
		f.Ending, f.Ended = j.fenceEnds(f), j.fenceEnds(f)
	}
	limit := recovery + f.Ended - f.Ending
	if f.Kind == history.Crash && len(f.Edges) == 1 {
		limit = restartLimit
	}
	j.within(SlowRestart, j.resumed(f, path), limit, fmt.Sprintf("%v: first admit on path %s after the repair", f, path))
}

// checkCutOff compares a cut-off edge, while its lease lasts, with itself before the cut.
func (j *judge) checkCutOff(f history.Fault) {
	until := min(f.Ending, f.Began+j.Network.Lease/2)
	asked := func(op *history.Op) bool {
		return f.Hits(op.Edge) && op.Asked.Path == "wide" && f.Began < op.Sent && op.Sent < until
	}
	tries := len(j.latencies(asked))
	admits := j.latencies(func(op *history.Op) bool { return asked(op) && op.Outcome == history.Live })
	j.Evidence[CutOffAdmits] += len(admits)
	j.figure("%v: admitted %d of %d on a link with room", f, len(admits), tries)
	if 2*len(admits) < tries {
		j.violate(StopsCutOff, "%v: admitted only %d of %d on a link with room", f, len(admits), tries)
	}
	usual := percentile(j.latencies(func(op *history.Op) bool {
		// The other edges share the machine's luck at that moment. Without any, take the time before.
		peer := !f.Hits(op.Edge) && f.Began < op.Sent || len(f.Edges) == len(j.Network.Edges) && f.Start-recovery < op.Sent && op.Sent < f.Start
		return peer && op.Sent < until && op.Outcome == history.Live
	}), 50)
	j.within(SlowCutOff, percentile(admits, 50), 2*usual+time.Millisecond, fmt.Sprintf("%v: median admit, usually %v", f, rounded(usual)))
	j.limitP99(fmt.Sprintf("%v: answers", f), func(op *history.Op) bool { return f.Hits(op.Edge) && f.Began < op.Sent && op.Sent < f.Ending })
}

// handovers are the times at which a baton was admitted on the other edge than before.
func (j *judge) handovers(link string) (times []time.Duration) {
	holder := ""
	for i := range j.Ops {
		if op := &j.Ops[i]; op.Call == history.Reserve && op.Asked.Path == link && op.Outcome == history.Live && op.Edge != holder {
			if holder != "" {
				times = append(times, op.Done)
			}
			holder = op.Edge
		}
	}
	return times
}

func (j *judge) checkTransfers() {
	for id, link := range j.Network.Links {
		if link.Baton != nil {
			j.Evidence[transfers] += len(j.handovers(id))
		}
	}
}

// checkRefills finds the longest wait for a baton that a fault should not stop: one between two
// other edges whose steward lost its leader.
func (j *judge) checkRefills(f history.Fault) {
	for _, id := range slices.Sorted(maps.Keys(j.Network.Links)) {
		ends, leader := j.Network.Links[id].Baton, ""
		if ends == nil {
			continue
		}
		for _, seen := range j.Links {
			if seen.Link == id && seen.Done < f.Start {
				leader = seen.Leader
			}
		}
		if len(f.Nodes()) != 1 || !f.Hits(leader) || slices.Contains(ends, leader) {
			continue
		}
		watched := span{f.Began, f.Began + 2*refillLimit}
		longest, last := time.Duration(0), watched.from
		for _, at := range append(j.handovers(id), j.Length) {
			if at > last && last < watched.to {
				longest, last = max(longest, at-last), at
			}
		}
		j.Evidence[LeaderLosses]++
		limit := refillLimit
		if f.Machines != nil {
			limit = machineRefillLimit
		}
		j.within(SlowRefill, longest, limit, fmt.Sprintf("%v: longest gap between transfers on %s", f, id))
	}
}
