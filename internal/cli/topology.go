package cli

import (
	"github.com/spf13/cobra"

	"headroom/internal/config/placement"
	"headroom/internal/host/nodedir"
)

func newTopologyCommand() *cobra.Command {
	var to target
	cmd := &cobra.Command{
		Use:   "topology",
		Short: "Print the running topology, as a file that 'apply' finds no change in",
		Long: `Print the running topology, as YAML or with --json as JSON. Edges that are draining and links that
have been removed are left out.

For a cluster that was given an inventory, this prints the links and paths that come from it, and not the
inventory. To change such a cluster, edit and apply your inventory file.`,
		Example: "  headroom topology > network.yaml",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			p, err := runningPlan(cmd, &to)
			if err != nil {
				return err
			}
			if to.json {
				return placement.Topology(p).WriteJSON(cmd.OutOrStdout())
			}
			return placement.Topology(p).Write(cmd.OutOrStdout())
		},
	}
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	return cmd
}
