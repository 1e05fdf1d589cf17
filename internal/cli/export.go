package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"headroom/client"
	"headroom/internal/export"
	"headroom/internal/host/nodedir"
)

func newExportCommand() *cobra.Command {
	var (
		from               target
		address, statePath string
		options            export.TargetOptions
		once, rejections   bool
	)
	cmd := &cobra.Command{
		Use:   "export --to TARGET --state FILE",
		Short: "Copy every edge's events to JSON lines, NATS JetStream or a webhook",
		Long: `Follow the events of every edge, and deliver each at least once as a CloudEvent, in its edge's order.
An event that is repeated has the same id. Every gap is reported on standard error.

TARGET is one of:
  -                             JSON lines on standard output
  nats://HOST[:PORT][/SUBJECT]  a JetStream stream, which is made if none takes SUBJECT (default ` + export.DefaultSubject + `)
  https://HOST/PATH             a webhook, which gets a POST for each event

An edge keeps its rejections only in memory, so --rejections wants an export that runs all the time.

With --once it stops when it has caught up. It fails if an edge or the target has not answered for ` + export.DefaultPatience.String() + `,
or if events were gone before it read them. It does not fail for the last events that an edge may have lost with its disk.`,
		Example: "  headroom export --to nats://localhost:4222 --state export.json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			options.Stdout, options.Log = cmd.OutOrStdout(), log
			to, err := export.OpenTarget(address, options)
			if err != nil {
				return usageError{err}
			}
			defer to.Close()
			from.reachTenants(listsTenants) // Failing that, the edges' answers end the export.
			fleet, err := from.openFleet(cmd.Context(), client.FleetOptions{Log: log})
			if err != nil {
				return err
			}
			defer fleet.Close()
			state, err := export.OpenState(statePath)
			if err != nil {
				return err
			}
			defer state.Close()
			return export.Run(cmd.Context(), export.Config{Fleet: fleet, Target: to, State: state, Log: log, Rejections: rejections, Once: once, Patience: export.DefaultPatience})
		},
	}
	from.registerFleet(cmd, nodedir.ClientFile)
	flags := cmd.Flags()
	flags.StringVar(&address, "to", "", "deliver the events to this `TARGET`")
	flags.StringVar(&statePath, "state", "", "keep each edge's cursor in this `FILE`, which is made if it is missing")
	flags.BoolVar(&once, "once", false, "stop when the export has caught up")
	flags.BoolVar(&rejections, "rejections", false, "also send an event for each id that was refused, once however often it was retried")
	flags.IntVar(&options.Batch, "batch", 0, "post up to `N` events in one request, to a webhook that takes CloudEvents batches")
	flags.StringVar(&options.Credential, "target-credential", "", "the `FILE` with a webhook's bearer token, or a NATS user's .creds")
	cobra.CheckErr(cmd.MarkFlagRequired("to"))
	cobra.CheckErr(cmd.MarkFlagRequired("state"))
	return cmd
}
