package cli

import (
	"slices"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// unheard is the health of a node that no steward hears from.
var unheard = []v1.Health{v1.Health_HEALTH_UNSPECIFIED, v1.Health_HEALTH_SILENT, v1.Health_HEALTH_STOPPED}

// silentNodes lists the nodes of a plan that are not known to run, for a placement.Survey.
func (a *admin) silentNodes(p *plan.Plan) (silent []unit.NodeID, _ error) {
	cluster, err := a.getCluster()
	if err != nil {
		return nil, err
	}
	answers := map[string]bool{}
	for _, n := range cluster.Edges {
		answers[n.Id] = n.Answers || !slices.Contains(unheard, n.Health)
	}
	return slices.DeleteFunc(p.Unretired(), func(id unit.NodeID) bool { return answers[p.Nodes[id].Name] }), nil
}

// placeOnRunning returns what derive makes of a plan. If that gives any node new work, it first asks which nodes run.
func (a *admin) placeOnRunning(old *plan.Plan, survey placement.Survey, derive func(placement.Survey) (*plan.Plan, error)) (*plan.Plan, error) {
	next, err := derive(survey)
	if err != nil {
		return nil, err
	}
	sameBackups := slices.EqualFunc(old.Nodes, next.Nodes, func(was, is plan.Node) bool { return slices.Equal(was.Backups, is.Backups) })
	if sameBackups && len(next.Stewards) == len(old.Stewards) {
		return next, nil
	}
	if survey.Silent, err = a.silentNodes(old); err != nil {
		return nil, err
	}
	return derive(survey)
}
