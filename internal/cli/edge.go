package cli

import (
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"headroom/internal/host/daemon"
	"headroom/internal/host/tether"
)

func newEdgeCommand() *cobra.Command {
	var config daemon.Config
	var tethered bool
	var logs serviceLog
	cmd := &cobra.Command{
		Use:   "edge --dir NODE_FOLDER",
		Short: "Run one node of a cluster on this machine",
		Long: `Run one node from the folder that 'headroom init' made for it. Logs go to standard error.

It listens at its addresses in the topology, or on every interface if they are host names or not this
machine's. A loopback address always stays on loopback. Off loopback the API uses TLS and asks clients
for a token.

Signals:
  SIGTERM, SIGINT  Stop cleanly: hand over the stewards that it leads, and close its log. An edge with a
                   trusted disk leaves its log open if it is cut off, so that it can start again alone.
  SIGUSR2          Stop for a restart on the same machine. The next start then needs no other node.
                   Do not copy or move the folder afterwards.
  SIGHUP           Ignored.

Exit statuses:
  3  It was retired, or a later start of the same edge has taken its place. Do not restart it.
  4  It has stopped, but its folder may hold the only copy of a log. Keep the folder.

See docs/operating/machines.md.`,
		Example: "  headroom edge --dir /var/lib/headroom",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if tethered {
				config.TetherIn, config.TetherOut = cmd.InOrStdin(), cmd.OutOrStdout()
			}
			return logs.run(cmd, func(log *slog.Logger) error {
				config.Log = log
				restart, stop := signal.NotifyContext(cmd.Context(), syscall.SIGUSR2)
				defer stop()
				config.Restarts = func() bool { return restart.Err() != nil && cmd.Context().Err() == nil }
				return daemon.Run(restart, config)
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Dir, "dir", "", "the node's `folder`")
	flags.StringVar(&config.PeerListen, "peer-listen", "", "listen for other nodes at this `host:port`, such as behind NAT")
	flags.StringVar(&config.APIListen, "api-listen", "", "listen for clients at this `host:port`")
	logs.register(cmd)
	flags.BoolVar(&tethered, tether.Flag, false, "take orders from the 'headroom up' that started this process")
	cobra.CheckErr(flags.MarkHidden(tether.Flag))
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}
