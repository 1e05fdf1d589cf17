package cli

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"headroom/internal/core/unit"
	"headroom/internal/lab/bench"
	"headroom/internal/lab/gather"
	"headroom/internal/lab/record"
)

// restTime passes between placing the standing reservations and starting the clock.
const restTime = 2 * time.Second

func (f *benchFlags) run(cmd *cobra.Command) (err error) {
	if err := f.check(); err != nil {
		return err
	}
	cfg, err := f.config(cmd)
	if err != nil {
		return err
	}
	defer func() { f.cluster.discard(cmd, err) }()
	defer func() { err = errors.Join(err, f.cluster.stop()) }()
	if err := f.cluster.open(cmd, &cfg); err != nil {
		return err
	}
	if f.upload != "" {
		return f.runGathered(cmd, cfg)
	}
	rec, err := f.drive(cmd.Context(), cmd.Context(), cfg, f.ownStart)
	if rec == nil {
		return err
	}
	if !f.startAt.IsZero() {
		rec.Parts[0].ClockError, rec.Parts[0].ClockAssumed = f.clockError, true
	}
	if err = errors.Join(err, f.cluster.stop()); f.only != nil {
		return errors.Join(err, f.out.save(rec)) // Only the whole run can be judged.
	}
	return errors.Join(f.out.emit(cmd, rec), err)
}

func (f *benchFlags) ownStart() (time.Time, unit.Time, error) {
	now := time.Now()
	if f.startAt.IsZero() {
		return now.Add(restTime), unit.TimeOf(now).Add(restTime), nil
	}
	return now.Add(f.startAt.Sub(now)), unit.TimeOf(f.startAt), nil
}

// runGathered is a run whose start time comes from a judge, and whose record goes there.
func (f *benchFlags) runGathered(cmd *cobra.Command, cfg bench.Config) error {
	ctx := cmd.Context()
	namesake := cfg.Workload.Topology.Node(0) // A part is named for its first edge.
	if len(cfg.Only) > 0 {
		namesake = cfg.Workload.Topology.Node(cfg.Only[0])
	}
	judge, err := gather.NewPart(f.upload, namesake.ID)
	if err != nil {
		return usagef("%w", err)
	}
	if f.cluster.part != nil {
		cmd.PrintErrf("Waiting for the other parts at %s\n", f.upload)
		if err := judge.Arrive(ctx, f.judgeWait); err != nil {
			return err
		}
	}
	preparing, stopWorking := judge.Working(ctx)
	defer func() { stopWorking() }()
	if f.cluster.part != nil {
		if err := f.cluster.part.Start(preparing); err != nil {
			return cmp.Or(context.Cause(preparing), err)
		}
	}
	cfg.TraceOver = func() { _, stopWorking = judge.Working(ctx) }
	rec, err := f.drive(ctx, preparing, cfg, func() (time.Time, unit.Time, error) {
		stopWorking()
		cmd.PrintErrf("Waiting for the start time from %s\n", f.upload)
		return judge.Start(ctx)
	})
	if rec == nil {
		return err
	}
	clock := &rec.Parts[0]
	var unmeasured error
	if clock.ClockError, unmeasured = judge.ClockError(ctx); unmeasured != nil {
		clock.ClockError, clock.ClockAssumed = f.clockError, true
	}
	err = errors.Join(err, unmeasured, f.out.save(rec), judge.Upload(ctx, rec))
	if stopWorking(); f.cluster.part != nil {
		judge.AwaitEnd(ctx)
	}
	return err
}

// drive returns the record of a finished run even if tidying up after it failed. What comes
// before the start runs under the context preparing.
func (f *benchFlags) drive(ctx, preparing context.Context, cfg bench.Config, start func() (time.Time, unit.Time, error)) (_ *record.Record, err error) {
	b, err := bench.New(preparing, cfg)
	if err != nil {
		return nil, cmp.Or(context.Cause(preparing), err)
	}
	defer b.Close()
	if f.cluster.file != "" {
		defer func() { err = errors.Join(err, b.Clear()) }()
	}
	if err := b.Place(preparing); err != nil {
		return nil, cmp.Or(context.Cause(preparing), err)
	}
	at, calendar, err := start()
	if err != nil {
		return nil, err
	}
	rec, err := b.Replay(ctx, at, calendar)
	if err != nil {
		return nil, err
	}
	return rec, nil
}
