package verdict

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"headroom/verify/audit/history"
)

func (j *judge) checkLinks() {
	var peaks []string
	for _, id := range slices.Sorted(maps.Keys(j.Network.Links)) {
		link := j.Network.Links[id]
		top := sum(j.holds[id], whenLive).peak(span{0, history.Never})
		if top.kbps > link.Capacity {
			j.violate(Overbooked, "%s had %d kbps live of %d at %v", id, top.kbps, link.Capacity, top.at)
		}
		limit := j.Network.Limit(id, history.Ordinary)
		if ordinary := sum(ordinaryOnes(j.holds[id]), whenLive).peak(span{0, history.Never}); top.kbps <= link.Capacity && ordinary.kbps > limit {
			j.violate(Overbooked, "%s had %d kbps live in a class limited to %d at %v", id, ordinary.kbps, limit, ordinary.at)
		}
		if top.kbps*100 >= limit*95 {
			j.Evidence[fullLinks]++
		}
		if link.Baton == nil {
			peaks = append(peaks, fmt.Sprintf("%s %.2f%%", id, 100*float64(top.kbps)/float64(link.Capacity)))
		}
		j.checkBacking(id)
		for _, f := range j.Faults {
			// No region holds a steward's majority. An edge that stops cleanly has reported.
			if f.Silences() && !f.Stops() {
				j.checkFrozen(id, f)
			}
		}
	}
	j.figure("highest fill: %s", strings.Join(peaks, ", "))
}

// checkFrozen: what was live on the fault's edges as they fell silent was their quota. Nobody may
// use it until they report or their horizon has passed, even though those reservations end sooner.
// Under short_ttl that holds for all of it until the short horizon, and for what outlasts that until the other.
func (j *judge) checkFrozen(link string, f history.Fault) {
	frozen := span{f.Began, f.Ending}
	old := func(h hold) bool { return f.Hits(h.edge) }
	if fences(f) { // the fence outlasts the restart
		frozen.to = history.Never
		for _, edge := range f.Edges {
			if end, ok := j.endOfFence(f, edge); ok {
				frozen.to = min(frozen.to, end.Start)
			}
		}
		old = func(h hold) bool { return f.Hits(h.edge) && (h.asked < f.Began || h.story[0].Original) }
	}
	var theirs, rest []hold
	holders := map[string]bool{}
	for _, h := range j.holds[link] {
		if old(h) && h.live.from < f.Start && f.Began+j.Skew < h.live.to && !j.between(&history.Op{Sent: h.asked}, &history.Op{Edge: h.edge, Done: f.Start}, losesDisk) {
			theirs = append(theirs, h)
			holders[h.edge] = true
		}
		if old(h) { // it takes new quota from when it is confirmed
			h.live.from = max(h.live.from, h.story.confirmed(f))
		}
		rest = append(rest, h)
	}
	horizon := history.Never
	for edge := range holders {
		horizon = min(horizon, j.lastStatus(edge, f.Began).Horizons[link])
	}
	frozen.to = min(frozen.to, horizon)
	if j.Network.ShortTTL > 0 {
		short := horizon - j.Network.Reach() + j.Network.ShortReach()
		j.checkUnused(link, f, theirs, rest, span{frozen.from, min(frozen.to, short)})
		theirs = liveAfter(theirs, f.Began+j.Network.ShortReach()+backupLag) // The short horizon is no later.
	}
	j.checkUnused(link, f, theirs, rest, frozen)
}

// checkUnused wants the rest to leave room for what some holds had live as a fault began.
func (j *judge) checkUnused(link string, f history.Fault, theirs, rest []hold, frozen span) {
	quota := sum(theirs, whenLive).peak(span{f.Start, f.Start}).kbps
	if quota == 0 || frozen.from >= frozen.to {
		return
	}
	j.Evidence[FrozenWindows]++
	capacity, others := j.Network.Links[link].Capacity, sum(rest, whenLive).peak(frozen)
	if others.kbps+quota > capacity {
		j.violate(EarlyReclaim, "%v froze %d kbps of %s until %v, yet others had %d of %d at %v", f, quota, link, frozen.to, others.kbps, capacity, others.at)
	}
}

// checkReturn times the reclaim of a silent edge's quota, by what the stewards show.
func (j *judge) checkReturn(f history.Fault) {
	var back, late, reach time.Duration = history.Never, 0, 0
	until := f.Ending
	if losesDisk(f) {
		until = f.Ending + j.Network.Reach() + 2*recovery
	}
	for _, o := range j.Faults { // an operator may end the fence, and a second loss adds a later one
		if losesDisk(f) && (o.EndsFence() || losesDisk(o)) && o.Start > f.Ended && slices.ContainsFunc(o.Edges, f.Hits) {
			until = min(until, o.Start)
		}
	}
	for link := range j.Network.Links {
		for _, edge := range f.Edges {
			horizon, lastFrozen, wasFenced := history.Never, time.Duration(0), false
			for _, seen := range j.Links {
				if seen.Link != link || seen.Sent < f.Began || seen.Done > until || f.Hits(seen.Leader) && !losesDisk(f) {
					continue
				}
				// A new leader may list a silent edge as well for a moment, so look for its absence.
				// A new life holds quota too, and is shown as well from its check-in until its fence is committed.
				gone := !slices.Contains(seen.Holders, edge) || losesDisk(f) && !j.fencedAfter(seen, edge, horizon)
				// Once its fence has been shown, what a new leader lists as silent beside none is the new life's.
				fenced := losesDisk(f) && slices.Contains(seen.Fenced, edge)
				if at, frozen := seen.Frozen[edge]; frozen && (fenced || !wasFenced) {
					horizon, lastFrozen, wasFenced = at, seen.Sent, fenced
					late, reach = max(late, seen.Sent-at), max(reach, at-f.Began)
				} else if gone && horizon != history.Never && seen.Sent > lastFrozen {
					back = min(back, seen.Done-horizon)
					j.Evidence[Reclaims]++
					break
				}
			}
		}
	}
	if back < -j.Skew {
		j.violate(EarlyReclaim, "%v: its quota was back %v before its horizon", f, -back)
	}
	if reach > j.Network.Reach()+backupLag+j.Skew { // a last renewal may have been on its way
		j.violate(QuotaStuck, "%v: its horizon was %v after the fault", f, reach.Round(time.Millisecond))
	}
	if back != history.Never || late > 0 {
		name := QuotaStuck
		if late <= recovery+j.outage(span{f.Ended + recovery, until}) { // A later blackout came within its fence.
			name = LimitLateQuota
		}
		j.within(name, late, recovery, fmt.Sprintf("%v: quota last seen frozen past its horizon", f))
		seen := "never seen back"
		if back != history.Never {
			seen = fmt.Sprintf("first seen back %v after it", back.Round(time.Millisecond))
		}
		j.figure("%v: horizon at most %v after the fault; quota %s", f, reach.Round(time.Millisecond), seen)
	}
}

// fencedAfter reports whether a look at the link in the next second shows the edge's quota frozen until the same horizon.
func (j *judge) fencedAfter(seen history.LinkStatus, edge string, horizon time.Duration) bool {
	return slices.ContainsFunc(j.Links, func(later history.LinkStatus) bool {
		return later.Link == seen.Link && seen.Sent < later.Sent && later.Sent < seen.Done+time.Second && later.Frozen[edge] == horizon
	})
}

// checkDrain holds a link to its lowered capacity, once what was admitted before has had time to end.
func (j *judge) checkDrain(f history.Fault) {
	j.checkAdmitsFit(f)
	if f.UpTo != 0 {
		return
	}
	drained := span{f.Began + recovery + j.Network.MaxTTL, f.Ending}
	if drained.from >= drained.to {
		return
	}
	j.Evidence[Drains]++
	top := sum(j.holds[f.Link], whenLive).peak(drained)
	j.figure("%v: then at most %.2f%% of the lower capacity", f, 100*float64(top.kbps)/float64(f.Capacity))
	if top.kbps > f.Capacity {
		j.violate(Overbooked, "%v: %d kbps live of %d at %v", f, top.kbps, f.Capacity, top.at)
	}
}

// checkAdmitsFit wants nothing new admitted on a lowered link or class limit, by an edge that has heard of it, until use fits.
func (j *judge) checkAdmitsFit(f history.Fault) {
	holds, limit := j.holds[f.Link], f.Capacity
	if f.UpTo != 0 {
		holds, limit = ordinaryOnes(holds), j.Network.Links[f.Link].Capacity*f.UpTo/100
	}
	live := sum(holds, whenLive)
	for _, edge := range j.Network.Edges {
		binds := span{j.heardBy(f.Began, edge.ID), f.Ending}
		for _, op := range j.byEdge[edge.ID] {
			charged := op.Got.Group == "" && (f.UpTo == 0 || op.Got.Class != history.Urgent) && slices.Contains(j.linksOf(op), f.Link)
			if !op.First || op.Outcome != history.Live || !charged || !binds.has(op.Sent) || !binds.has(op.Done) {
				continue
			}
			j.Evidence[AdmitsUnderLimit]++
			if used := live.peak(span{op.Done, op.Done}).kbps; used > limit {
				j.violate(Overbooked, "%v: %s admitted %s with %d kbps live of %d: %v", f, op.Edge, op.ID, used, limit, op)
				break
			}
		}
	}
}

// checkVotes: voters that lack commits can have a leader only by the vote of the one that lost them.
func (j *judge) checkVotes(f history.Fault) {
	running := func(edge string) bool {
		// A machine is asked nothing, but its restart has returned.
		return j.Network.Machines(edge) != nil || slices.ContainsFunc(j.Edges, func(seen history.EdgeStatus) bool {
			return seen.Edge == edge && span{f.Began, f.Ending}.has(seen.Done)
		})
	}
	if !slices.ContainsFunc(f.Edges, func(edge string) bool { return !running(edge) }) {
		j.Evidence[StaleMajorities]++
	}
	for _, seen := range j.Links {
		if seen.Link == f.Link && f.Hits(seen.Leader) && f.Began < seen.Sent && seen.Done < f.Ending {
			j.violate(StaleVote, "%v: %s led the steward of %s at %.2f", f, seen.Leader, f.Link, seen.Sent.Seconds())
			return
		}
	}
}

// checkElection wants a steward to have a leader, and every edge that runs to admit, soon after just enough of its members have started.
func (j *judge) checkElection(f history.Fault) {
	first := f.Ending
	for _, seen := range j.Links {
		if seen.Link == f.Link && seen.Leader != "" && f.Began < seen.Sent {
			first = min(first, seen.Done)
		}
	}
	j.Evidence[BareMajorities]++
	j.within(SlowRefill, first-f.Began, recovery, fmt.Sprintf("%v: a leader was first seen after", f))
	running := slices.DeleteFunc(j.Network.Members("all"), func(edge string) bool { return j.silent(edge, span{f.Began, f.Ending}) })
	j.within(SlowRestart, j.resumed(history.Fault{Edges: running, Ending: f.Began}, "wide"), recovery, fmt.Sprintf("%v: every running edge had admitted after", f))
}

// checkThaw finds quota that stays frozen in settled time, whatever faults came before.
func (j *judge) checkThaw() {
	worst := map[Name]string{}
	latest := map[Name]time.Duration{}
	for _, seen := range j.Links {
		for edge, horizon := range seen.Frozen {
			late := seen.Sent - horizon
			if late <= recovery || !j.settled(&history.Op{Sent: seen.Sent, Done: seen.Done}) {
				continue
			}
			name := QuotaStuck
			if late <= recovery+j.outage(span{horizon - j.Network.Reach(), seen.Sent}) {
				name = LimitLateQuota
				j.overdue[seen.Link] = append(j.overdue[seen.Link], span{seen.Sent - sampling, seen.Done + sampling})
			}
			if late > latest[name] {
				latest[name] = late
				worst[name] = fmt.Sprintf("%s's quota on %s was still frozen at %.2f, %v past its horizon", edge, seen.Link, seen.Sent.Seconds(), late.Round(time.Millisecond))
			}
		}
	}
	for name, text := range worst {
		j.violate(name, "%s", text)
	}
}

// sampling is about the longest gap between two answers about a link.
const sampling = 500 * time.Millisecond

// outage is how much of the span a steward may have been down with members to restart: three of the nodes that
// may be members were silent, or had been in the last second, and some were dead. Pauses and cuts stop no clock.
func (j *judge) outage(s span) (total time.Duration) {
	const tick = 50 * time.Millisecond
	for at := s.from; at < s.to; at += tick {
		silent, dead := map[string]bool{}, false
		for _, f := range j.Faults {
			if f.Silences() && f.Overlaps(at-refillLimit, at) {
				members := f.Edges
				if j.planAt(at).Stewards != nil {
					members = f.Machines
				}
				for _, node := range members {
					silent[node], dead = true, dead || f.Kills()
				}
			}
		}
		if dead && len(silent) >= 3 {
			total += tick
		}
	}
	return total
}
