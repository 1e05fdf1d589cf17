package cli

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"headroom/internal/config/placement"
	"headroom/internal/config/routing"
	"headroom/internal/host/loopback"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

func newInitCommand() *cobra.Command {
	var file, dir string
	var own caFlags
	cmd := &cobra.Command{
		Use:   "init --topology FILE",
		Short: "Create a cluster: its identity, its certificates and a folder for each node",
		Long: `Create a cluster in a missing or empty folder. Move each nodes/EDGE in it to that edge's machine
and run 'headroom edge' there. Keep the rest safe: ca.key signs certificates, admin.json changes
the cluster, and client.json makes reservations.

Each edge needs a peer and an api address in the topology. If none has one off loopback, the
missing ones are free ports on this machine.

A topology with an address off loopback must state trust_disk, for all nodes or for each.
` + howToChooseTrust,
		Example: "  headroom init --topology network.yaml --dir prod",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			t, err := routing.Load(file)
			if err != nil {
				return err
			}
			if err := cmp.Or(t.CheckNewNames(nil), t.CheckNewPairs(nil)); err != nil {
				return err
			}
			p := placement.Found(t, nodedir.NewClusterID())
			if err := loopback.AssignAddresses(nil, p); err != nil {
				return err
			}
			if err := requireStatedTrust(p, file); err != nil {
				return err
			}
			if err := placement.CheckSize(p); err != nil {
				return err
			}
			authority, err := own.load()
			if err != nil {
				return err
			}
			cluster, err := nodedir.FoundWith(authority, dir, p, pki.DefaultValidity)
			if err != nil {
				return err
			}
			warnOfAuthority(cmd, authority, pki.DefaultValidity)
			cmd.PrintErr(takeoverAdvice(t))
			cmd.PrintErr(trialLine(t.Trial))
			if len(p.Hosts()) <= 2 {
				cmd.PrintErrln("Warning: with fewer than three nodes to hold the stewards, no majority can vouch for a folder that has moved. If you later move a node to another machine, you will need 'headroom attest all'.")
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Founded cluster %s, with a folder for each edge in %s.\nMove each to its machine and start it there, like this:\n  headroom edge --dir %s\n",
				p.Cluster, filepath.Dir(cluster.NodeDir(0)), cluster.NodeDir(0))
			return nil
		},
	}
	cmd.Flags().StringVar(&file, "topology", "", "the network's `file`: a topology, or an inventory for the cluster to keep")
	cmd.Flags().StringVar(&dir, "dir", nodedir.DefaultDir, "the cluster's `folder`")
	own.register(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("topology"))
	return cmd
}
