package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"headroom/internal/config/topology"
	"headroom/internal/host/nodedir"
	"headroom/internal/lab/local"
	"headroom/internal/lab/workload"
)

func newFaultCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "fault ACTION TARGET [DELAY]",
		Short: "Break or repair part of a cluster that 'headroom up' is running",
		Long: `Do something to a local cluster, and return once it is in force. The target is an edge,
region:NAME or all. Nodes started with 'headroom edge' accept no such command.

  kill       end the process at once; it stays down until restart
  stop       end it cleanly, as SIGTERM does
  power-off  as kill, but what it has not synced is lost, and its next start is in a new boot
  restart    start it again, killing it first if it runs; returns once it listens
  pause      freeze the process, until resume
  cut        drop its traffic with nodes outside the target, until heal; clients still reach it.
             With all, every edge is cut from every other
  slow       add DELAY to what it sends to other nodes, until heal
  wipe       empty the disk of an edge that is down; its next start is in a new boot
  copy       save a copy of its data
  restore    as wipe, and put that copy in place of its data

To see an edge go on alone through a loss of power, set trust_disk and trust_rtc, and then cut it, power it off
and restart it. This machine's clock stands in for its battery clock.`,
		Example: "  headroom fault cut region:north\n  headroom fault heal all --dir /tmp/trial",
		Args:    cobra.RangeArgs(2, 3),
		RunE: func(cmd *cobra.Command, args []string) error {
			action, err := workload.ParseAction(args[0])
			if err != nil {
				return usageError{err}
			}
			event := workload.Event{Action: action, Target: args[1]}
			switch hasAmount := len(args) == 3; {
			case hasAmount && !action.TakesAmount():
				return usagef("%s takes one target and nothing more", action)
			case hasAmount:
				if event.Amount, err = topology.ParseDuration(args[2]); err != nil {
					return usageError{fmt.Errorf("the delay: %w", err)}
				}
			}
			return local.SendFault(cmd.Context(), dir, event)
		},
	}
	cmd.ValidArgsFunction = func(cmd *cobra.Command, args []string, typed string) (words []string, _ cobra.ShellCompDirective) {
		if len(args) > 0 {
			return complete(&dir, edgeNames)(cmd, args, typed)
		}
		for _, action := range workload.Actions {
			if !action.OnlySimulated() && action != workload.Shift && !local.NeedsAdmin(workload.Event{Action: action}) {
				words = append(words, string(action))
			}
		}
		return words, cobra.ShellCompDirectiveNoFileComp
	}
	cmd.Flags().StringVar(&dir, "dir", nodedir.DefaultDir, "the cluster's `folder`")
	return cmd
}
