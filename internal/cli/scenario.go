package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"headroom/internal/lab/scenario"
)

func newScenarioCommand() *cobra.Command {
	var options scenario.Options
	var out string
	var topologyOnly bool
	cmd := &cobra.Command{
		Use:   "scenario NAME (--out DIR | --topology)",
		Short: "Write a built-in scenario as a workload folder",
		Long: `Writes the topology, trace and events that bench and sim replay for --scenario NAME,
to be read, edited or given to another tool. The same options give the same files.

Scenarios:
` + scenario.Help(),
		Example:   "  headroom scenario stadium --edges 40 --out stadium-40",
		Args:      cobra.ExactArgs(1),
		ValidArgs: scenario.Names(),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := scenario.New(args[0], options)
			if err != nil {
				return usagef("%w", err)
			}
			if topologyOnly {
				return w.Topology.Write(cmd.OutOrStdout())
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Writing %s to %s: %d edges, %d links and about %d rows.\n",
				w.Name, out, len(w.Topology.Edges), len(w.Topology.Links), w.Size.Rows())
			return w.Write(cmd.Context(), out)
		},
	}
	options.AddFlags(cmd.Flags())
	cmd.Flags().StringVar(&out, "out", "", "folder to write, which must be missing or empty")
	cmd.Flags().BoolVar(&topologyOnly, "topology", false, "only print the topology, as 'headroom init' reads it")
	cmd.MarkFlagsOneRequired("out", "topology")
	cmd.MarkFlagsMutuallyExclusive("out", "topology")
	return cmd
}
