package cli

import (
	"errors"
	"slices"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// unheard is the health of a node that no steward hears from.
var unheard = []v1.Health{v1.Health_HEALTH_UNSPECIFIED, v1.Health_HEALTH_SILENT, v1.Health_HEALTH_STOPPED, v1.Health_HEALTH_OTHER_RELEASE}

// silentNodes lists the nodes of a plan that are not known to run, for a placement.Survey.
func (a *admin) silentNodes(p *plan.Plan) (silent []unit.NodeID, _ error) {
	cluster, err := a.getCluster()
	if err != nil {
		return nil, err
	}
	answers := map[string]bool{}
	for _, n := range cluster.Edges {
		heardBySome := n.Health == v1.Health_HEALTH_UNSPECIFIED && n.Version != ""
		answers[n.Id] = n.Answers || heardBySome || !slices.Contains(unheard, n.Health)
	}
	return slices.DeleteFunc(p.Unretired(), func(id unit.NodeID) bool { return answers[p.Nodes[id].Name] }), nil
}

// placeOnRunning returns what derive makes of a plan, once every node that it gives new work has answered or has
// been found silent. The stewards miss a node only after some time, so their word alone is not enough.
func (a *admin) placeOnRunning(old *plan.Plan, survey placement.Survey, derive func(placement.Survey) (*plan.Plan, error)) (*plan.Plan, error) {
	next, err := derive(survey)
	if err != nil || len(givenWork(old, next)) == 0 {
		return next, err
	}
	if survey.Silent, err = a.silentNodes(old); err != nil {
		return nil, err
	}
	known := slices.Clone(survey.Silent)
	name := func(id unit.NodeID) string { return old.Nodes[id].Name }
	for {
		if next, err = derive(survey); err != nil {
			return nil, err
		}
		chosen := slices.DeleteFunc(givenWork(old, next), func(id unit.NodeID) bool { return slices.Contains(known, id) })
		known = append(known, chosen...)
		fit, unfit := forEach(chosen, name, func(id unit.NodeID) error { return a.checkSaves(name(id)) })
		if unfit == nil {
			return next, nil
		}
		survey.Silent = append(survey.Silent, slices.DeleteFunc(chosen, func(id unit.NodeID) bool { return slices.Contains(fit, name(id)) })...)
		slices.Sort(survey.Silent)
	}
}

func (a *admin) checkSaves(node string) error {
	e, err := a.getEdge(node)
	switch {
	case err != nil:
		return err
	case e.DiskStalled:
		return errors.New("its disk is not saving")
	case e.Id != node && !e.Pair.GetPaired():
		return errors.New("its standby leads without it")
	}
	return nil
}

// givenWork lists the old plan's nodes that the next makes a founder or a backup.
func givenWork(old, next *plan.Plan) (ids []unit.NodeID) {
	for _, s := range next.Stewards[len(old.Stewards):] {
		ids = append(ids, s.Founders...)
	}
	for i, n := range next.Nodes {
		for _, id := range n.Backups {
			if i >= len(old.Nodes) || !slices.Contains(old.Nodes[i].Backups, id) {
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id unit.NodeID) bool { return int(id) >= len(old.Nodes) })
}
