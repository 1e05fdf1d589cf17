package operator

import (
	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

func trialProblems(p *plan.Plan) []*v1.Problem {
	if p.Trial.IsZero() {
		return nil
	}
	return []*v1.Problem{{
		Text:     topology.TrialWarning(p.Trial),
		Remedy:   "Once you agree with what it would refuse, take enforce: false out of the topology, and run 'headroom apply'.",
		AllNamed: ifCutShort(p.Trial.Edges),
	}}
}
