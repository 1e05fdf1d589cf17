package verdict

import (
	"fmt"
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// minute is the time for which an edge refuses new ids, because its lost disk may have taken releases with it.
type minute struct {
	loss
	least       time.Duration // it must refuse until then; zero if it may not have noticed the loss
	due         time.Duration // a minute after the faults ended that could keep the news of the loss from it
	lastRefusal time.Duration
}

// most is the latest that the edge may refuse.
func (m minute) most() time.Duration { return m.due + recovery }

func (m minute) refuses(op *history.Op) bool {
	return op.Edge == m.edge && op.Call == history.Reserve && op.Revision == 0 && op.Reason == history.CatchingUp && m.Ending < op.Done && op.Sent < m.most()
}

func (j *judge) findMinutes() {
	for _, l := range j.losses {
		if l.Label == history.Reboot {
			continue
		}
		m, heard := minute{loss: l}, l.Ended
		for _, f := range j.Faults {
			if f.Start < heard+recovery {
				heard = max(heard, j.withholdsNews(f, l))
			}
		}
		m.due = heard + staysDead
		if fences(l.Fault) && !j.unheard(l) {
			m.least = l.Ending + staysDead - j.Skew
		}
		for _, op := range j.byEdge[l.edge] {
			if m.refuses(op) {
				m.lastRefusal = max(m.lastRefusal, op.Done)
			}
		}
		j.minutes = append(j.minutes, m)
	}
}

// stewardSize is how many members a steward has, in a cluster that has so many nodes.
const stewardSize = 5

// withholdsNews is until when a fault can keep the news of a loss from its edge. The news comes from the backups and
// the stewards. A fault that spares the edge, its backups and every majority costs at most an election.
func (j *judge) withholdsNews(f history.Fault, l loss) time.Duration {
	hinders := func(o history.Fault) bool { return o.Silences() || o.Kind == history.Degrade }
	if f.Kind == history.StaleMajority || f.Kind == history.Refounded {
		return f.Ended
	} else if !hinders(f) {
		return 0
	}
	away := map[string]bool{l.edge: true} // It may be a member, and then has no vote yet.
	for _, o := range j.Faults {
		if hinders(o) && o.Overlaps(f.Start, f.Ended) {
			for _, node := range o.Nodes() {
				away[node] = true
			}
		}
	}
	if f.Hits(l.edge) || slices.ContainsFunc(l.backups, f.Hits) || 2*len(away) >= min(stewardSize, len(j.Network.Edges)) {
		return f.Ended
	}
	return min(f.Ended, f.Began+refillLimit)
}

// unheard reports whether the edge was cut off from its snapshot until it was put back across a reboot. That passes for a power loss.
func (j *judge) unheard(l loss) bool {
	snapshot := j.snapshotBefore(l.Fault, l.edge)
	return l.Label == history.RollbackAndReboot && slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
		return f.Kind == history.Cut && f.Hits(l.edge) && f.Began <= snapshot && l.Began < f.Ending
	})
}

// refusedInMinute reports whether an answer is the one that the minute calls for. It shows nothing about the links.
func (j *judge) refusedInMinute(op *history.Op) bool {
	return slices.ContainsFunc(j.minutes, func(m minute) bool { return m.refuses(op) })
}

// refusesUntil is when the last of the edges stopped refusing new ids, of those that did so during the span. It is zero if none did.
func (j *judge) refusesUntil(edges []string, during span) (last time.Duration) {
	for _, m := range j.minutes {
		if slices.Contains(edges, m.edge) && m.Began < during.to && during.from < m.lastRefusal {
			last = max(last, m.lastRefusal)
		}
	}
	return last
}

// pastMinutes puts off a watch on the effects of f until none of the edges refuses new ids.
// It reports false if another fault or a fence is about by then, or the record has ended.
func (j *judge) pastMinutes(f history.Fault, edges []string, watched span) (span, bool) {
	until := j.refusesUntil(edges, watched)
	if until == 0 {
		return watched, true
	}
	watched, ok := j.pastMinutes(f, edges, span{until, until + watched.to - watched.from})
	return watched, ok && watched.from < j.Length && !slices.ContainsFunc(j.Faults, func(o history.Fault) bool {
		o.Ended = j.fenceEnds(o)
		return o.Start != f.Start && o.Overlaps(watched.from-recovery, watched.to)
	})
}

// justOutOfMinute reports whether the edge of a call has only now begun to ask for quota again.
func (j *judge) justOutOfMinute(op *history.Op) bool {
	return slices.ContainsFunc(j.minutes, func(m minute) bool {
		return m.edge == op.Edge && m.lastRefusal != 0 && m.lastRefusal < op.Done && op.Sent < m.lastRefusal+recovery
	})
}

// checkAdmitAfterLoss judges an admitted Reserve that would be right if a lost disk could undo what came before it.
func (j *judge) checkAdmitAfterLoss(s story, op *history.Op, k known) (Name, string) {
	if op.Call != history.Reserve || op.Revision != 0 || op.Original {
		return "", ""
	}
	anew := !k.asked || k.promised != nil && op.Got.Expires > k.ceiling+rounding
	if anew && slices.ContainsFunc(j.minutes, func(m minute) bool { return m.edge == op.Edge && m.Began < op.Sent && op.Done < m.least }) {
		return Revived, "was admitted within a minute of a lost disk, which may have held its release"
	}
	i := slices.IndexFunc(s, func(o *history.Op) bool {
		return o.Outcome == history.Released && precedes(o, op) && op.Done < o.Sent+staysDead
	})
	switch {
	case i < 0:
		return "", ""
	case !anew && !op.Got.Unconfirmed && j.carriedOn(s, s[i], op):
		return LimitLostRelease, "shows what was renewed after its release was lost"
	case slices.ContainsFunc(j.losses, func(l loss) bool {
		return l.edge == op.Edge && j.unheard(l) && j.snapshotBefore(l.Fault, l.edge) < s[i].Done && s[i].Sent < l.Began
	}):
		return LimitLostRelease, "was admitted by an old disk that passed for a power loss"
	}
	return Revived, "was admitted within a minute of its release"
}

// carriedOn reports whether a caller may have renewed the reservation after the loss that took its release, and before the call.
func (j *judge) carriedOn(s story, release, op *history.Op) bool {
	return slices.ContainsFunc(s, func(o *history.Op) bool {
		return changes(o) && mayHaveApplied(o) && j.between(release, o, losesDisk) && !precedes(op, o)
	})
}

// calm reports whether no fault was in force during the span, or in the 2 s before. A fence may have been.
func (j *judge) calm(during span) bool {
	return !slices.ContainsFunc(j.Faults, func(f history.Fault) bool { return f.Overlaps(during.from-recovery, during.to) })
}

// mayLackRoom reports whether a fence may leave nothing of the link with room. That of a refounding holds all of it.
func (j *judge) mayLackRoom(op *history.Op) bool {
	return slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
		return span{f.Start, j.fenceEnds(f) + recovery}.has(op.Sent) && (f.Kind == history.Refounded || j.crowdedByFences(f, "wide"))
	})
}

// checkRenewalsInMinute wants an edge that refuses new ids to extend the live ones on the link with room.
func (j *judge) checkRenewalsInMinute(s story) {
	for _, op := range s {
		if op.Call == history.Modify && mayHaveApplied(op) || op.Call == history.Reserve && op.Asked.Path != "wide" {
			return
		}
		during := span{op.Sent, op.Done}
		if op.Call != history.Extend || j.refusesUntil([]string{op.Edge}, during) == 0 || !j.calm(during) || j.mayLackRoom(op) || op.Sent > j.Length {
			continue
		}
		switch op.Outcome {
		case history.Live:
			j.Evidence[RenewalsInMinute]++
		case history.Rejected, history.Uncertain:
			j.violate(FalseRejects, "%s did not renew %s while it refused new ids: %v", op.Edge, op.ID, op)
		}
	}
}

// checkMinutes times the first new id that each edge admits once its minute is over.
func (j *judge) checkMinutes() {
	for _, m := range j.minutes {
		if m.lastRefusal == 0 || j.lastLoss(m.edge, m.most()) != m.Began || !j.calm(span{m.due, m.most()}) {
			continue
		}
		first := j.Length
		for _, op := range j.byEdge[m.edge] {
			if op.First && op.Outcome == history.Live && op.Got.Path == "wide" && op.Sent > m.Began {
				first = min(first, op.Done)
			}
		}
		if first < j.Length || m.most() < j.Length {
			j.Evidence[MinutesTimed]++
			j.within(SlowRestart, first-m.Ending, m.most()-m.Ending, fmt.Sprintf("%v: first new id on %s after the repair", m.Fault, m.edge))
		}
	}
}
