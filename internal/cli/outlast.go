package cli

import (
	"fmt"
	"slices"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// checkOutlasts fails unless a committed plan is saved beyond the Arbiter's members, where a refounding would find it.
// That is the cluster's folder, or else another node, if the cluster had one. The fleet is a survey from after the commit, or nil.
func (a *admin) checkOutlasts(old, now *plan.Plan, fleet *v1.GetPlanResponse) error {
	if a.hasFolder() || fleet != nil && len(fleet.Behind)+len(fleet.Unreachable) == 0 {
		return nil
	}
	members := now.Stewards[plan.Arbiter].Likely()
	if cluster, err := a.getCluster(); err == nil && len(cluster.Stewards) > 0 && cluster.Stewards[plan.Arbiter].Leader != "" {
		members = slices.DeleteFunc(now.Unretired(), func(id unit.NodeID) bool {
			return !slices.Contains(cluster.Stewards[plan.Arbiter].Voters, now.Nodes[id].Name)
		})
	}
	others := slices.DeleteFunc(old.Unretired(), func(id unit.NodeID) bool { return slices.Contains(members, id) })
	saved := func(id unit.NodeID) bool {
		return fleet != nil && !slices.Contains(fleet.Behind, now.Nodes[id].Name) && !slices.Contains(fleet.Unreachable, now.Nodes[id].Name)
	}
	if len(others) == 0 || slices.ContainsFunc(others, saved) {
		return nil
	}
	return fmt.Errorf("version %d is in force, but only the members of steward %s are known to have it, so a refounding could undo it; "+
		"start or reconnect another node, or run a changing command with --dir", now.Version, now.Stewards[plan.Arbiter].Name)
}
