package verdict

import (
	"slices"

	"headroom/verify/audit/history"
)

// checkMachines wants no edge to lead a steward in a network that always has steward machines, and no
// machine to answer while a fault should have it dead or paused.
func (j *judge) checkMachines() {
	always := !slices.ContainsFunc(j.plans, func(p plan) bool { return p.Stewards == nil })
	for _, seen := range j.Links {
		byEdge := j.Network.Members(seen.Leader) != nil
		if always && byEdge {
			j.violate(WrongAnswer, "the edge %s led the steward of %s at %.2f", seen.Leader, seen.Link, seen.Sent.Seconds())
			return
		}
		if byEdge || seen.Leader == "" {
			continue
		}
		j.Evidence[MachineLeaders]++
		for _, f := range j.Faults {
			if (f.Kills() || f.Kind == history.Pause) && f.Hits(seen.Leader) && f.Began+backupLag < seen.Sent && seen.Done < f.Ending {
				j.violate(Empty, "%v did not land: %s answered meanwhile", f, seen.Leader)
			}
		}
	}
}
