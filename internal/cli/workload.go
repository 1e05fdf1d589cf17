package cli

import (
	"time"

	"github.com/spf13/cobra"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/policy"
	"headroom/internal/lab/record"
	"headroom/internal/lab/scenario"
	"headroom/internal/lab/workload"
)

// workloadFlags say what to replay, and how its clients retry. bench and sim share them.
type workloadFlags struct {
	dir, scenario string
	options       scenario.Options
	outage        bool
	retries       record.RetryMode
	wait          time.Duration
	habits        record.Habits
	lowest        string
}

func (f *workloadFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.dir, "workload", "", "replay the topology, trace and events in this `DIR`")
	flags.StringVar(&f.scenario, "scenario", "", "replay the built-in scenario of this `NAME`")
	flags.Var(&f.retries, "retries", `after "quota on its way": probe (retry once, release at once), keep (retry once) or none`)
	flags.DurationVar(&f.wait, "wait", 0, "make that retry at once, with this as its wait, and keep what it admits unless --retries says probe")
	flags.DurationVar(&f.habits.Hint, "hint", 0, "give a Hint this long before each request")
	flags.DurationVar(&f.habits.TopologyWait, "topology-wait", 0, "set the topology's wait to this, and leave each first try to it")
	flags.StringVar(&f.lowest, "lowest", "", "let plain requests start at this `RATE`, such as 2Mbps, with an Ensure that is repeated to raise them")
	flags.BoolVar(&f.outage, "outage", false, "at the peak, kill a tenth of the edges and a steward machine, and cut one more edge off")
	f.options.AddFlags(flags)
	for _, name := range []string{"scenario", "edges", "links", "stewards", "rate", "duration", "hold", "skew", "faults", "short-ttl"} {
		cmd.MarkFlagsMutuallyExclusive("workload", name)
	}
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("scenario", cobra.FixedCompletions(scenario.Names(), cobra.ShellCompDirectiveNoFileComp)))
}

// settleRetries checks how the clients are to ask and retry. A caller that waits means to keep what it gets.
func (f *workloadFlags) settleRetries(cmd *cobra.Command) error {
	if f.lowest != "" {
		var err error
		if f.habits.Lowest, err = topology.ParseCapacity(f.lowest); err != nil {
			return usagef("--lowest: %w", err)
		}
	}
	switch h := f.habits; {
	case h.Hint < 0 || h.Hint >= policy.HintLife:
		return usagef("--hint must be under %v, when a hint lapses, and not negative", policy.HintLife)
	case h.TopologyWait < 0 || h.TopologyWait > call.MaxWait:
		return usagef("--topology-wait is at most %v, and not negative", call.MaxWait)
	case f.wait < 0 || f.wait > call.MaxWait:
		return usagef("--wait is at most %v, and not negative", call.MaxWait)
	case f.wait > 0 && f.retries == record.RetryNone:
		return usagef("--wait applies to the retry, which --retries none leaves out")
	case f.wait > 0 && !cmd.Flags().Changed("retries"):
		f.retries = record.RetryKeep
	}
	return nil
}

func (f *workloadFlags) load() (*workload.Workload, error) {
	w, err := f.open()
	if err == nil && f.habits.TopologyWait > 0 {
		w.Topology.Wait = f.habits.TopologyWait
	}
	if err != nil || !f.outage {
		return w, err
	}
	if err := w.AddOutage(); err != nil {
		return nil, usagef("--outage: %w", err)
	}
	return w, nil
}

func (f *workloadFlags) open() (*workload.Workload, error) {
	switch {
	case f.dir != "":
		return workload.Load(f.dir)
	case f.scenario == "":
		return nil, usagef("say what to replay, such as --scenario stadium or --workload DIR")
	}
	w, err := scenario.New(f.scenario, f.options)
	if err != nil {
		return nil, usagef("%w", err)
	}
	return w, nil
}
