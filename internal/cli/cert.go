package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// certFlags are shared by the subcommands of cert.
type certFlags struct {
	dir  string
	days uint16
}

func newCertCommand() *cobra.Command {
	var f certFlags
	cmd := &cobra.Command{
		Use:   "cert",
		Short: "Renew nodes' certificates, or make a node's folder again",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.PersistentFlags().StringVar(&f.dir, "dir", nodedir.DefaultDir, "the cluster's `folder`")
	cmd.PersistentFlags().Uint16Var(&f.days, "days", uint16(pki.DefaultValidity.Hours()/24), "how many `days` the certificates last")
	cmd.AddCommand(&cobra.Command{
		Use:   "renew [EDGE...]",
		Short: "Give edges new keys and certificates; by default all of them",
		Long: `Write a new nodes/EDGE/node.pem in the cluster's folder, and print its path. Copy it over the
one in the node's folder on its machine. A running node takes it up by itself, and drops no
connection.`,
		RunE: func(cmd *cobra.Command, edges []string) error {
			cluster, ids, err := f.open(edges)
			if err != nil {
				return err
			}
			if len(ids) == 0 {
				ids = cluster.Plan.Unretired()
			}
			paths, err := cluster.Renew(ids, f.validity())
			for _, path := range paths {
				fmt.Fprintln(cmd.OutOrStdout(), path)
			}
			return err
		},
	}, &cobra.Command{
		Use:   "issue EDGE NEW_FOLDER",
		Short: "Make a fresh folder for an edge whose machine was lost",
		Long: `Make a node's folder with a new certificate and no data. The edge starts from it as one that
has lost its disk: it restores what its backups have, and its old quota stays fenced until
its horizon.`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			cluster, ids, err := f.open(args[:1])
			if err != nil {
				return err
			}
			if err := cluster.Issue(args[1], ids[0], f.validity()); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), args[1])
			return nil
		},
	})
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
		id, ok := cluster.NodeNamed(name)
		if !ok {
			return nil, nil, fmt.Errorf("the cluster in %s has no edge %.70q", f.dir, name)
		}
		ids = append(ids, id)
	}
	return cluster, ids, nil
}
