package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
)

func newFinishUpgradeCommand() *cobra.Command {
	var (
		to  target
		yes bool
	)
	cmd := &cobra.Command{
		Use:   "finish-upgrade",
		Short: "Turn on the features of a release, once every node runs it",
		Long: `Nodes use only the features of the cluster's feature version, so a release and the one before it can run side by
side, and a node can go back. This raises that version to this command's own, and fails unless every node
answers and supports it. After that you cannot go back: an earlier release refuses to run, and its
command cannot change the cluster.

From feature version 8 an admin signs each change of the topology, tokens and certificates. The command saves a signing
key in the credential file that it uses. It signs the cluster as it stands, so check 'headroom token list' and
'headroom topology' first.

The steps are in docs/operating/upgrade.md.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return withAdmin(cmd, &to, func(a *admin) error { return a.finishUpgrade(yes) })
		},
	}
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	cmd.Flags().BoolVar(&yes, "yes", false, "go on without asking")
	return cmd
}

func upgraded(old *plan.Plan) *plan.Plan {
	if old.Allows(plan.SupportedFeatures) {
		return old
	}
	return placement.Upgrade(old, plan.SupportedFeatures)
}

// keepStranded has the upgrade keep room for the reservations that are stranded already.
func (a *admin) keepStranded(old, next *plan.Plan) error {
	edges, uses := a.askForUses(old)
	var silent []string
	for _, id := range edges {
		if _, heard := uses[id]; !heard {
			silent = append(silent, old.Nodes[id].Name)
		}
	}
	if len(silent) > 0 {
		return status.Errorf(codes.Unavailable, "every edge must say what it has booked, and these do not: %s; 'headroom status' says what they wait for", someOf(silent))
	}
	return placement.KeepStranded(old, next, uses, func(stewards []unit.StewardID) (placement.Books, error) { return a.holdersAt(old, stewards) })
}

func (a *admin) finishUpgrade(yes bool) error {
	seen, fleet, err := a.fetchPlan(&v1.GetPlanRequest{Survey: true})
	switch {
	case err != nil:
		return err
	case len(fleet.Unreachable) > 0:
		return fmt.Errorf("every node must say what it supports, and these do not answer: %s; start or retire them", someOf(fleet.Unreachable))
	case plan.Features(fleet.SupportedFeatures) < plan.SupportedFeatures && seen.PredatesBase():
		return fmt.Errorf("the nodes run an earlier release at feature version %d, which this release cannot join; upgrade them one release at a time, and run finish-upgrade with that release's command after each, "+
			"or stop them all and start them on this release", seen.Features)
	case plan.Features(fleet.SupportedFeatures) < plan.SupportedFeatures:
		return fmt.Errorf("some nodes still run a release that supports only feature version %d; 'headroom status' counts them", fleet.SupportedFeatures)
	}
	a.result.Hazards = placement.UnassignedTokens(seen, upgraded(seen))
	for _, hazard := range a.result.Hazards {
		a.cmd.PrintErrln(hazard)
	}
	if len(a.result.Hazards) > 0 && !yes {
		if err := a.confirm(); err != nil {
			return err
		}
	}
	var signers []firstSigner
	p, err := a.change(false, func(old *plan.Plan, _ []string) (next *plan.Plan, err error) {
		if next = upgraded(old); next == old {
			return next, nil
		}
		if err := a.keepStranded(old, next); err != nil || old.WantsSeal() {
			return next, err
		}
		signers, err = a.makeFirstSigners(old)
		for i, s := range signers { // Two keys add each other, so that either file believes the plan before it lists any signer.
			next.AddSigner(s.token, s.key.Public(), signers[len(signers)-1-i].key)
		}
		return next, err
	})
	if err != nil {
		return err
	}
	a.say("The feature version is %d, the highest that this command supports.\n", p.Features)
	if signers == nil {
		signers = a.unreportedSigners(p)
	}
	return a.reportFirstSigners(p, signers)
}
