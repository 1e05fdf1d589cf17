package cli

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"headroom/internal/config/routing"
	"headroom/internal/host/loopback"
	"headroom/internal/host/nodedir"
	"headroom/internal/lab/local"
)

func newUpCommand() *cobra.Command {
	var config local.Config
	var file string
	cmd := &cobra.Command{
		Use:   "up [--topology FILE] [--dir DIR]",
		Short: "Run a whole cluster on this machine",
		Long: `Start one process for each edge, on loopback, and stay in the foreground until SIGINT or
SIGTERM, which stops them all.

If the folder is missing or empty, a new cluster is created in it. Otherwise the one there is
resumed, with its reservations and its addresses. Once every edge can admit, their addresses
are written to cluster.json in the folder. Each edge logs to nodes/EDGE/edge.log.`,
		Example: "  headroom up\n  headroom up --topology network.yaml --dir /tmp/trial",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if file != "" {
				if config.Topology, err = routing.Load(file); err != nil {
					return err
				}
				// A folder that has a cluster is resumed, whatever its edges are called.
				if _, missing := nodedir.OpenCluster(config.Dir); missing != nil {
					if err := config.Topology.CheckNewNames(nil); err != nil {
						return err
					}
				}
			}
			ctx := cmd.Context()
			config.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			cluster, err := local.Start(ctx, config)
			if err != nil {
				if ctx.Err() != nil {
					return nil //nolint:nilerr // It was told to stop, and it has.
				}
				return err
			}
			edges := cluster.Edges()
			fmt.Fprintf(cmd.OutOrStdout(), "Every edge can admit (%d in all).\n  Addresses  %s\n  %-9s  %s\n  Live page  %s/\nPress Ctrl-C to stop.\n",
				len(edges), filepath.Join(config.Dir, loopback.EdgesFile), edges[0].ID, edges[0].API, edges[0].API)
			<-ctx.Done()
			return cluster.Stop()
		},
	}
	cmd.Flags().StringVar(&file, "topology", "", "the network's `file`, a topology or an inventory (default: a small built-in network)")
	cmd.Flags().StringVar(&config.Dir, "dir", nodedir.DefaultDir, "the cluster's `folder`")
	return cmd
}
