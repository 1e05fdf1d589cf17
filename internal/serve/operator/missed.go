package operator

import (
	"slices"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// missedProblems names the stewards' members that run, but that some edges cannot reach. Silent ones have a problem of their own.
func missedProblems(p *plan.Plan, stewards []heard, silent []unit.NodeID) []*v1.Problem {
	var members []unit.NodeID
	for _, h := range stewards {
		if h.Books == nil {
			continue
		}
		for _, member := range h.Books.Missed {
			if !slices.Contains(silent, member) {
				members = append(members, member)
			}
		}
	}
	if len(members) == 0 {
		return nil
	}
	slices.Sort(members)
	names := nodeNames(p, slices.Compact(members))
	return []*v1.Problem{{
		Text:   "Some edges cannot reach these members of stewards, so others lead where they can: " + placement.SomeOf(names) + ".",
		Remedy: "Check the network to their peer ports. Each edge that cannot reach one says so in its log.", AllNamed: ifCutShort(names),
	}}
}
