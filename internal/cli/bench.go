package cli

import (
	"cmp"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"headroom/internal/lab/bench"
	"headroom/internal/lab/scenario"
	"headroom/internal/lab/workload"
)

type benchFlags struct {
	workload workloadFlags
	out      reportFlags
	cluster  benchCluster

	transport  string
	ensure     bool
	sample     time.Duration
	readyWait  time.Duration
	only       []string
	upload     string
	judgeWait  time.Duration
	startAt    time.Time
	clockError time.Duration
}

func newBenchCommand() *cobra.Command {
	f := benchFlags{out: reportFlags{html: "headroom-report.html"}}
	cmd := &cobra.Command{
		Use:   "bench (--scenario NAME | --workload DIR)",
		Short: "Replay a workload against real processes, and judge what the clients saw",
		Long: `Start a cluster with one process for each edge, or use a running one. Place the workload's standing
reservations, send each request when it is due, apply the events, and read every id back.

The verdict comes from what the clients sent and got back. A false reject is a rejection while every
link of the path was under 95% reserved and had room. The exit code is 1 if a link was overbooked,
a reservation was lost or revived, or the run showed nothing.

Scenarios:
` + scenario.Help(),
		Example: `  headroom bench --scenario stadium
  headroom bench --workload my-network --json
  headroom bench --scenario faults --edges 400 --nodes prod --upload http://judge.example.net:7099`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.workload.register(cmd)
	f.out.register(cmd)
	f.cluster.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.transport, "transport", string(bench.Stream), "how to call: stream, grpc (unary) or json")
	flags.BoolVar(&f.ensure, "ensure", false, "admit and renew with Ensure, in place of Reserve and Extend")
	flags.DurationVar(&f.sample, "sample", 0, "time between readings of each edge's metrics (default 1s; 5s in a part or past 100 edges)")
	flags.DurationVar(&f.readyWait, "ready-wait", bench.DefaultReadyWait, "how long to wait for the edges to be ready; with --nodes the run then goes on")
	flags.StringSliceVar(&f.only, "only", nil, "run one part: only the clients of these `EDGES`, or of region:NAME")
	flags.StringVar(&f.upload, "upload", "", "take the start time from 'headroom judge --listen' at this `URL`, and send it the record")
	flags.DurationVar(&f.judgeWait, "judge-wait", 2*time.Minute, "with --nodes, how long to wait for that judge to listen")
	flags.TimeVar(&f.startAt, "start-at", time.Time{}, []string{time.RFC3339}, "start at this RFC 3339 `TIME`, by this machine's clock")
	flags.DurationVar(&f.clockError, "clock-error", 50*time.Millisecond, "with --start-at, how far this machine's clock may be from the true time")
	cmd.MarkFlagsMutuallyExclusive("upload", "start-at")
	return cmd
}

func (f *benchFlags) check() error {
	switch {
	case !slices.Contains([]bench.Transport{bench.Stream, bench.Unary, bench.JSON}, bench.Transport(f.transport)):
		return usagef("--transport is stream, grpc or json")
	case f.sample != 0 && f.sample < 100*time.Millisecond || f.clockError < 0:
		return usagef("--sample must be at least 100ms, and --clock-error not negative")
	case f.readyWait <= 0:
		return usagef("--ready-wait must be above zero")
	case f.only != nil && f.cluster.file == "" && f.cluster.nodes == "":
		return usagef("a part needs its edges' folders in --nodes, or a running cluster in --cluster")
	case f.cluster.nodes != "" && f.upload == "":
		return usagef("--nodes needs --upload: the judge says when the edges may stop")
	case f.only != nil && f.upload == "" && (f.startAt.IsZero() || f.out.record == ""):
		return usagef("a part needs --upload, or else --start-at and --record")
	}
	return f.out.check()
}

func (f *benchFlags) config(cmd *cobra.Command) (bench.Config, error) {
	if err := f.workload.settleRetries(cmd); err != nil {
		return bench.Config{}, err
	}
	cfg := bench.Config{
		Transport: bench.Transport(f.transport), Ensure: f.ensure, Retries: f.workload.retries, Wait: f.workload.wait, Habits: f.workload.habits,
		ReadyWait: f.readyWait, Progress: cmd.ErrOrStderr(),
	}
	w, err := f.workload.load()
	if err != nil {
		return cfg, err
	}
	// A reading delays the requests that meet it, and adds to the record.
	const mostReadings = 3600
	usual := time.Second
	if len(w.Topology.Edges) > 100 || f.only != nil || f.cluster.nodes != "" {
		usual = 5 * time.Second
	}
	cfg.Workload, cfg.Sample = w, cmp.Or(f.sample, max(usual, w.Duration/mostReadings))
	for _, target := range f.only {
		edges, err := workload.Resolve(w.Topology, target)
		if err != nil {
			return cfg, usagef("--only: %w", err)
		}
		cfg.Only = append(cfg.Only, edges...)
	}
	slices.Sort(cfg.Only)
	cfg.Only = slices.Compact(cfg.Only)
	return cfg, nil
}
