package cli

import (
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
)

// turnToOlder has the command go on through a steward machine that cannot get the newest plan, if half of the nodes in reach are behind.
// They would believe no refounding from a machine that was added after their plan. It returns the plan and the survey of the machine then in use.
func (r *refounding) turnToOlder(seen *plan.Plan, fleet *v1.GetPlanResponse) (*plan.Plan, *v1.GetPlanResponse) {
	if r.id != plan.Arbiter || 2*len(fleet.Behind) < len(seen.Unretired())-len(fleet.Unreachable) {
		return seen, fleet
	}
	behind := slices.DeleteFunc(slices.Clone(seen.Nodes), func(n plan.Node) bool { return !n.StewardMachine || !slices.Contains(fleet.Behind, n.Name) })
	// A machine takes no token for a while after a stranger has named a later plan. If none ever does, the command goes on as it began.
	_ = persist(r.cmd.Context(), movePatience, func() (failure error) {
		for _, n := range behind {
			there, err := r.onlyThrough(&n)
			if err != nil {
				continue
			}
			older, itsFleet, err := there.fetchPlan(&v1.GetPlanRequest{Survey: true})
			if failure = cmp.Or(failure, err); err != nil || !seen.Supersedes(older) {
				there.close()
				continue
			}
			r.close()
			r.connection, r.lines, seen, fleet = there.connection, there.lines, older, itsFleet
			r.cmd.PrintErrf("Half or more of the nodes have a topology from before a change of steward machines, so this goes through %s.\n", n.Name)
			return nil
		}
		return failure
	}, codes.Unavailable)
	return seen, fleet
}

// onlyThrough returns a copy of a with a line of its own, to one node.
func (a *admin) onlyThrough(n *plan.Node) (*admin, error) {
	to, there := *a.to, *a
	to.api, to.edge = "", n.Name
	c, err := to.dial(n.Name, n.APIAddr)
	if err != nil {
		return nil, err
	}
	there.connection, there.lines = c, newLines(&to, c)
	return &there, nil
}
