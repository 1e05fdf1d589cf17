package cli

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"headroom/internal/lab/report"
	"headroom/internal/lab/scenario"
	"headroom/internal/lab/sim/replay"
)

func newSimCommand() *cobra.Command {
	var (
		source  workloadFlags
		out     reportFlags
		chaos   chaosFlags
		options = replay.Options{ReadBack: true}
	)
	cmd := &cobra.Command{
		Use:   "sim (--scenario NAME | --workload DIR | --chaos)",
		Short: "Run a workload, or random faults, in the deterministic simulator",
		Long: `Run the shipped nodes on a fake clock, network and disk. The same program and flags give the same result.

With a scenario or a workload, replay it as 'headroom bench' does, with the same judge and report.
Simulated nodes take no time to compute, so latency shows only the disk.

With --chaos, each seed makes a small cluster and puts it through faults of every kind. The promises are
checked after every step, and once the faults end all capacity must be usable again.

Scenarios:
` + scenario.Help(),
		Example: `  headroom sim --scenario stadium --edges 400 --report stadium.html
  headroom sim --scenario shift --refill 40ms --policy pairwise
  headroom sim --chaos --seeds 1000
  headroom sim --chaos --seed 42 --trace`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if chaos.on {
				return chaos.run(cmd, source.options.Seed, out.json)
			}
			if cmd.Flags().Changed("seeds") || chaos.trace {
				return usagef("--seeds and --trace go with --chaos")
			}
			return simulate(cmd, &source, options, &out)
		},
	}
	source.register(cmd)
	out.register(cmd)
	chaos.register(cmd)
	flags := cmd.Flags()
	flags.Lookup("seed").Usage = "seed of the scenario and of the simulator"
	flags.DurationVar(&options.Refill, "refill", replay.DefaultRefill, "time from an edge's ask to its grant, on a quiet system")
	flags.StringVar(&options.Policy, "policy", replay.Shipped, "how links are shared: "+strings.Join(replay.Policies(), ", "))
	for _, name := range strings.Fields("workload scenario edges rate duration hold skew faults outage retries wait hint topology-wait lowest refill policy report plots record figures") {
		cmd.MarkFlagsMutuallyExclusive("chaos", name)
	}
	return cmd
}

func simulate(cmd *cobra.Command, source *workloadFlags, options replay.Options, out *reportFlags) error {
	if err := source.settleRetries(cmd); err != nil {
		return err
	}
	options.Seed, options.Retries, options.Wait, options.Habits = source.options.Seed, source.retries, source.wait, source.habits
	if err := options.Check(); err != nil {
		return usagef("%w", err)
	}
	if err := out.check(); err != nil {
		return err
	}
	w, err := source.load()
	if err != nil {
		return err
	}
	due := everyFewSeconds()
	options.Progress = func(rows int) {
		if due() {
			cmd.PrintErrf("Sent %s of about %s rows\n", report.Count(rows), report.Count(w.Size.Rows()))
		}
	}
	rec, err := replay.Run(cmd.Context(), w, options)
	if err != nil {
		return err
	}
	return out.emit(cmd, rec)
}

// everyFewSeconds returns a function that says when another line of progress is due.
func everyFewSeconds() func() bool {
	last := time.Now()
	return func() bool {
		due := time.Since(last) >= 5*time.Second
		if due {
			last = time.Now()
		}
		return due
	}
}
