package cli

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"headroom/internal/bench"
	"headroom/internal/core/unit"
	"headroom/internal/gather"
	"headroom/internal/record"
	"headroom/internal/scenario"
	"headroom/internal/workload"
)

// restTime passes between placing the standing reservations and starting the clock.
const restTime = 2 * time.Second

type benchFlags struct {
	workload workloadFlags
	out      reportFlags
	cluster  benchCluster

	transport  string
	sample     time.Duration
	only       []string
	upload     string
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
  headroom bench --scenario steady --edges 400 --cluster prod.yaml --credential client.json \
      --only edge-007 --upload http://judge.example.net:7099`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.workload.register(cmd)
	f.out.register(cmd)
	f.cluster.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.transport, "transport", string(bench.Stream), "how to call: stream, grpc (unary) or json")
	flags.DurationVar(&f.sample, "sample", 0, "time between readings of each edge's metrics (default 1s; 5s past 100 edges)")
	flags.StringSliceVar(&f.only, "only", nil, "run one part: only the clients of these `EDGES`, or of region:NAME")
	flags.StringVar(&f.upload, "upload", "", "take the start time from 'headroom judge --listen' at this `URL`, and send it the record")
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
	case f.only != nil && f.cluster.file == "":
		return usagef("a part runs against a running cluster: give --cluster")
	case f.only != nil && f.upload == "" && (f.startAt.IsZero() || f.out.record == ""):
		return usagef("a part needs --upload, or else --start-at and --record")
	}
	return f.out.check()
}

func (f *benchFlags) config(cmd *cobra.Command) (bench.Config, error) {
	cfg := bench.Config{Transport: bench.Transport(f.transport), Retries: f.workload.retries, Progress: cmd.ErrOrStderr()}
	w, err := f.workload.load()
	if err != nil {
		return cfg, err
	}
	cfg.Workload, cfg.Sample = w, cmp.Or(f.sample, time.Second)
	if len(w.Topology.Edges) > 100 {
		cfg.Sample = cmp.Or(f.sample, 5*time.Second)
	}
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

func (f *benchFlags) run(cmd *cobra.Command) (err error) {
	if err := f.check(); err != nil {
		return err
	}
	cfg, err := f.config(cmd)
	if err != nil {
		return err
	}
	var part *gather.Part
	if f.upload != "" {
		if part, err = gather.NewPart(f.upload, cfg.Workload.Topology.Edges[append(cfg.Only, 0)[0]].ID); err != nil {
			return usagef("%w", err)
		}
	}
	defer func() { f.cluster.discard(cmd, err) }()
	rec, err := f.drive(cmd, cfg, part)
	switch {
	case rec == nil:
		return err
	case f.only == nil && part == nil:
		return errors.Join(f.out.emit(cmd, rec), err)
	}
	// Only the whole run can be judged.
	err = errors.Join(err, f.out.save(rec))
	if part != nil {
		err = errors.Join(err, part.Upload(cmd.Context(), rec))
	}
	return err
}

// drive returns the record of a finished run even if tidying up after it failed.
func (f *benchFlags) drive(cmd *cobra.Command, cfg bench.Config, part *gather.Part) (_ *record.Record, err error) {
	ctx := cmd.Context()
	if err := f.cluster.open(cmd, &cfg); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.cluster.stop()) }()
	b, err := bench.New(ctx, cfg)
	if err != nil {
		return nil, err
	}
	defer b.Close()
	if f.cluster.file != "" {
		defer func() { err = errors.Join(err, b.Clear()) }()
	}
	if err := b.Place(ctx); err != nil {
		return nil, err
	}

	start := time.Now().Add(restTime)
	calendar := unit.TimeOf(start)
	if part != nil {
		cmd.PrintErrf("Waiting for the start time from %s\n", f.upload)
		if start, calendar, err = part.Start(ctx); err != nil {
			return nil, err
		}
	} else if !f.startAt.IsZero() {
		start, calendar = start.Add(f.startAt.Sub(start)), unit.TimeOf(f.startAt)
	}
	rec, err := b.Replay(ctx, start, calendar)
	if err != nil {
		return nil, err
	}
	clock := &rec.Parts[0]
	if part != nil {
		if clock.ClockError, err = part.ClockError(ctx); err == nil {
			return rec, nil
		}
	}
	if part != nil || !f.startAt.IsZero() {
		clock.ClockError, clock.ClockAssumed = f.clockError, true
	}
	return rec, err
}
