package cli

import (
	"slices"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

// trialLine is empty if every rejection is enforced.
func trialLine(t plan.Trial) string {
	if t.IsZero() {
		return ""
	}
	return topology.TrialWarning(t) + "\n"
}

// remindOfTrial has every apply say that links are not protected, and not only the one that began the trial.
func (a *admin) remindOfTrial(p *plan.Plan) {
	if !slices.Contains(a.result.Hazards, topology.TrialWarning(p.Trial)) {
		a.cmd.PrintErr(trialLine(p.Trial))
	}
}
