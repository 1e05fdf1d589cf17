package verdict

import (
	"fmt"
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// slackLimit is how soon after a clean stop the edge's slack is due back.
const slackLimit = 10 * time.Second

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

// checkExits wants the original of each cloned edge to exit as superseded, and no other process to end by itself.
func (j *judge) checkExits() {
	exits := slices.Clone(j.Exits)
	for _, f := range j.Faults {
		if f.Kind != history.Forked {
			continue
		}
		i := slices.Index(exits, history.Exit{Node: f.Edges[0], Status: history.Superseded})
		if i < 0 {
			j.violate(WrongExit, "%v: the original did not end with %s", f, history.Superseded)
			continue
		}
		j.Evidence[Supersessions]++
		exits = slices.Delete(exits, i, i+1)
	}
	for _, exit := range exits {
		j.violate(WrongExit, "%s ended by itself, with %s", exit.Node, exit.Status)
	}
}

// checkWaitsForHome wants an edge that starts while it is cut off to answer nothing, unless only its process had crashed.
// A trusted disk that has lost power waits only for its witnesses.
func (j *judge) checkWaitsForHome() {
	for _, f := range j.Faults {
		if !f.Kills() || f.Label == history.Kill || f.Label == history.Corrupt {
			continue
		}
		for _, edge := range f.Edges {
			for _, cut := range j.Faults {
				switch {
				case cut.Kind != history.Cut || !cut.Hits(edge) || f.Ending <= cut.Began || cut.Ending <= f.Ended:
				case j.mayGoOnAlone(f, cut, edge):
					j.expectSilence(f, edge, min(cut.Ending, f.Ending+witnessWait), HomeWaits)
					j.checkAlone(f, cut, edge)
					j.checkLapse(f, cut, edge)
				default:
					j.expectSilence(f, edge, cut.Ending, HomeWaits)
				}
			}
		}
	}
}

// checkWaitsForBackups wants a break to wait for each silent backup that cannot have been stopped, until that is given up.
func (j *judge) checkWaitsForBackups() {
	for _, l := range j.losses {
		givenUp := history.Never
		for _, f := range j.Faults {
			if f.Kind == history.GaveUp && f.Hits(l.edge) {
				givenUp = min(givenUp, f.Start)
			}
		}
		for _, backup := range l.backups {
			mayBeStopped := slices.ContainsFunc(j.apart(l, backup), func(gap span) bool { return gap.from+stopsBackup < l.Began && l.Start < gap.to })
			for _, dark := range j.Faults {
				if until := min(dark.Ending, givenUp); fences(l.Fault) && !mayBeStopped && dark.Silences() && dark.Hits(backup) && !dark.Hits(l.edge) && dark.Began < l.Ending && l.Ended < until {
					j.expectSilence(l.Fault, l.edge, until, BackupWaits)
				}
			}
		}
	}
}

func (j *judge) expectSilence(f history.Fault, edge string, until time.Duration, evidence string) {
	j.Evidence[evidence]++
	if first := j.firstAnswer(f, edge); first < until {
		j.violate(StaleAnswer, "%v: %s answered at %.3f, but until %.3f it should be among the %s", f, edge, first.Seconds(), until.Seconds(), evidence)
	}
}
