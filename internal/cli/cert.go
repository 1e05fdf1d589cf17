package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

func newCertCommand() *cobra.Command {
	return commandGroup("cert", "Renew or revoke edges' certificates, and replace the CA",
		newCertRenewCommand(), newCertIssueCommand(), newCertRevokeCommand(), newCertNewCACommand(), newCertDropOldCACommand(), newCertTrustCommand(), newCertGatewayCommand())
}

// certFlags are those of the commands that sign certificates whether or not the cluster runs.
type certFlags struct {
	dir  string
	days uint16
}

func (f *certFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.dir, "dir", nodedir.DefaultDir, "the cluster's `folder`")
	cmd.Flags().Uint16Var(&f.days, "days", uint16(pki.DefaultValidity.Hours()/24), "how many `days` the certificates last")
	cmd.ValidArgsFunction = complete(&f.dir, edgeNames)
}

func newCertRenewCommand() *cobra.Command {
	var f certFlags
	var yes, acrossCAs bool
	cmd := &cobra.Command{
		Use:   "renew [EDGE...]",
		Short: "Give edges new keys and certificates; by default all of them",
		Long: `Write a new nodes/EDGE/node.pem in the cluster's folder, print its path, and send it to the
node through the cluster. Only that node can read its new key, and it drops no connection.

The command names each node that did not get its file, and why. Renew that node again later, or
copy the file over the one in its folder. While the CA is being replaced, copy the ca.crt beside it too.

No certificate outlasts the CA. If that ends within 30 days, the command says so and exits with 1.`,
		RunE: func(cmd *cobra.Command, edges []string) error {
			cluster, ids, err := f.openToSign(cmd, edges)
			if err != nil {
				return err
			}
			if !cluster.answered && !yes {
				return fmt.Errorf("no node answers, so nothing shows that %s is current; if it were an old backup, nodes could not start with the certificates that it signs; if it is current, give --yes", cluster.Dir)
			}
			if err := cluster.checkNodes(ids); err != nil {
				return err
			}
			if len(ids) == 0 {
				ids = cluster.Plan.Unretired()
			}
			paths, err := cluster.Renew(ids, f.validity())
			for _, path := range paths {
				fmt.Fprintln(cmd.OutOrStdout(), path)
			}
			if err != nil {
				return err
			}
			authority, err := cluster.Authority()
			if err != nil {
				return err
			}
			if err := cluster.deliver(cmd, ids, paths, acrossCAs); err != nil {
				return err
			}
			// A job that renews by itself sees only the exit code.
			if err := endsEarly(authority, min(f.validity(), pki.Warning)); err != nil {
				return fmt.Errorf("the new certificates are running out too: %w", err)
			}
			warnOfAuthority(cmd, authority, f.validity())
			return nil
		},
	}
	f.register(cmd)
	cmd.Flags().BoolVar(&yes, "yes", false, "sign although no node answers; the folder must not be an old backup")
	cmd.Flags().BoolVar(&acrossCAs, "old-ca-is-safe", false, "send new keys also to nodes that have a certificate from an older CA; never if that CA's key may have been stolen")
	return cmd
}

func newCertIssueCommand() *cobra.Command {
	var f certFlags
	cmd := &cobra.Command{
		Use:   "issue EDGE NEW_FOLDER",
		Short: "Make a fresh folder for an edge whose machine was lost",
		Long: `Make a new folder for a node whose disk or machine is lost. It holds a new certificate and no data.
Start the node from it, and the edge restores its reservations from its backups.

Unless the edge had stopped cleanly, its old quota is then fenced, or kept out of use. That lasts for up to
max_ttl plus the lease, or until you run 'headroom fence end'.

The steps are in docs/operating/incidents/dead-disk.md.`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			cluster, ids, err := f.openToSign(cmd, args[:1])
			if err != nil {
				return err
			}
			if err := cluster.checkNodes(ids); err != nil && cluster.hasLeader { // Without one no folder can catch up, and this may be the repair.
				return err
			}
			if err := cluster.Issue(args[1], ids[0], f.validity()); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), args[1])
			cmd.PrintErrf("That folder has a new certificate for %s, and no data. Move it to the node's machine, and start the node from it.\n", args[0])
			warnOfSigner(cmd, cluster.Cluster, f.validity())
			return nil
		},
	}
	f.register(cmd)
	return cmd
}

func (f *certFlags) validity() time.Duration { return time.Duration(f.days) * 24 * time.Hour }

func (f *certFlags) open(edges []string) (*nodedir.Cluster, []unit.NodeID, error) {
	if f.days == 0 {
		return nil, nil, usagef("--days must be 1 or more")
	}
	cluster, err := nodedir.OpenCluster(f.dir)
	if err != nil {
		return nil, nil, err
	}
	var ids []unit.NodeID
	for _, name := range edges {
		id, err := edgeIn(cluster, name)
		if err != nil {
			return nil, nil, err
		}
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return cluster, ids, nil
}

// openToSign is open for a folder that may be an old copy.
func (f *certFlags) openToSign(cmd *cobra.Command, edges []string) (*signer, []unit.NodeID, error) {
	cluster, ids, err := f.open(edges)
	if err != nil {
		return nil, nil, err
	}
	s := &signer{Cluster: cluster}
	return s, ids, s.catchUpKeys(cmd)
}

func edgeIn(cluster *nodedir.Cluster, name string) (unit.NodeID, error) {
	id, ok := cluster.NodeNamed(name)
	if !ok {
		return 0, fmt.Errorf("the cluster in %s has no edge %.70q", cluster.Dir, name)
	}
	return id, nil
}
