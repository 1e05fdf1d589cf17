package cli

import (
	"github.com/spf13/cobra"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
)

func newFinishUpgradeCommand() *cobra.Command {
	var to target
	cmd := &cobra.Command{
		Use:   "finish-upgrade",
		Short: "Turn on the features of a release, once every edge runs it",
		Long: `Nodes use only the features of the cluster's feature version, so a release and the one before it can run side by
side, and a node can go back. This raises that version to this command's own, and fails unless every node
answers and supports it. From then on an earlier release refuses to run, and its command to change the cluster.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return withAdmin(cmd, &to, (*admin).finishUpgrade) },
	}
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	return cmd
}

// finishUpgrade leaves it to the cluster to ask every node, and to name those that are not ready.
func (a *admin) finishUpgrade() error {
	p, err := a.change(false, func(old *plan.Plan, _ []string) (*plan.Plan, error) {
		if old.Allows(plan.SupportedFeatures) {
			return old, nil
		}
		return placement.Amend(old, func(next *plan.Plan) { next.Features = plan.SupportedFeatures }), nil
	})
	if err == nil {
		a.say("The feature version is %d, the highest that this command supports.\n", p.Features)
	}
	return err
}
