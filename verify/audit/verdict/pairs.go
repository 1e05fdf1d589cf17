package verdict

import (
	"fmt"
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// How long a paired edge may go without an answer: if a half falls silent, and if its process ends.
const (
	takeoverLimit = time.Second
	crashLimit    = 300 * time.Millisecond
)

// The violations of a pair.
const (
	Usurper      Name = "usurper"
	SlowTakeover Name = "slow-takeover"
)

// The evidence of a trial with pairs.
const (
	Takeovers          = "takeovers"
	ReadsAfterTakeover = "reads at the other half"
	Deposed            = "calls that a deposed leader turned away"
)

// checkLeads wants no half to decide a call that was sent after the other had claimed a higher lead, unless it has taken over again.
// All other checks see the two halves as one edge that has had no fault.
func (j *judge) checkLeads(edge string) {
	var claims []history.Lead // each higher than the last
	for _, claim := range j.Leads {
		if j.Network.PairOf(claim.Half) == edge && claim.Lead > 0 && (claims == nil || claim.Lead > claims[len(claims)-1].Lead) {
			claims = append(claims, claim)
		}
	}
	claims = slices.CompactFunc(claims, func(a, b history.Lead) bool { return a.Half == b.Half })
	var reign span
	for i, claim := range claims {
		reign = span{j.startOfReign(edge, claim, reign.to), history.Never}
		if i+1 < len(claims) {
			reign.to = j.endOfReign(edge, claim, claims[i+1])
			j.Evidence[Takeovers]++
		}
		if i > 0 && j.settled(&history.Op{Sent: claim.Done, Done: claim.Done}) {
			j.violate(SlowTakeover, "%s took over at %.2f, with no fault about", claim.Half, claim.Done.Seconds())
		}
		for _, op := range j.byEdge[edge] {
			switch {
			case op.Half == "" || op.Half == claim.Half || !reign.has(op.Sent) || !reign.has(op.Done):
			case op.Decided():
				j.violate(Usurper, "%s had taken over at %.3f, yet %s got %v", claim.Half, reign.from.Seconds(), op.ID, op)
			case op.Outcome == history.NotLeader && i > 0:
				j.Evidence[Deposed]++
			}
		}
	}
}

// startOfReign is when a claim was heard, or else its half's first answer to a call from after the last reign.
// Otherwise neither half would be held to anything while a claim is on its way, which is just when a deposed leader would confirm.
func (j *judge) startOfReign(edge string, claim history.Lead, lastEnded time.Duration) time.Duration {
	start := claim.Done
	for _, op := range j.byEdge[edge] {
		if op.Half == claim.Half && op.Decided() && op.Sent > lastEnded {
			start = min(start, op.Done)
		}
	}
	return start
}

// endOfReign is the earliest that the next claim can have been made. It is heard a little after its first answers,
// or long after by a stalled load. So after a fault of the leader, only the other half's own word shows that it did not yet lead.
func (j *judge) endOfReign(edge string, claim, next history.Lead) time.Duration {
	end, denied := next.Done-crashLimit, claim.Done
	for _, op := range j.byEdge[edge] {
		if op.Half == next.Half && op.Outcome == history.NotLeader && op.Sent < end {
			denied = max(denied, op.Sent)
		}
	}
	for _, said := range j.Leads {
		if said.Half == next.Half && said.Lead <= claim.Lead && said.Sent < end {
			denied = max(denied, said.Sent)
		}
	}
	for _, f := range j.Faults {
		if (f.Half == claim.Half || f.Kills() && f.Hits(edge)) && f.Overlaps(denied-recovery, next.Done) {
			end = min(end, f.Start)
		}
	}
	return max(end, denied)
}

// mayHoldUp reports whether a fault of one half excuses a slow call. One that the other half was given waits only for the takeover,
// unless some further fault may have kept that from its home.
func (j *judge) mayHoldUp(f history.Fault, op *history.Op) bool {
	if j.Network.PairOf(f.Half) != op.Edge || !f.Overlaps(op.Sent, op.Done) {
		return false
	}
	return op.Half == f.Half || op.Sent <= f.Began+takeoverLimit && op.Done <= f.Began+takeoverLimit+stallLimit ||
		slices.ContainsFunc(j.Faults, func(o history.Fault) bool {
			return o.Start != f.Start && (o.Silences() || o.Kind == history.Degrade) && o.Overlaps(op.Sent-recovery, op.Done)
		})
}

// lastOfSparedRun is the last time at which the half that a fault has spared is known to have served the same run as before it.
// Until then nobody had taken over, so nobody had to check in. It is the fault's start if that half did not lead.
func (j *judge) lastOfSparedRun(f history.Fault) time.Duration {
	var before history.Lead
	for _, claim := range j.Leads {
		if j.Network.PairOf(claim.Half) == j.Network.PairOf(f.Half) && claim.Done <= f.Start && claim.Lead > before.Lead {
			before = claim
		}
	}
	last := f.Start
	for _, claim := range j.Leads {
		if claim.Half != f.Half && claim.Half == before.Half && claim.Lead == before.Lead {
			last = max(last, claim.Sent)
		}
	}
	return last
}

// checkTakeover shows that a fault of one half landed, and times the longest that its edge then went without an admit.
func (j *judge) checkTakeover(f history.Fault) {
	edge, watched := j.Network.PairOf(f.Half), span{f.Start, min(f.Ended+recovery, j.Length)}
	for _, o := range j.Faults {
		switch {
		case o.Start == f.Start, o.Half != "" && j.Network.PairOf(o.Half) != edge, o.Half == "" && !o.Silences():
		case o.Overlaps(f.Start, f.Ended):
			return
		case o.Start > f.Ended:
			watched.to = min(watched.to, o.Start)
		}
	}
	times := []time.Duration{watched.from, watched.to}
	for _, op := range j.byEdge[edge] {
		if op.Outcome != history.Live || op.Call != history.Reserve || !watched.has(op.Done) {
			continue
		}
		times = append(times, op.Done)
		if (f.Kills() || f.Kind == history.Pause) && op.Half == f.Half && f.Began+backupLag < op.Sent && op.Done < f.Ending {
			j.violate(Empty, "%v did not land: %v", f, op)
			return
		}
	}
	slices.Sort(times)
	var longest time.Duration
	for i := range times[1:] {
		longest = max(longest, times[i+1]-times[i])
	}
	limit := takeoverLimit
	if f.Label == history.Kill || f.Stops() {
		limit = crashLimit
	}
	j.within(SlowTakeover, longest, limit, fmt.Sprintf("%v: longest gap between admits", f))
}
