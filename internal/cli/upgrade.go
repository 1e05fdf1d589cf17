package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
)

func newFinishUpgradeCommand() *cobra.Command {
	var to target
	cmd := &cobra.Command{
		Use:   "finish-upgrade",
		Short: "Turn on the features of a release, once every edge runs it",
		Long: `Edges use only the features of the cluster's feature version, so old and new releases can run side by
side, and an edge can go back. This raises that version to the highest that every edge supports.
Every edge must answer. From then on a release that lacks those features refuses to run.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return withAdmin(cmd, &to, (*admin).finishUpgrade) },
	}
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	return cmd
}

func (a *admin) finishUpgrade() error {
	_, fleet, err := a.fetchPlan(&v1.GetPlanRequest{Survey: true})
	if err != nil {
		return err
	}
	if len(fleet.Unreachable) > 0 {
		return fmt.Errorf("every edge must say what it supports, and these do not answer: %s; start or retire them", someOf(fleet.Unreachable))
	}
	wanted := min(plan.Features(fleet.SupportedFeatures), plan.SupportedFeatures)
	p, err := a.change(false, func(old *plan.Plan, _ []string) (*plan.Plan, error) {
		if old.Allows(wanted) {
			return old, nil
		}
		return placement.Amend(old, func(next *plan.Plan) { next.Features = wanted }), nil
	})
	if err == nil {
		a.say("The feature version is %d, the highest that every edge and this command support.\n", p.Features)
	}
	return err
}
