package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

func newCertRevokeCommand() *cobra.Command {
	var to target
	cmd := &cobra.Command{
		Use:   "revoke EDGE",
		Short: "Make every edge refuse all of one edge's keys so far, and give it a new one",
		Long: `Revoke a leaked key, and write a new nodes/EDGE/node.pem in the cluster's folder. Until you have
copied that to its machine the edge is cut off: it keeps its reservations, and admits from the
quota that it has. It is refused while the steward core-s1 needs the edge for its majority, because other
members are away or their disks are not saving.

Commands that have this folder refuse the key too. Other callers do not check for revocation.
To keep the key from passing for the edge with them, replace the CA.

The steps are in docs/operating/incidents/stolen-key.md.`,
		Example: "  headroom cert revoke edge-007 --dir prod",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			to.avoid = args[0]
			return withFolder(cmd, &to, func(a *admin, folder *nodedir.Cluster) error { return a.revokeKeys(folder, args[0]) })
		},
	}
	cmd.ValidArgsFunction = complete(&to.dir, edgeNames)
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	return cmd
}

func (a *admin) revokeKeys(folder *nodedir.Cluster, edge string) error {
	id, err := edgeIn(folder, edge)
	if err != nil {
		return err
	}
	if _, err := folder.Authority(); err != nil { // The edge must not be left without a way back.
		return err
	}
	before := folder.Plan.Keys.RevocationsOf(id)
	err = a.changeKeys(folder, func(old *plan.Plan) (*plan.Plan, error) {
		if old.Keys.RevocationsOf(id) > before {
			return old, nil
		}
		return placement.RevokeKeys(old, id), nil
	})
	if err != nil {
		return err
	}
	paths, err := folder.Renew([]unit.NodeID{id}, pki.DefaultValidity)
	if err != nil {
		return fmt.Errorf("the keys are revoked, but there is no new one yet; 'headroom cert renew %s' makes it: %w", edge, err)
	}
	warnOfSigner(a.cmd, folder, pki.DefaultValidity)
	a.say("Copy %s to the machine of %s, which is cut off until then.\n", paths[0], edge)
	a.reportStragglers("may still take the revoked key")
	return nil
}
